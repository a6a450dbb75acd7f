package member

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdmember "go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

func listCheckpoints(dir string) []checkpoint { return must(findCheckpoints(dir)) }
func readApplied(dir string) uint64           { return must(loadApplied(dir)) }

// startInDir starts a lone member, from its files if it has any. It takes no checkpoints by itself.
func startInDir(t *testing.T, dir string) (*Member, *server) {
	m := stoppedMember(t, must(net.Listen("tcp", "127.0.0.1:0")), dir)
	if m.damage != nil {
		t.Fatal(m.damage)
	}
	how := start
	if m.status().Cluster == 0 {
		how = bootstrap
	}
	s := must(m.startServer(unconfirmedMembership([]string{m.Address}), how))
	t.Cleanup(s.etcd.HardStop)
	<-s.etcd.ReadyNotify()
	return m, s
}

// putRequest writes a value of a given size, with the checksum that the client would add.
func putRequest(key string, size int) *pb.PutRequest {
	value := make([]byte, size)
	return &pb.PutRequest{Key: []byte(key), Value: fmt.Appendf(value, "\n%08x", crc32.Checksum(slices.Concat([]byte(key), value), castagnoli))}
}

// putKeys writes the keys from first up to end.
func putKeys(t *testing.T, s *server, first, end, size int) {
	var writers sync.WaitGroup
	for i := first; i < end; i++ {
		writers.Go(func() {
			request := putRequest(fmt.Sprintf("key%05d", i), size)
			deadline := time.Now().Add(time.Minute)
			reply, err := s.etcd.Put(t.Context(), request)
			// etcd drops a proposal at an election, and gives up on one after a few seconds. A lone member has no election.
			for err != nil && len(s.etcd.Cluster().Members()) > 1 && strings.Contains(err.Error(), "request timed out") && time.Now().Before(deadline) {
				reply, err = s.etcd.Put(t.Context(), request)
			}
			must(reply, err)
		})
		if i%100 == 0 {
			writers.Wait()
		}
	}
	writers.Wait()
}

func expectKeys(t *testing.T, s *server, want int) {
	t.Helper()
	if got := must(s.etcd.Range(t.Context(), &pb.RangeRequest{Key: []byte("key"), RangeEnd: []byte("kez"), Serializable: true})).Kvs; len(got) != want {
		t.Fatalf("%d keys, want %d", len(got), want)
	}
}

func mustCheckpoint(t *testing.T, s *server) {
	t.Helper()
	if err := s.checkpoint(1); err != nil {
		t.Fatal(err)
	}
}

