package testcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"syscall"
	"testing"
	"time"

	"ledgerline/internal/tools/tier"
)

// The machine has a slot for each core. A cluster under test mostly waits, for leases and elections,
// and keeps about two thirds of a core busy. So even the smallest machine runs a few side by side.
const (
	raceSlots   = 3 // that a cluster takes under the race detector, which costs five times the CPU; any other takes one
	minClusters = 3
)

// queue lets one test of this process wait in line at a time, so that packages get equal shares. Otherwise
// one whose tests run in sequence would wait behind hundreds of tests each time, until "go test" timed it out.
var queue sync.Mutex

// AwaitTurn waits until the machine has room for another cluster, and holds its slots
// until the test ends. Start calls it; so should a test that starts nodes in some other way. A
// slot is a file lock, which is released even if the test process is killed.
func AwaitTurn(t testing.TB) {
	t.Helper()
	began := time.Now()
	queue.Lock()
	defer queue.Unlock()
	// Only the head of the line takes slots. So one that needs several is not overtaken for ever, and no two hold part of a turn each.
	head, err := lockShared("line.lock", syscall.LOCK_EX)
	check(t, err)
	defer head.Close()
	needed := 1
	if underRaceDetector() {
		needed = raceSlots
	}
	for range needed {
		slot := awaitSlot(t, max(minClusters*needed, runtime.NumCPU()))
		t.Cleanup(func() { _ = slot.Close() })
	}
	t.Attr(tier.TurnAttribute, time.Since(began).String())
	limitTurn(t)
}

func awaitSlot(t testing.TB, slots int) *os.File {
	t.Helper()
	for ; ; time.Sleep(pollInterval) {
		for slot := range slots {
			lock, err := lockShared(fmt.Sprintf("turn-%d.lock", slot), syscall.LOCK_EX|syscall.LOCK_NB)
			if !errors.Is(err, syscall.EWOULDBLOCK) {
				check(t, err)
				return lock
			}
		}
	}
}

// timeoutVariable names a limit on how long a test may hold its turn. It takes the place of the
// timeout of "go test", which also counts the time that a package waits for turns.
const timeoutVariable = "LEDGERLINE_TURN_TIMEOUT"

// limitTurn ends the process, as "go test" would, if the test outlasts that limit.
func limitTurn(t testing.TB) {
	value := os.Getenv(timeoutVariable)
	if value == "" {
		return
	}
	limit, err := time.ParseDuration(value)
	check(t, err)
	alarm := time.AfterFunc(limit, func() {
		debug.SetTraceback("all")
		panic(fmt.Sprintf("%s timed out after %v", t.Name(), limit))
	})
	t.Cleanup(func() { alarm.Stop() })
}

// sharedDir holds the locks and binaries that one user's test processes share.
func sharedDir() string {
	return filepath.Join(os.TempDir(), fmt.Sprintf("ledgerline-tests-%d", os.Getuid()))
}

// lockShared locks the named file in sharedDir, until it is closed.
func lockShared(name string, how int) (*os.File, error) {
	if err := os.MkdirAll(sharedDir(), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(sharedDir(), name), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), how); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
