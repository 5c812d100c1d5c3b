# vhost-user-blk in the agent

## Problem

A guest's request over NBD crosses QEMU's block layer and a socket, and NBD cannot resize a disk. The target is twice NBD's rate per agent core.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Sessions | Threads and sessions of its own; or those of NBD | NBD's. A starting server closes its host's sessions by name, so a second one would close the first one's. |
| Descriptor passing | In `Connection`, for every reactor; or only a readiness watch | The watch. Messages are rare, so plain `recvmsg` serves them. Kicks use the same watch, and their eventfd is never read. |
| The in-flight table | The specification's example, with a list of the last batch; or one word per head | One word: free, taken, or used at an index. Each step is one store, and recovery needs no order, because unfinished requests have none. |
| Data | Requests that point into the guest; or copies | Copies. A write's checksum must match each repetition, and a read must not land after its connection has ended. |
| A truncated memory file | Require seals; `process_vm_readv`; or handle SIGBUS | SIGBUS. Files on hugetlbfs or tmpfs have no seals, and the call would cost more than a request. The handler maps zeros, and every use checks its flag. |
| A refused volume | Close the connection, as NBD does; or set it up and hold its requests | Hold. QEMU before 9.1 never reconnects after a close during its setup, and it freezes while it awaits a reply. Only a new QEMU reads the configuration, so that message fails instead. |
| Memory regions | `ADD_MEM_REG`, for more than 8; or whole tables | Tables. QEMU removes a region before it adds its successor, which would leave running queues unmapped. |

Two behaviors of QEMU 7.2 came from reading its source:

- It reads the capacity only when it creates the device. So the agent announces the size after each reconnection, or a resize during its restart would stay invisible.
- It completes a migration without a server, and the destination then continues at the used index. That is right only if requests finish in order.
  Finishing in order would put every read behind each flush. The agent instead keeps the ring's event index, which migrates with the guest, at or after every published request.
  A destination that finds it ahead of its own index refuses the guest.

An agent that restarts while the guest is paused still loses that QEMU for good, which a run under libvirt confirmed. No server can prevent that.
