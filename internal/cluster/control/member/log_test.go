package member

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

// The checksum of a log record does not cover its type, and one bit tells a hard state from an entry.
// etcd would put that entry in the place of a committed one.
func TestAHardStateThatReadsAsAnEntryIsDamage(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, s := startInDir(t, dir)
	for i := range 5 {
		putKeys(t, s, i, i+1, 10)
	}
	s.etcd.HardStop()
	path := must(filepath.Glob(filepath.Join(datadir.ToWALDir(dir), "*.wal")))[0]
	sound, file := must(os.ReadFile(path)), must(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	const frameBytes = 8 // a record's length, with that of its padding in the top byte
	flips := 0
	for at := bytes.Index(sound, []byte("key00000")) &^ 7; at < bytes.LastIndex(sound, []byte("key00004"))+1000; at += frameBytes {
		length, typeAt := binary.LittleEndian.Uint32(sound[at:]), at+frameBytes+1
		if length == 0 || length > 64 || sound[typeAt-1] != 8 || int64(sound[typeAt]) != wal.StateType {
			continue
		}
		flips++
		must(file.WriteAt([]byte{byte(wal.EntryType)}, int64(typeAt)))
		if _, _, err := readStoppedMember(dir, new(status)); err == nil {
			t.Errorf("a flip in byte %d passes", typeAt)
		}
		must(file.WriteAt(sound[typeAt:typeAt+1], int64(typeAt)))
	}
	if flips == 0 {
		t.Fatal("the log has no hard state")
	}
}

// The trap: a new leader overwrites the end of a member's log with fewer entries. Read from the last
// of those, etcd's log has the overwritten entries again.
func TestTrapOverwrittenEntriesDoNotFollowACheckpoint(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	log := must(wal.Create(zap.NewNop(), datadir.ToWALDir(dir), nil))
	defer log.Close()
	write := func(term, first, last uint64) {
		for index := first; index <= last; index++ {
			if err := log.Save(&raftpb.HardState{Term: &term}, []*raftpb.Entry{{Term: &term, Index: &index}}); err != nil {
				t.Fatal(err)
			}
		}
	}
	write(1, 1, 9)
	write(2, 4, 5)
	var state status
	record := &walpb.Snapshot{Term: new(uint64(2)), Index: new(uint64(5))}
	if _, err := readLogFrom(dir, record, &state); err == nil {
		t.Errorf("a log that ends at term 2, index 5 is read as ending at %v", state.Log)
	}
	write(2, 6, 6)
	if _, err := readLogFrom(dir, record, &state); err != nil || state.Log != (position{2, 6}) {
		t.Errorf("the log ends at %v: %v", state.Log, err)
	}
}
