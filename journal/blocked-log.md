# A blocked stderr stopped I/O

An independent test of the environment stalled the reader of a process's stderr. The next log line hung an agent, and kept
slices offline during a takeover, because event loops log synchronously.

The first fix wrote only what `poll` said would fit, queued up to 4 MiB, and counted the lines beyond that. spdlog's asynchronous
logger was the alternative, but it loses the last lines before a crash, which are the most useful ones.

An independent test of the operator's tools then found two more cases.

- A terminal with a stalled reader hung an agent. `poll` passes for a terminal with any free space, and always for a regular file.
  Only a thread avoids every such wait, so one now writes the queue. An exit waits up to a second for it. A crash
  loses the lines that it has not written yet, but not the message of a violated invariant.
- One etcd member with a full stderr ended the quorum when another member restarted. etcd now writes to a pipe, which a child
  process drains into the same kind of queue. The member's watchdog could not do that, because it dies with the member and would lose its last lines.

Test: `test_blocked_log.py`.
