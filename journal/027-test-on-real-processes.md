# Test on real processes, under the supervisor that users run

Status: current.

## The problem

The promises are about processes that are killed and paused. Goroutines in one test process
cannot be paused as a group, and share a heap and a clock. Real processes bring their own
trouble: ports, leftover processes, and a two-core machine that runs several test packages at once.

## Decisions

**One supervisor** starts the nodes for `dev`, `demo` and the tests. What is tested is what a
user runs.

**Fault points are steered over HTTP, in a build with a tag.** An environment variable alone
cannot arm a point in the middle of a test. In a release build the calls compile to nothing.

A process that sends itself SIGSTOP may run on for a moment, since any thread can take the
signal. So the goroutine at the point also waits for the SIGCONT.

**Ports.** Listening on port 0 and closing it again gives a port from the range that the kernel
uses for outgoing connections. While a node is dead, any client could be given its port. So ports
come from 10000-19999, and are reserved by holding the UDP ports of the same numbers (later of
other numbers: see [154](154-udp-on-quiet-connections.md)). The first design gave each node
a block of ten with a TCP guard; it went when a node came to need one port.

**No leftover processes.** Nodes get SIGKILL when their parent dies (Linux), which works on a
paused node too. The signal is tied to the thread that forked, so the supervisor keeps that
thread.

**Limiting concurrent clusters.** `go test -p` and `-parallel` limit one package each. A fixed
set of file locks, one of which each test cluster must hold, limits clusters across packages, to
one for each two cores and at least three.

**The test cache.** A test that runs a binary does not import its sources, so `go test` would
report a cached pass after the server had changed. The harness lists the source directories,
which the go command then watches.
