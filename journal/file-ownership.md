# Files that were used without a check of their owner

An independent test of the operator's tools found four cases.

| Steps | Result | Cause |
|---|---|---|
| Exchange two `cache_path` values | Both dirty caches were erased. | Another cache ID counts as a new cache. |
| `add`, copy the directory, and `up` in the copy | It overwrote the original's data. | `add` saved absolute paths. |
| `down` in a copied directory | It deleted running controllers' caches. | It checked only the copy's process IDs. |
| `up` beside another cluster's key | The key was replaced. | It checked only data directories. |

A cache's header now names its `data_dir`, and counts as another's while that directory exists. The directory's inode was the
first idea, but a controller may lose its `data_dir` and keep its cache. A node name cannot tell a copy from the original.
Caches of earlier releases name no owner, so the map's storage IDs are checked too.

The first version recorded the owner before that check. The refused start then claimed the wrong cache, and the corrected
file was refused too. The stored map is now checked first.

The same mistake had a fifth form: a mistyped `cache_path` made a new cache, and the admission dropped the copies in the
old file. The `data_dir` now names its cache.

Test: `test_file_ownership.py`.
