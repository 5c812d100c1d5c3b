# Version 4 of the protocol and the map

## Problem

Every upgrade so far stopped the cluster and its hosts. `encode_change` always wrote the newest format, so the first
admission of a new node locked the old ones out. Several features also add messages and map fields at once, and
MessagePack structures are positional.

## Options

| Option | Verdict |
|---|---|
| Speak protocol 3 as well | No: it keeps the refusal counts, tolerances and NBD barriers that version 4 deletes. |
| Only raise `kMapFormatVersion` | No: four places compared a map's format with it to mean "from a release that cannot run beside this one". At the next, rolling upgrade they would stop storing the map, which weakens I6. |
| A `cluster_version` in the map, which is the format of each change | Chosen |

Those four places now compare with `kFirstClusterVersion`, which stays 4. A map of an earlier release lacks the field, so
it decodes as 4, and no transition converts it. Each node records the highest version that it supports.

The release probe no longer matches the texts of old refusals. Any peer that fails the handshake with a protocol
error at a node's address stops the conversion, and the message has the peer's reason. A host of 0.1.0 no longer gets
a false "revoked key", so it retries silently, and only the node logs both versions.

## Reserved numbers

| Feature | Message types | Admin operations | Request flag bits |
|---|---|---|---|
| Hold and confirm | 18-21 | | 9-10 |
| Admission and limits | 22-24 | 120-127 | 13 |
| Flushes | 52-55 | | 11-12 |
| Pool overwrites | 72-74 | | |
| Snapshots, clones and schedules | 56-59, 75-79, 82-85 | 96-119 | 14 |
| Attachments and guards | | 82-95 | |
| Replica count, undelete and upgrades | 86-89 | 128-143 | |
| NVMe | 113-115 | 144-159 | |
| Administrators and the audit log | 116-119 | 160-175 | |

Map fields get no placeholders. Version 4 is frozen only by the release's fixtures, and changes merge one at a time, so
the order of appended fields does not matter until then. A placeholder would be a field that nothing reads or checks.
