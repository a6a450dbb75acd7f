# A slow reader gives up memory that others wait for

Status: current.

**How it showed.** A client sent a statement of 12 MB, and read its rows at 2 MB a second. Another's large statement waited 30 s, and got 53200.

**Cause.** [678](678-end-a-client-that-stalls-with-shared-memory.md) ended a connection only if a single wait for its client lasted 10 s.

**Fix.** The check, which runs twice a second, now counts how often it finds the connection waiting for its client while others wait for its memory. Ten seconds' worth ends it.
The count starts again when nobody waits, or the memory is released. So a client that has been slow while nobody needed the memory is not ended for that.

**Test.** `TestASlowReaderGivesUpMemoryThatOthersWaitFor`.

**Cost.** Such a client loses its connection and its transaction, though it was making progress.
