# An ended process's write after a later grant

An independent test of [the first fix](writes-of-ended-processes.md) opened the successor's queue before its host got a shared
grant. The ended process's delayed write then replaced a flushed one.

Barriers were raised only when a queue opened, for the hosts that shared a volume then. A writable grant now raises them too.

Test: `HostTest.SharedGrantRaisesTheBarriersOfTheVolumesOtherWriters`.
