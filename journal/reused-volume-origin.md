# A new volume took a lost volume's replica

A review of replication found it. A source that was restored from an older copy gave a new volume the ID of a lost one. The origin was that ID, so the two were paired.
With equal names, `--accept-data-loss`, which such a source needs for its other volumes, overwrote the only copy.

Each new volume and clone now gets the random token of its request in `Volume::origin`. 0.4.0 already stores and prefers that field, so this applies at cluster version 4.
The round refuses a replica of that name with another origin, whatever the options. Comparing names was the earlier fix, but names are reused more often than IDs.
A new `history_id` would unpair every volume.

Cost: a volume's map entry now has all fields up to `origin`, about 35 bytes more before compression. Volumes that 0.4.0 created keep their derived origins.

Test: `test_a_source_from_an_older_copy_overwrites_no_unrelated_replica`.
