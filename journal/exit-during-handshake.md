# A program that exited with open handles crashed

Found by an independent test of the clients. Of 100 programs that returned from `main` with reads in
flight, 17 to 38 died of SIGSEGV or SIGABRT, most of them before their output was flushed.

OpenSSL frees its global state in an `atexit` handler, while a thread of the library may be computing a
handshake's HMAC. `OPENSSL_INIT_NO_ATEXIT` would work only if the application had not used OpenSSL first.

The HMAC now uses OpenSSL's plain SHA-256 functions, which have no global state, and keys come from
`getentropy`. None of 100 programs crashed afterward. The cost is a dependency on functions that
OpenSSL 3 deprecates.

Test: `ProcessExit.HandshakeFunctionsWorkAfterTheCleanupOfOpenSsl`.
