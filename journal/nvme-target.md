# The NVMe/TCP target

`src/nvme` has the transport, discovery and the admin commands. No node runs it, and it refuses every I/O command: Linux repeats a
write on another path at once after a timeout, so an association must first be a writer of hold and confirm.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The specification's structures | Write them; SPDK; libnvme's header | libnvme's. It is packaged, needs no linking, and nvme-cli decodes with the same layouts. Only the PDUs and the command entry are ours. |
| When to validate a PDU | Once it is complete; in stages | In stages: 8 bytes, the header with its digest, the rest. So no size is trusted before its check, and a damaged size does not wait for bytes that never come. |
| An I/O queue fails | Close every queue; keep the admin queue | Keep it, for properties only. Linux closes its I/O queues first and then writes CC and polls CSTS. The association never becomes ready again. |
| A host that does not read | Pause its input; end the connection | End it once its unsent output exceeds what its queue's depth allows. The fence must never pause an admin queue, and received input is delivered even after a pause. |
| A Connect that may work later | With or without Do Not Retry | Without, because Linux 6.12 would delete the path. |

## Tested

Linux 6.1 with nvme-cli discovers two targets and builds one multipath device, with and without digests. It follows a resize, a new and a
removed namespace, resets a controller and disconnects (`test_nvme_admin.py`). The fuzz target ran for 2 minutes without a finding.

## Missing before a node may run it

- I/O commands with R2T, and the fence's probes as ANA notices. `Association` keeps the one event request that they need.
- `TargetOptions::find_host` from the map: NQNs, addresses, namespace IDs, ports and leases of controller IDs.
- DH-HMAC-CHAP. An I/O queue is now tied to its association only by the host's NQN, ID and address.
- Limits per host on associations and on connections that wait to close, and a rate limit on the warnings.
- The ANA state "inaccessible" before a shutdown.
