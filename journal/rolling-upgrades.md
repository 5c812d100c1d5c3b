# Rolling upgrades

## Problem

Every upgrade so far stopped all hosts. [Version 4](format-4.md) gave the map a `cluster_version`, but nothing raised it, and every
process refused a later format. What an old program does beside a newer one cannot be added later, so it had to be in 0.4.0.

## Hosts read a later map, and nodes must not

A node re-encodes entries and snapshots, and would drop appended fields under an unchanged hash. A host only reads.

| Option | Verdict |
|---|---|
| Keep unknown fields as bytes in every structure | No: each entry grows, and an old node would still run transitions that ignore the fields' meaning. |
| Nodes convert the map for each old host | No: the hash covers the delta's bytes, and each node would encode every version twice. |
| Keep the header's format version at 4, and let nodes check `cluster_version` | No: accepting would be the default, and each user of a `MapStore`, such as `etcd reseed`, would need its own check. |
| A `min_reader_version` in the header's reserved field, which only a read-only store honors | Chosen. Refusing stays the default, and a later release can still lock old hosts out. |

Reading the nodes' paths for a refusal found four that went on instead:

| Path | Before | Now |
|---|---|---|
| A later delta in `map-log` | Ignored with a warning, and then overwritten | The start fails. |
| A node that was down during the upgrade | It logged that etcd was unusable, and ran forever. | It exits. |
| `etcd reseed` | It counted newer nodes as unreachable, which an option overrides. | It fails. |
| The start of an etcd member | It saw no node's map, and so skipped its check for a rollback. | It reads the nodes' versions as a host would. |

A node could ask etcd before it opens its files. That would delay every start while etcd is down, and only narrow the race. Its files still have the old version, so opening them is harmless.

## The race with a downgrade

The admission of an old process and the upgrade are both conditional map changes, so each sees the other. One gap remained: a controller whose successor
has been admitted runs briefly, with a map in which every node is new, and could commit a version that it cannot encode. So it also checks its own version.

## A second release for the test

| Option | Cost | Verdict |
|---|---|---|
| Patch a copy of the source | Nearly all of the about 100 compiler runs, since they include `cluster_map.hpp` | Too slow for CI |
| An environment variable that raises the version | None | No: it would be in the product, and the old program would know the field. |
| Put the member into a structure's padding | One compiler run | No: copies need not keep padding. |
| Replace `map_schema.cpp`, and keep the field in an unused member in memory | One compiler run and one link | Chosen |

The stored bytes have a real appended field and table, which the test decodes in Python. The limit of this choice is that both programs share
their cache and pool formats and their data path. The conversion of files after an upgrade is a rule for the release that first needs it, guarded by a `static_assert`.
