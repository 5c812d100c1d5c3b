# A blocked stderr stopped I/O

An independent test of the environment stalled the reader of a process's stderr. The next log line hung an agent, and kept
slices offline during a takeover, because event loops log synchronously.

The sink now writes only what `poll` says will fit, queues up to 4 MiB, and counts the lines beyond that. spdlog's asynchronous
logger was the alternative, but it loses the last lines before a crash, which are the most useful ones.

`poll` always passes for a regular file, so a log file on a hung file system still blocks.

Test: `test_blocked_log.py`.
