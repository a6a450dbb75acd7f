package replica_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/storage/raftlog"
)

// withOldStore returns a stopped node's disk to the store of an earlier copy, and leaves it its log.
func (h *harness) withOldStore(node base.NodeID, old replicatest.Disk) {
	now := h.CopyDisk(node)
	err := now.FS().RemoveAll("/store")
	_, copyErr := vfs.Clone(old.FS(), now.FS(), "/store", "/store", vfs.CloneSync)
	if err := errors.Join(err, copyErr); err != nil {
		h.t.Fatal(err)
	}
	h.Restore(node, now)
}

// truncateLog writes to a shard until all that a node's log holds now has been deleted.
func (h *harness) truncateLog(node base.NodeID, shard base.ShardID) {
	segments := func() []string {
		names, err := h.Node(node).FS.List("/raft/log")
		if err != nil {
			h.t.Fatal(err)
		}
		return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
	}
	// The second round takes what the first truncation itself wrote.
	for range 2 {
		newest := slices.Max(segments())
		h.Await("the log to be truncated", func() bool {
			h.write(shard, 1, 8<<10)
			return !slices.Contains(segments(), newest)
		})
	}
}

// The trap: a quiet shard's entries have all left the log, so no gap shows between the log and a store
// that is behind. The store here lacks only the last entry, whose commit no later append has recorded.
func TestTrapAnOldStoreIsNoticedThoughTheLogHasNoEntries(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 1, Shards: 2, MaxLogBytes: 64 << 10})
	h.settle()
	h.write(0, 3, 8)
	if err := h.Node(1).Store.Flush(); err != nil {
		t.Fatal(err)
	}
	old := h.CopyDisk(1)
	h.write(0, 1, 8)
	h.truncateLog(1, 1)
	h.Shutdown(1)
	h.withOldStore(1, old)
	wantRefusal(t, h.TryStart(1), "no other node has shard 0")
}

func wantRefusal(t *testing.T, err error, says string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), says) {
		t.Fatalf("got %v, want a refusal that says %q", err, says)
	}
}

func TestALoneNodeRefusesALogWhoseLastCommitIsDamaged(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 1, Shards: 1})
	h.settle()
	h.LoseEpochReports(1)
	h.write(0, 1, 1000)
	disk := h.CopyDisk(1)
	h.Stop(1)
	h.Restore(1, disk)
	file, err := disk.FS().OpenReadWrite("/raft/log/"+strings.Repeat("0", 16)+".log", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	data, err := io.ReadAll(file)
	// The command is nearly all zeros. A slow test may have logged an epoch after it.
	_, writeErr := file.WriteAt([]byte("rot"), int64(bytes.LastIndex(data, make([]byte, 500))))
	if err := errors.Join(err, writeErr, file.Close()); err != nil {
		t.Fatal(err)
	}
	wantRefusal(t, h.TryStart(1), "log is corrupt")
}

// The trap: a corrupt log is set aside, with every commit that the store has not flushed.
func TestTrapTrustingALoneDiskGivesUpOnlyTheEndOfItsLog(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 1, Shards: 1})
	h.settle()
	h.write(0, 20, 8)
	h.mu.Lock()
	intact := int64(len(h.history[0]))
	h.mu.Unlock()
	h.write(0, 1, 1000)
	disk := h.CopyDisk(1)
	h.Stop(1)
	h.Restore(1, disk)
	file, err := disk.FS().OpenReadWrite("/raft/log/"+strings.Repeat("0", 16)+".log", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	data, err := io.ReadAll(file)
	last := bytes.LastIndex(data, make([]byte, 500)) // within the last command
	_, writeErr := file.WriteAt(bytes.Repeat([]byte{0xff}, len(data)-last), int64(last))
	if err := errors.Join(err, writeErr, file.Sync(), file.Close()); err != nil {
		t.Fatal(err)
	}
	wantRefusal(t, h.TryStart(1), "log is corrupt")
	for _, h.TrustDisks = range []bool{true, false} {
		h.Start(1)
		h.Await("the intact commits", func() bool { l := h.ledger(1, 0); return l != nil && l.count.Load() >= intact })
		h.Shutdown(1)
	}
	if n := h.LossesAnnounced.Load(); n != 1 {
		t.Errorf("the loss was announced %d times", n)
	}
}

// The trap: the log forgets its lost end when it is opened, which is some time before the announcement.
func TestTrapALostEndIsAnnouncedAfterAnotherRestart(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 1, Shards: 1})
	h.settle()
	h.write(0, 1, 1000)
	disk := h.CopyDisk(1)
	h.Stop(1)
	h.Restore(1, disk)
	file, err := disk.FS().OpenReadWrite("/raft/log/"+strings.Repeat("0", 16)+".log", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	data, err := io.ReadAll(file)
	last := bytes.LastIndex(data, make([]byte, 500)) // within the command
	_, writeErr := file.WriteAt(bytes.Repeat([]byte{0xff}, len(data)-last), int64(last))
	if err := errors.Join(err, writeErr, file.Sync(), file.Close()); err != nil {
		t.Fatal(err)
	}
	h.TrustDisks = true
	h.RefuseLosses.Store(true)
	h.Start(1)
	h.Shutdown(1)
	h.RefuseLosses.Store(false)
	h.Start(1)
	h.Await("the recovery", h.Node(1).Host.Recovered)
	if n := h.LossesAnnounced.Load(); n != 1 {
		t.Errorf("the loss was announced %d times", n)
	}
}

// The trap: the process ends after it has opened the log, and before it has recorded the loss there.
func TestTrapALostEndIsAnnouncedAfterACrashAtTheStart(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 1, Shards: 1})
	h.settle()
	h.write(0, 1, 1000)
	disk := h.CopyDisk(1)
	h.Stop(1)
	h.Restore(1, disk)
	file, err := disk.FS().OpenReadWrite("/raft/log/"+strings.Repeat("0", 16)+".log", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	data, err := io.ReadAll(file)
	last := bytes.LastIndex(data, make([]byte, 500)) // within the command
	_, writeErr := file.WriteAt(bytes.Repeat([]byte{0xff}, len(data)-last), int64(last))
	if err := errors.Join(err, writeErr, file.Sync(), file.Close()); err != nil {
		t.Fatal(err)
	}
	log, err := raftlog.Open(raftlog.Config{FS: disk.FS(), Dir: "/raft/log", AcceptLostEnd: true})
	if err != nil {
		t.Fatal(err)
	}
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
	wantRefusal(t, h.TryStart(1), "log is corrupt")
	h.TrustDisks = true
	h.Start(1)
	h.Await("the recovery", h.Node(1).Host.Recovered)
	if n := h.LossesAnnounced.Load(); n != 1 {
		t.Errorf("the loss was announced %d times", n)
	}
}
