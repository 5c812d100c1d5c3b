# An ended process's write after a later grant

An independent test of [the first fix](writes-of-ended-processes.md) opened the successor's queue before its host got a shared
grant. The ended process's delayed write then replaced a flushed one.

Barriers were raised only when a queue opened, for the hosts that shared a volume then. Raising them at a writable grant too
still missed a write across slices. The [second fix](writes-of-ended-processes.md) does not depend on grants, and has the tests.
