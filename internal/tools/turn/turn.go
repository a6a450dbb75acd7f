// Package turn shares the machine among all of a user's test processes, so that
// no node under test loses its lease only because other tests have all the cores.
//
// A turn has a slot for each node, or more if it has been measured to need them. Slots bound what may become busy
// at once. Since most nodes under test are idle and a few are not, a turn also begins only while cores are free.
// A slot is a file lock, which is released even if its process is killed.
package turn

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"time"
)

const (
	slotsPerCore = 4 // three nodes mostly wait, for leases and elections, and keep two thirds of a core busy
	raceWeight   = 3 // the race detector costs five times the CPU, but does not shorten the waits
	minNodes     = 3 // a smaller cluster waits less, and so is no cheaper, unless it has been measured to be
	minTurns     = 3 // that even the smallest machine runs side by side
	pollInterval = 20 * time.Millisecond
)

// Work is what a turn is for.
type Work struct {
	Nodes int
	Race  bool    // it runs under the race detector
	Cores float64 // how many it keeps busy, if that has been measured
}

// A Turn is a part of the machine.
type Turn struct{ slots []*os.File }

// End gives the turn up.
func (t *Turn) End() {
	for _, slot := range t.slots {
		_ = slot.Close()
	}
}

// Await waits until the machine has room for the work.
func Await(work Work) (*Turn, error) {
	return budget{dir: Dir(), cores: runtime.NumCPU(), coresAreFree: coresAreFree}.await(work)
}

type budget struct {
	dir          string
	cores        int
	coresAreFree func() bool
}

func (b budget) await(work Work) (*Turn, error) {
	// Only the head of the line takes slots, so one that needs many is not overtaken for ever.
	head, err := lock(b.dir, "line.lock", syscall.LOCK_EX)
	if err != nil {
		return nil, err
	}
	defer head.Close()
	for ; ; time.Sleep(pollInterval) {
		if turn, err := b.try(work); turn != nil || err != nil {
			return turn, err
		}
	}
}

// try returns nil if there is no room.
func (b budget) try(work Work) (*Turn, error) {
	weight := 1
	if work.Race {
		weight = raceWeight
	}
	fewest := minTurns * minNodes * weight
	all := max(fewest, slotsPerCore*b.cores)
	needed := min(all, max(minNodes, work.Nodes)*weight)
	if work.Cores > 0 {
		// While the line waits for a larger part of the machine, too much of the rest would be idle.
		measured := min(all/4, int(math.Ceil(work.Cores*slotsPerCore)))
		needed = min(all, max(1, work.Nodes*weight, measured))
	}
	// These are handed out however busy the machine is. Otherwise another program could stop the tests.
	assured := max(fewest, needed, all/4)

	var free Turn
	defer free.End()
	for i := range all {
		slot, err := lock(b.dir, fmt.Sprintf("turn-%d.lock", i), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil {
			free.slots = append(free.slots, slot)
		} else if !errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, err
		}
	}
	left := len(free.slots) - needed
	if left < 0 || all-left > assured && !b.coresAreFree() {
		return nil, nil
	}
	turn := &Turn{slots: free.slots[:needed]}
	free.slots = free.slots[needed:]
	return turn, nil
}

// Dir holds the locks and binaries that one user's test processes share.
func Dir() string {
	return filepath.Join(os.TempDir(), fmt.Sprintf("ledgerline-tests-%d", os.Getuid()))
}

// Lock locks the named file in Dir, until it is closed.
func Lock(name string) (*os.File, error) { return lock(Dir(), name, syscall.LOCK_EX) }

func lock(dir, name string, how int) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, name), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), how); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
