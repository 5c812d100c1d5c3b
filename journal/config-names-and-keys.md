# A host name that was refused, and a key that was printed

An independent test of the operator's tools found both.

`[[nbd_client]]` applied a node name's limit of 63 characters to a host's name, which may have 128. It now uses the map's check.

Errors hid a string of hexadecimal digits, but not one inside an array. They now hide any value with 32 such digits in a row.

Tests: `test_an_nbd_client_may_name_any_host` and `test_a_key_in_an_array_is_not_printed`.
