// Package machine is all that a node knows of the machine under it: the network, the clocks, the
// load on the processors, and its own process.
//
// In an ordinary build the machine is the Host, and a call costs what a direct one would. A binary
// built with the tag "simulation" holds many nodes (see test/simulation). There each node is started
// on a Machine of its own, every goroutine inherits the Machine of the one that started it, and
// Current returns that.
//
// So a node's code keeps to two rules, which test/layers checks:
//
//   - It asks Current, and not the kernel or Go's runtime, for what a Machine provides.
//   - State that belongs to a node is in a struct that the node owns, or else in a Local. It is
//     never in a plain package variable.
//
// Files, and the time of package time, need no interface here. The embedded etcd uses both directly,
// so the simulation replaces them beneath the standard library, for all code alike.
package machine

import (
	"context"
	"net"
	"runtime/metrics"
	"time"
)

// A Machine is the environment of one process of one node.
type Machine interface {
	Network
	Clock
	Processors
	Process
}

// A Network makes TCP connections.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// A Peeker is a connection of a simulated Network, which has no socket to peek at.
type Peeker interface {
	// Peek waits for data, and returns up to n bytes of it, which stay unread.
	Peek(n int) ([]byte, error)
}

// A Clock provides what package time does not.
type Clock interface {
	// RawNanoseconds reads the monotonic clock that NTP does not steer.
	RawNanoseconds() int64
	// ReadClocks reads the clocks that can show that the raw one has stood still.
	ReadClocks() Clocks
	// SleepPrecisely waits for d, which is positive and may be well under a millisecond. It reports
	// whether ctx is still alive.
	SleepPrecisely(ctx context.Context, d time.Duration) bool
}

// Clocks is a reading of the boot and wall clocks, between two of the monotonic clock that NTP steers.
// All are in nanoseconds. It is zero on a machine whose raw clock goes on during a suspension.
type Clocks struct{ Before, Boot, Wall, After int64 }

// Processors reports the signals that admission control and pacing act on.
type Processors interface {
	// Cores returns how many goroutines may run at once.
	Cores() int
	// ProcessTime returns the processor time that the process has had so far.
	ProcessTime() time.Duration
	// CoreSeconds returns how long the cores that the process may use have been taken, by
	// anyone, and how long they have been idle. Both are zero if the system does not say.
	CoreSeconds() (taken, idle float64)
	// CPUQuota is that of package cgroup.
	CPUQuota() (cores float64, used time.Duration)
	// Runnable returns how many goroutines are waiting for a core.
	Runnable() int
	// SchedulingLatencies returns how long goroutines have waited for a core, in seconds.
	SchedulingLatencies() *metrics.Float64Histogram
	// OfferCore lets any thread that waits for the caller's core have it. Go's scheduler
	// cannot do that, because the thread may belong to another process.
	OfferCore()
	// AwaitPoll returns after Go has next polled the network, as it does when a core has nothing else to run,
	// and lets the goroutines that the poll has woken go first. runtime.Gosched alone prevents that poll.
	AwaitPoll()
}

// A Process is the node's own.
type Process interface {
	// Getenv reads a variable of its environment.
	Getenv(name string) string
	// Heap returns the state of its heap.
	Heap() Heap
	// ReserveHeap lowers the soft limit on its heap, for memory that is in use elsewhere. A negative amount gives that back.
	ReserveHeap(bytes int64)
	// Pause stops the whole process, and returns once someone has let it go on.
	Pause()
	// Kill ends the process as a crash would. It does not return.
	Kill()
}

// A Heap is what the garbage collector last found.
type Heap struct {
	LiveBytes   uint64
	GoalBytes   uint64 // the size at which the next collection is to end
	Collections uint64
}
