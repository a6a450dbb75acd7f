# A crash inside etcd starts the node again

Status: current.

## How it showed

A bad offset in etcd's mapped file caused a fault of memory in one of etcd's own goroutines, and the process ended ([615](615-a-bad-page-under-a-running-member.md)).

## The fix

Go cannot recover there, but the process can still be replaced. With the traceback level `crash`, the runtime writes its report and then raises SIGABRT, which it passes to a handler that was installed before it started.
[`resource/crash`](../internal/resource/crash/crash_linux.go) has the report copied to a file in memory. Its handler looks for etcd's server or bbolt in the failed goroutine's stack, and if so executes the program again.
That is what the node already does when etcd reports a failure, and the next start replaces the file. Any other crash ends the process with status 2 as before, so a failed sync of the store still stops the node.

`TestAFaultOfMemoryInEtcdRestartsTheNode` was the test of the known bug. `TestOnlyACrashInEtcdStartsTheProcessAgain` shows both outcomes.

## The cost

About fifty lines of C, on Linux only. The report of any crash now has the stacks of all goroutines.
