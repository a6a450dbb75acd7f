package machine

/*
#cgo noescape raw_nanoseconds
#cgo nocallback raw_nanoseconds
#include <stdint.h>
#include <time.h>

// The C library reads the clock without a system call.
static int64_t raw_nanoseconds(void) {
	struct timespec now;
	clock_gettime(CLOCK_MONOTONIC_RAW, &now);
	return (int64_t)now.tv_sec * 1000000000 + now.tv_nsec;
}
*/
import "C"

import (
	"context"
	"net"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"

	"ledgerline/internal/base/cgroup"
)

// Host is the real machine.
type Host struct{}

var _ Machine = Host{}

// Listen implements Network.
func (Host) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

// Dial implements Network.
func (Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// RawNanoseconds implements Clock.
func (Host) RawNanoseconds() int64 { return int64(C.raw_nanoseconds()) }

// Cores implements Processors.
func (Host) Cores() int { return runtime.GOMAXPROCS(0) }

// ProcessTime implements Processors.
func (Host) ProcessTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

var ownGroups = sync.OnceValue(cgroup.Own)

// CPUQuota implements Processors.
func (Host) CPUQuota() (cores float64, used time.Duration) { return ownGroups().CPUQuota() }

// Runnable implements Processors.
func (Host) Runnable() int {
	sample := [1]metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample[:])
	return int(sample[0].Value.Uint64())
}

// SchedulingLatencies implements Processors.
func (Host) SchedulingLatencies() *metrics.Float64Histogram {
	sample := [1]metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(sample[:])
	return sample[0].Value.Float64Histogram()
}

// Getenv implements Process.
func (Host) Getenv(name string) string { return os.Getenv(name) }

// Heap implements Process.
func (Host) Heap() Heap {
	samples := [...]metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples[:])
	return Heap{samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()}
}

// heapLimit guards changes to the runtime's limit.
var heapLimit sync.Mutex

// ReserveHeap implements Process.
func (Host) ReserveHeap(bytes int64) {
	heapLimit.Lock()
	defer heapLimit.Unlock()
	debug.SetMemoryLimit(debug.SetMemoryLimit(-1) - bytes)
}

// Pause implements Process. A signal takes effect a moment after it is sent, so Pause waits for
// the one that ends the pause.
func (Host) Pause() {
	resumed := make(chan os.Signal, 1)
	signal.Notify(resumed, syscall.SIGCONT)
	defer signal.Stop(resumed)
	_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP)
	<-resumed
}

// Kill implements Process.
func (Host) Kill() {
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	select {}
}
