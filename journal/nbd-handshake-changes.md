# A handshake missed changes, and refusals missed the log

Found by an independent test of the clients.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After `LIST`, `INFO` and `GO` gave the size from before a resize. | `INFO` reused the map of the listing, to save a fetch per export. | Every option fetches the map. | `NegotiationTest.DescribesCurrentExportsAfterAListWithoutATimeout` |
| After `INFO` and a rename, `GO` refused the new name. | `GO` kept the description, and with it the name, of the same volume ID. | It does so only for the same name. | `NegotiationTest.GoAcceptsTheNewNameOfADescribedVolume` |
| Of five refused names, one was logged. | One line per 100 ms had only the last reason. | One line per reason, for up to 64 reasons per thread and 100 ms. | `test_each_refused_export_is_logged` |

`nbdinfo --list` now costs one read of etcd per export.

Reading the code showed that `GO` reused everything from the `INFO` before it, so its writes got `EPERM` if the grant had been
replaced in between. It now keeps only the size (`test_connection_uses_a_grant_that_follows_its_info_option`).
