package member

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	etcdmember "go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// awaitChangeable waits until a member that has just started takes a change of its membership. Raft silently
// drops one until it has been told that the entries from before the election are applied, which can be after
// etcd is ready. It has been told by the time that a later entry is applied.
func awaitChangeable(t *testing.T, s *server) {
	<-s.etcd.ReadyNotify()
	must(s.etcd.Put(t.Context(), &pb.PutRequest{Key: []byte(barrierKey)}))
}

// absentPeer returns an address of the test's own, at which every request fails.
func absentPeer(t *testing.T) string {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// stoppedMember returns a member that has read a directory, and answers on a listener.
func stoppedMember(t *testing.T, l net.Listener, dir string, known ...string) *Member {
	m := New(Config{Dir: dir, Address: l.Addr().String(), Known: func() []string { return known }, MayFound: func() bool { return true }, Mux: http.NewServeMux()})
	var receiving sync.RWMutex // Close does not wait for a handler, and that of a snapshot writes to dir
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == snapshotPath {
			if !receiving.TryRLock() {
				return
			}
			defer receiving.RUnlock()
		}
		m.Mux.ServeHTTP(w, r)
	})}
	go server.Serve(l)
	t.Cleanup(func() {
		server.Close()
		receiving.Lock()
	})
	return m
}

// The trap: two former members have emptied their disks to be added again, and are cut off
// from the current ones. The third of their old membership returns with a disk from that time.
func TestTrapFormerMembersDoNotFollowAnOldDisk(t *testing.T) {
	var listeners []net.Listener
	var founders []string
	for range 3 {
		listeners = append(listeners, must(net.Listen("tcp", "127.0.0.1:0")))
		founders = append(founders, listeners[len(listeners)-1].Addr().String())
	}
	current := []string{founders[0], absentPeer(t), absentPeer(t)}
	old := stoppedMember(t, listeners[0], t.TempDir(), founders...)
	t.Cleanup(must(old.startServer(unconfirmedMembership(founders), bootstrap)).etcd.HardStop)
	for old.status().Membership.Index < uint64(len(founders)) {
		time.Sleep(lonePoll)
	}
	former := []*Member{stoppedMember(t, listeners[1], t.TempDir(), current...), stoppedMember(t, listeners[2], t.TempDir(), current...)}
	for _, m := range former {
		st := startup{Member: m, began: time.Now().Add(-emptyWait), warnedAt: time.Now()}
		if s := must(st.tryStart(t.Context())); s != nil {
			t.Cleanup(s.etcd.HardStop)
			t.Error("a former member has joined the old disk")
		}
	}
}

// The trap: the founder has stored its first promotion and a write, and committed both
// alone. It crashes before it has stored the commit index or sent the write. Its disk then
// has the only copy, though by its commit index the disk is from the time when it was alone.
func TestTrapAFounderKeepsWhatItCommittedAfterItsFirstPromotion(t *testing.T) {
	founder, newcomer := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	address, dir, key := founder.Addr().String(), t.TempDir(), []byte("acknowledged")
	s := must(newServer(Config{Dir: dir, Address: address}, unconfirmedMembership([]string{address}), true))
	awaitChangeable(t, s)
	learner := etcdmember.NewMemberAsLearner("", types.URLs{Config{}.urlOf(newcomer.Addr().String())}, "", nil)
	must(s.etcd.AddMember(t.Context(), *learner))
	s.etcd.HardStop()

	log := must(wal.Open(zap.NewNop(), (&config.ServerConfig{DataDir: dir}).WALDir(), &walpb.Snapshot{Index: new(uint64(0)), Term: new(uint64(0))}))
	_, hardState, entries, err := log.ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	last := position{hardState.GetTerm(), entries[len(entries)-1].GetIndex()}
	write := must(proto.Marshal(&pb.InternalRaftRequest{Header: &pb.RequestHeader{ID: 1}, Put: &pb.PutRequest{Key: key}}))
	err = log.Save(hardState, []*raftpb.Entry{
		promotionEntry(uint64(learner.ID), position{last.Term, last.Index + 1}),
		{Term: &last.Term, Index: new(last.Index + 2), Data: write},
	})
	if err != nil || log.Close() != nil {
		t.Fatal(err)
	}

	// The founder's node has heard of the second voter. That one has even lost its disk.
	known := []string{address, newcomer.Addr().String()}
	servers := make(chan *server)
	for _, m := range []*Member{stoppedMember(t, founder, dir, known...), stoppedMember(t, newcomer, t.TempDir(), known...)} {
		go func() {
			s, err := m.startWhenSafe(t.Context())
			if s == nil {
				t.Log(err)
				return
			}
			go m.recoverMinLog(t.Context(), s)
			servers <- s
		}()
	}
	for range known {
		select {
		case s = <-servers:
			t.Cleanup(s.etcd.HardStop)
		case <-time.After(time.Minute):
			t.Fatal("the two members have not started")
		}
	}
	<-s.etcd.ReadyNotify()
	if got := must(s.etcd.Range(t.Context(), &pb.RangeRequest{Key: key, Serializable: true})); got.Count != 1 {
		t.Error("the write is lost")
	}
}

// The trap: etcd creates its log, with the cluster's ID, before it writes the first members into it.
func TestTrapAFounderThatWasKilledWithAnEmptyLogFoundsAgain(t *testing.T) {
	l, dir := must(net.Listen("tcp", "127.0.0.1:0")), t.TempDir()
	if err := createApplied(dir); err != nil {
		t.Fatal(err)
	}
	metadata := must(proto.Marshal(&pb.Metadata{NodeID: new(uint64(1)), ClusterID: new(uint64(2))}))
	must(wal.Create(zap.NewNop(), (&config.ServerConfig{DataDir: dir}).WALDir(), metadata)).Close()

	s := must(stoppedMember(t, l, dir, l.Addr().String()).startWhenSafe(t.Context()))
	defer s.etcd.HardStop()
	if len(s.members()) != 1 {
		t.Fatalf("it runs with the members %v", s.members())
	}
	<-s.etcd.ReadyNotify()
}

func TestAMemberThatHasLostItsLogKeepsItsCheckpoint(t *testing.T) {
	l, dir := must(net.Listen("tcp", "127.0.0.1:0")), t.TempDir()
	_, s := startInDir(t, dir)
	mustCheckpoint(t, s)
	s.etcd.HardStop()
	if err := os.RemoveAll((&config.ServerConfig{DataDir: dir}).WALDir()); err != nil {
		t.Fatal(err)
	}
	s, err := stoppedMember(t, l, dir, l.Addr().String()).startWhenSafe(t.Context())
	if s != nil {
		s.etcd.HardStop()
	}
	if err == nil || len(listCheckpoints(dir)) != 1 {
		t.Errorf("its start ended in %v, and left the checkpoints %v", err, listCheckpoints(dir))
	}
}