// hideKey lowers the count of records in each leaf page that ends in one of putKeys' keys. Every
// remaining record is sound, and so is the tree.
func hideKey(t *testing.T, path string) {
	const flagsOffset, countOffset, leafFlag, elementBytes = 8, 10, 2, 16 // a page's header is as long as an element
	data, order := must(os.ReadFile(path)), binary.LittleEndian
	file := must(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	for id := range len(data) / os.Getpagesize() {
		page := data[id*os.Getpagesize():]
		count := int(order.Uint16(page[countOffset:]))
		if order.Uint64(page) != uint64(id) || page[flagsOffset] != leafFlag || count < 2 {
			continue
		}
		last := page[elementBytes*count:] // its flags, position, key length and value length
		if bytes.Contains(last[order.Uint32(last[4:]):][:order.Uint32(last[8:])+order.Uint32(last[12:])], []byte("key0")) {
			must(file.WriteAt(order.AppendUint16(nil, uint16(count-1)), int64(id*os.Getpagesize()+countOffset)))
		}
	}
}

// hideKeyUnder is hideKey for a running member. A commit meanwhile could put other records in a page that was free.
func hideKeyUnder(t *testing.T, s *server) {
	s.etcd.Backend().ForceCommit()
	tx := s.etcd.Backend().BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	hideKey(t, s.etcd.Cfg.BackendPath())
}

func TestAStartIgnoresTheDatabaseFile(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, s := startInDir(t, dir)
	// The first round has no checkpoint. In the last, etcd records snapshots of its own beyond the checkpoint.
	keys := 0
	for round, more := range []int{200, 200, 2*snapshotEvery + 100} {
		if round > 0 {
			mustCheckpoint(t, s)
		}
		putKeys(t, s, keys, keys+more, 10)
		keys += more
		s.etcd.HardStop()
		hideKey(t, datadir.ToBackendFileName(dir))
		_, s = startInDir(t, dir)
		expectKeys(t, s, keys)
	}
}

// The trap: with no checkpoint and no applied index, the directory looks as if the database were all that it has.
func TestTrapAStartIgnoresTheDatabaseFileWhateverElseIsMissing(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, s := startInDir(t, dir)
	putKeys(t, s, 0, 200, 10)
	s.etcd.HardStop()
	hideKey(t, datadir.ToBackendFileName(dir))
	if err := os.RemoveAll(filepath.Join(dir, appliedName)); err != nil {
		t.Fatal(err)
	}
	_, s = startInDir(t, dir)
	expectKeys(t, s, 200)
}

func TestEveryFlippedBitInACheckpointIsFound(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, s := startInDir(t, dir)
	putKeys(t, s, 0, 40, 10)
	mustCheckpoint(t, s)
	s.etcd.HardStop()
	path := listCheckpoints(dir)[0].path
	sound, file := must(os.ReadFile(path)), must(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	for offset := 0; offset < len(sound); offset += 97 {
		must(file.WriteAt([]byte{sound[offset] ^ 1<<(offset%8)}, int64(offset)))
		if _, _, err := readStoppedMember(dir, new(status)); err == nil {
			t.Fatalf("a flip in byte %d passes", offset)
		}
		must(file.WriteAt(sound[offset:offset+1], int64(offset)))
	}
	if _, _, err := readStoppedMember(dir, new(status)); err != nil {
		t.Fatal(err)
	}
}

func TestTheLogIsCutOnlyBeforeACheckpoint(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, s := startInDir(t, dir)
	const keys, size = 2*snapshotEvery + 100, 3 * walSegmentSize / snapshotEvery
	putKeys(t, s, 0, keys/2, size)
	mustCheckpoint(t, s)
	putKeys(t, s, keys/2, keys, size)
	s.etcd.HardStop()
	_, s = startInDir(t, dir)
	expectKeys(t, s, keys)
	mustCheckpoint(t, s)
	s.etcd.HardStop()
	logs := must(filepath.Glob(filepath.Join(datadir.ToWALDir(dir), "*.wal")))
	if len(logs) > 2 || len(listCheckpoints(dir)) != 1 {
		t.Errorf("it keeps %v and %d checkpoints", logs, len(listCheckpoints(dir)))
	}
	if err := os.Remove(listCheckpoints(dir)[0].path); err != nil {
		t.Fatal(err)
	}
	if _, _, err := readStoppedMember(dir, new(status)); err == nil {
		t.Error("a log without its checkpoint passes")
	}
}

func TestALogThatHasLostItsEndIsDamaged(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, s := startInDir(t, dir)
	putKeys(t, s, 0, 100, 100)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { s.takeCheckpoints(ctx) })
	eventually(t, "a checkpoint", func() bool { return len(listCheckpoints(dir)) > 0 })
	putKeys(t, s, 100, 200, 100)
	eventually(t, "the applied index", func() bool { return readApplied(dir) > 200 })
	cancel()
	running.Wait()
	s.etcd.HardStop()
	path := must(filepath.Glob(filepath.Join(datadir.ToWALDir(dir), "*.wal")))[0]
	if err := os.Truncate(path, int64(bytes.Index(must(os.ReadFile(path)), []byte("key00150")))); err != nil {
		t.Fatal(err)
	}
	if _, _, err := readStoppedMember(dir, new(status)); err == nil || !strings.Contains(err.Error(), "but the member had entry") {
		t.Errorf("reading it gives %v", err)
	}
}

func TestNoFlippedBitInTheLogsLastRecordsLosesAnEntry(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, s := startInDir(t, dir)
	putKeys(t, s, 0, 1, 1)
	putKeys(t, s, 1, 2, 1)
	s.etcd.HardStop()
	expectNoFlippedBitLosesAnEntry(t, dir)
}

// The trap: an entry whose record has a damaged type reads as a hard state, and the true one after it hides that.
func TestTrapNoFlippedBitLosesAnEntryThatIsNotYetCommitted(t *testing.T) {
	t.Parallel()
	for _, data := range [][]byte{[]byte("some request"), nil} {
		dir := t.TempDir()
		_, s := startInDir(t, dir)
		putKeys(t, s, 0, 1, 1)
		s.etcd.HardStop()
		log := must(wal.Open(zap.NewNop(), datadir.ToWALDir(dir), must(lastSnapshot(datadir.ToWALDir(dir)))))
		_, state, entries, err := log.ReadAll()
		if err != nil {
			t.Fatal(err)
		}
		state.Commit = entries[len(entries)-1].Index
		next := &raftpb.Entry{Term: state.Term, Index: new(state.GetCommit() + 1), Data: data}
		if err := errors.Join(log.Save(state, []*raftpb.Entry{next}), log.Close()); err != nil {
			t.Fatal(err)
		}
		expectNoFlippedBitLosesAnEntry(t, dir)
	}
}

// The traps: etcd skips an entry at or before the snapshot, which a vote can read as. And the last entry can be in the file before the last.
func TestTrapNoFlippedTypeOfAnyRecordGoesUnnoticed(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, s := startInDir(t, dir)
	putKeys(t, s, 0, 1, 1)
	s.etcd.HardStop()
	walDir := datadir.ToWALDir(dir)
	log := must(wal.Open(zap.NewNop(), walDir, must(lastSnapshot(walDir))))
	_, state, entries, err := log.ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	next := &raftpb.Entry{Term: state.Term, Index: new(entries[len(entries)-1].GetIndex() + 1), Data: make([]byte, wal.SegmentSizeBytes)}
	vote := &raftpb.HardState{Term: new(state.GetTerm() + 1), Vote: state.Vote, Commit: new(uint64(0))}
	if err := errors.Join(log.Save(vote, nil), log.Save(state, []*raftpb.Entry{next}), log.Close()); err != nil {
		t.Fatal(err)
	}
	paths := must(filepath.Glob(filepath.Join(walDir, "*.wal")))
	if _, _, err := readStoppedMember(dir, new(status)); err != nil || len(paths) != 2 {
		t.Fatalf("the sound log has %d files: %v", len(paths), err)
	}
	for _, path := range paths {
		file := must(os.OpenFile(path, os.O_RDWR, 0))
		defer file.Close()
		decoder := wal.NewDecoder(fileutil.NewFileReader(file))
		for record, start := new(walpb.Record), int64(0); decoder.Decode(record) == nil; start = decoder.LastOffset() {
			kind, at := record.GetType(), start+9 // after the length and the field's tag
			if kind == wal.CrcType {
				decoder.UpdateCRC(record.GetCrc())
			}
			flipped := map[int64]int64{wal.EntryType: wal.StateType, wal.StateType: wal.EntryType, wal.MetadataType: wal.StateType}[kind]
			if flipped == 0 {
				continue
			}
			must(file.WriteAt([]byte{byte(flipped)}, at))
			if checkRecordTypes(dir) == nil {
				t.Errorf("the record at byte %d of %s passes as one of type %d", start, filepath.Base(path), flipped)
			}
			must(file.WriteAt([]byte{byte(kind)}, at))
		}
	}
}

// expectNoFlippedBitLosesAnEntry flips each bit of a stopped member's log in turn, from its first key on.
func expectNoFlippedBitLosesAnEntry(t *testing.T, dir string) {
	path := must(filepath.Glob(filepath.Join(datadir.ToWALDir(dir), "*.wal")))[0]
	if err := os.Truncate(path, 16<<10); err != nil { // fewer of its zeros need reading
		t.Fatal(err)
	}
	sound, file := must(os.ReadFile(path)), must(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	var want status
	must(readLog(dir, &want))
	if _, _, err := readStoppedMember(dir, new(status)); err != nil {
		t.Fatalf("the sound log is refused: %v", err)
	}
	for bit := 8 * bytes.Index(sound, []byte("key00000")); bit < 8*len(bytes.TrimRight(sound, "\x00")); bit++ {
		must(file.WriteAt([]byte{sound[bit/8] ^ 1<<(bit%8)}, int64(bit/8)))
		var got status
		if _, _, err := readStoppedMember(dir, &got); err == nil && got.Log != want.Log {
			t.Errorf("with bit %d of byte %d flipped, the log ends at %v and not at %v", bit%8, bit/8, got.Log, want.Log)
		}
		must(file.WriteAt(sound[bit/8:][:1], int64(bit/8)))
	}
}

// The trap: a member stores a leader's snapshot, and stops before Raft has accepted it. Its log does not
// lead to that snapshot.
func TestTrapASnapshotThatRaftHasNotAcceptedDoesNotCount(t *testing.T) {
	t.Parallel()
	dir, earlier := t.TempDir(), t.TempDir()
	_, s := startInDir(t, dir)
	putKeys(t, s, 0, 10, 10)
	s.etcd.HardStop()
	if err := os.CopyFS(earlier, os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	_, s = startInDir(t, dir)
	putKeys(t, s, 10, 50, 10)
	database := s.etcd.Backend().Snapshot()
	snapshot := must(copyDatabase(earlier, received, database))
	if err := errors.Join(database.Close(), snapshot.commit()); err != nil {
		t.Fatal(err)
	}
	_, s = startInDir(t, earlier)
	expectKeys(t, s, 10)
}

func TestDamageUnderARunningMemberStopsItAndIsRepaired(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, s := startInDir(t, dir)
	putKeys(t, s, 0, 200, 100)
	hideKeyUnder(t, s)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := s.serve(ctx, must(net.Listen("tcp", "127.0.0.1:0"))); !errors.Is(err, ErrFailed) {
		t.Fatalf("serving ends with %v", err)
	}
	s.etcd.HardStop()
	_, s = startInDir(t, dir)
	expectKeys(t, s, 200)
}

func TestOnlyASoundSnapshotIsAccepted(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		t.Run(fmt.Sprint("damaged=", damaged), func(t *testing.T) {
			t.Parallel()
			founder, leader := startInDir(t, t.TempDir())
			putKeys(t, leader, 0, 2*entriesKept, 10) // so that the start of the log is gone
			leader.etcd.Backend().ForceCommit()
			if damaged {
				hideKeyUnder(t, leader)
			}
			joiner := stoppedMember(t, must(net.Listen("tcp", "127.0.0.1:0")), t.TempDir())
			must(leader.etcd.AddMember(t.Context(), *etcdmember.NewMemberAsLearner("", types.URLs{Config{}.urlOf(joiner.Address)}, "", nil)))
			eventually(t, "the learner to be listed", func() bool { return len(founder.status().Membership.Members) == 2 })
			learner := must(joiner.startAsLearner(t.Context(), founder.Address))
			defer learner.etcd.HardStop()
			if damaged {
				time.Sleep(2 * time.Second) // the leader offers its snapshot many times
				if revision := learner.etcd.KV().Rev(); revision > 1 || len(listCheckpoints(joiner.Dir)) > 0 {
					t.Fatalf("the learner is at revision %d", revision)
				}
				return
			}
			<-learner.etcd.ReadyNotify()
			learner.etcd.HardStop()
			if c, _, err := readStoppedMember(joiner.Dir, new(status)); err != nil || c.origin != received || c.revision <= 2*entriesKept {
				t.Fatalf("the learner would start from %+v: %v", c, err)
			}
		})
	}
}

// A badBackend commits as bbolt does on a bad page. Real damage would sooner or later be read by a goroutine
// of etcd's that has no guard.
type badBackend struct{ backend.Backend }

func (badBackend) ForceCommit() { panic("page 7 has an unexpected type") }

// The trap: etcd recovers from bbolt's panics while it applies an entry, but not while it commits or reads.
func TestTrapABadPageFailsARunningMemberAndNotItsProcess(t *testing.T) {
	_, s := startInDir(t, t.TempDir())
	expectFailure := func(cause string) {
		select {
		case err := <-s.fatal:
			if !errors.Is(err, ErrFailed) {
				t.Errorf("%s: %v", cause, err)
			}
		case <-time.After(time.Minute):
			t.Errorf("%s has not failed the member", cause)
		}
	}
	if _, err := s.guardCalls(t.Context(), nil, nil, func(context.Context, any) (any, error) { panic("a bad page") }); err == nil {
		t.Error("a call that panicked has succeeded")
	}
	expectFailure("a call")

	if err := s.etcd.KV().Restore(badBackend{s.etcd.Backend()}); err != nil {
		t.Fatal(err)
	}
	putKeys(t, s, 0, 1, 1)
	expectFailure("a commit")
}
