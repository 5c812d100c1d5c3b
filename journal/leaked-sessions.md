# Closing queues quickly leaked their sessions

**Found by** independent tests of the library and of access control.

**Symptom.** A program opened and closed one queue in a loop. After a while its host had 256 sessions
without any queue, and could open no more, not even for its agent.

**Cause.** Opens and closes shared one rate limit. A refused `symblock_close_queue` freed the queue, and
`AdminClient` kept renewing its session. A close that timed out leaked in the same way.

**Fix.** Closes may exceed the limit by twice the number of sessions that a host can have, so the opens
are refused first. `AdminClient` also repeats every failed close of a session that it opened. Exempting
closes altogether was rejected: each costs a map version, whether or not its session exists.

**Cost.** None. The sustained rate is the same.

**Tests.** `HostAtItsRateLimitCanCloseEverySession` and `FailedCloseIsRepeated` in
`tests/unit/control/delayed_request_test.cpp`.
