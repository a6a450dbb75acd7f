package raftlog

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
)

// A crash comes before each sync of a frame that has borrowed entries among its own.
func TestALargeFrameShowsProgressAndIsWholeOrAbsent(t *testing.T) {
	var entries []*raftpb.Entry
	random := rand.NewChaCha8([32]byte{})
	for i, size := range []int{10, minBorrowedBytes, 2*BytesPerSync + 1, 0, minBorrowedBytes - 1, minBorrowedBytes} {
		e := entry(uint64(i+1), 1)
		e.Data = make([]byte, size)
		random.Read(e.Data)
		entries = append(entries, e)
	}
	var (
		fs       = vfs.NewCrashableMem()
		watched  atomic.Pointer[Log]
		crashes  []vfs.FS
		progress []Position
	)
	l := mustOpen(t, testConfig(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if l := watched.Load(); l != nil && op.Kind == errorfs.OpFileSyncData {
			crashes, progress = append(crashes, fs.CrashClone(vfs.CrashCloneCfg{})), append(progress, l.Synced())
		}
		return nil
	}))))
	check(t, l.SetDiskEpoch(1))
	watched.Store(l)
	l.Group(0).Append(State{Term: 1}, entries)
	check(t, l.Close())
	if len(slices.Compact(progress)) < 3 {
		t.Errorf("the log was synced up to %v", progress)
	}

	for _, crashed := range crashes {
		l := mustOpen(t, testConfig(crashed))
		if last := l.Group(0).last(); last != 0 {
			t.Errorf("a torn frame left %d entries", last)
		}
		check(t, l.Close())
	}
	l = mustOpen(t, testConfig(fs.CrashClone(vfs.CrashCloneCfg{})))
	defer l.Close()
	got, err := l.Group(0).Entries(1, uint64(len(entries)+1), math.MaxUint64)
	if err != nil || !slices.EqualFunc(got, entries, func(a, b *raftpb.Entry) bool { return bytes.Equal(a.Data, b.Data) }) {
		t.Errorf("the entries did not come back: %v", err)
	}
}
