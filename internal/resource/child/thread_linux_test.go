package child

import (
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// As in the server, no other goroutine runs on the first thread, which cannot end.
func init() { runtime.LockOSThread() }

func TestWorkLeavesIdlePriorityWithoutPrivileges(t *testing.T) {
	const variable = "LEDGERLINE_TEST_UNPRIVILEGED"
	if os.Getenv(variable) == "" {
		command := exec.Command("/proc/self/exe", "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), variable+"=1")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	const nobody, workers, rounds = 65534, 4, 3
	if err := unix.Setrlimit(unix.RLIMIT_NICE, new(unix.Rlimit)); err != nil {
		t.Fatal(err)
	}
	if os.Getuid() == 0 {
		if err := syscall.Setuid(nobody); err != nil {
			t.Fatal(err)
		}
	}
	var followed sync.WaitGroup
	var orders [workers]chan bool
	for i := range orders {
		orders[i] = make(chan bool)
		defer close(orders[i])
		go onThread(func(thread *Thread) {
			for idle := range orders[i] {
				id, before := unix.Gettid(), thread.Time()
				thread.Follow()
				if isIdle(0) != idle || thread.Time() < before || !idle && unix.Gettid() == id {
					t.Errorf("wanted idle: %v; it is: %v, on thread %d after %d, at %v after %v", idle, isIdle(0), unix.Gettid(), id, thread.Time(), before)
				}
				followed.Done()
			}
		})
	}
	for range 2 * rounds {
		idle := priorityChanges.Add(1)%2 == 1
		followed.Add(workers)
		for _, order := range orders {
			order <- idle
		}
		followed.Wait()
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			t.Fatal(err)
		}
		for _, thread := range threads {
			if _, serves := serving.Load(thread.PID); isIdle(thread.PID) != (idle && serves) {
				t.Errorf("wanted idle: %v; thread %d serves: %v, and is idle: %v", idle, thread.PID, serves, isIdle(thread.PID))
			}
		}
	}
}
