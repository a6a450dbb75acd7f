package disk

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

var (
	callSeed   = flag.Uint64("call-seed", 1, "picks the system calls that fail, and their errors")
	callsDrawn = flag.Int("calls", 0, "how many of a start's system calls to fail in turn, in place of a few")
)

// lot depends only on the seed and the call, since the list of a start's calls differs a little from run to run.
func (c call) lot() uint64 {
	sum := sha256.Sum256(fmt.Append(nil, *callSeed, c))
	return binary.BigEndian.Uint64(sum[:])
}

// The named call made etcd's reader of the log panic.
func TestALoneNodeOutlastsAnyFailedCallAtItsStart(t *testing.T) {
	failCalls(t, 1, 3, call{"fstat", "etcd/member/wal/N-N.wal", 2})
}

// The named calls had a majority give up its sound files.
func TestAMajorityOutlastsAnyFailedCallAtItsStart(t *testing.T) {
	failCalls(t, 3, 1, call{"open", "etcd/member/wal/N-N.wal", 3}, call{"open", "store/MANIFEST-N", 1})
}

// failCalls fails the named calls, and so many that are drawn from all that a start makes, each in a start of its own.
// It does so on all the nodes that have the last writes.
func failCalls(t *testing.T, nodes, drawn int, named ...call) {
	c, current := startAndLeaveOneBehind(t, nodes)
	var disks []testcluster.Disk
	for _, n := range c.Nodes {
		disks = append(disks, n.CopyDisk())
	}
	try := func(failing call, errno syscall.Errno) (made []call) {
		var ends []func() []call
		for i, n := range c.Nodes {
			n.RestoreDisk(disks[i])
			if i < len(current) {
				ends = append(ends, startFailing(t, n, failing, errno))
			} else {
				n.Start()
			}
		}
		testcluster.Eventually(t, "a node to end, or all to be ready", func() error {
			hasEnded := func(n *testcluster.Node) bool { return !n.Running() }
			isBehind := func(n *testcluster.Node) bool { return !n.Ready() }
			if !slices.ContainsFunc(current, hasEnded) && slices.ContainsFunc(c.Nodes, isBehind) {
				return errors.New("they wait")
			}
			return nil
		})
		for _, end := range ends {
			made = end()
		}
		killAll(c)
		startAll(c)
		checkPayments(t, c)
		killAll(c)
		for _, n := range c.Nodes {
			if strings.Contains(n.Log(), " damaged") {
				t.Fatalf("node %d took sound files for damaged", n.ID)
			}
		}
		return made
	}

	calls := slices.DeleteFunc(try(call{}, 0), func(c call) bool { return strings.HasSuffix(c.file, ".unsaved") }) // only a build with faults has those
	for _, failing := range named {
		if !slices.Contains(calls, failing) {
			t.Fatalf("a start does not make the %v", failing)
		}
	}
	if *callsDrawn > 0 {
		drawn = min(*callsDrawn, len(calls))
	}
	slices.SortFunc(calls, func(a, b call) int { return cmp.Compare(a.lot(), b.lot()) })
	for i, failing := range slices.Concat(named, calls[:drawn]) {
		errnos := []syscall.Errno{syscall.EIO, syscall.ENOMEM}
		if failing.name == "open" {
			errnos = append(errnos, syscall.EMFILE, syscall.EACCES)
		}
		errno := errnos[failing.lot()%uint64(len(errnos))]
		t.Log(fmt.Sprint(i+1, " (of ", len(calls), " calls):"), "the", failing, "fails with", errno)
		try(failing, errno)
	}
}
