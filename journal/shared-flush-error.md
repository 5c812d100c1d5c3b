# Connections shared one flush error

Found by an independent test of the clients. Three connections opened at once, and a write was damaged in both caches.
One of them, often the writer, flushed without an error.

The client recorded the reported damage by volume and `open_version`, which handles from one map version share.
Each handle now has an ID too. Test: `DamageReportTest.EachHandleOfOneMapVersionFailsAFlush`.
