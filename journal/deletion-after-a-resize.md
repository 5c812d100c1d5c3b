# A deletion that checked an old size

An independent test of the sealed deletion grew a volume, and wrote beyond its old size, while `volume delete` waited for a
client to detach. The command deleted it without `--accept-data-loss`.

The check under the seal used the volumes of the command's first map. It now fetches the map again.

Test: `test_deletion_finds_data_beyond_the_size_that_it_first_saw`.
