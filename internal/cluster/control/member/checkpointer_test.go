package member

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdmember "go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// startCompacting starts a lone member that writes and compacts all the time, as one does whose control
// data is over its quota. Several compactions pass while its database is copied.
func startCompacting(t *testing.T) (*Member, *server) {
	m, s := startInDir(t, t.TempDir())
	putKeys(t, s, 0, 2*entriesKept, 20<<10)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	t.Cleanup(func() { cancel(); running.Wait() })
	running.Go(func() {
		for sleep(ctx, 5*time.Millisecond) {
			s.etcd.Put(ctx, putRequest("renewal", 10))
			(&compactor{server: s, leastInUse: -maxHistoryBytes}).reclaim(ctx)
		}
	})
	return m, s
}

func TestFrequentCompactionsAreNotDamage(t *testing.T) {
	t.Parallel()
	m, s := startCompacting(t)
	eventually(t, "a checkpoint", func() bool {
		if err := s.checkpoint(1); errors.Is(err, errDamaged) {
			t.Fatal(err)
		}
		return len(listCheckpoints(m.Dir)) > 0
	})
}

func TestASnapshotIsAcceptedDespiteFrequentCompactions(t *testing.T) {
	t.Parallel()
	founder, leader := startCompacting(t)
	learner := addLearner(t, founder, leader)
	eventually(t, "the snapshot", func() bool { return learner.etcd.KV().Rev() > 2*entriesKept })
	revision := leader.etcd.KV().Rev()
	eventually(t, "compactions to go on", func() bool {
		_, err := leader.etcd.Range(t.Context(), &pb.RangeRequest{Key: []byte("renewal"), Revision: revision})
		return err != nil
	})
}

// A leader is cut off while it sends a snapshot, so its connection neither ends nor brings more. The
// next leader may be unable to commit until the same member has taken a snapshot from it.
func TestASnapshotThatStallsDoesNotKeepOutTheNext(t *testing.T) {
	t.Parallel()
	founder, leader := startInDir(t, t.TempDir())
	putKeys(t, leader, 0, 2*entriesKept, 10) // so that the start of the log is gone
	joiner := stoppedMember(t, must(net.Listen("tcp", "127.0.0.1:0")), t.TempDir())
	var stalled sync.Once
	joiner.Mux.HandleFunc("POST "+snapshotPath, func(w http.ResponseWriter, r *http.Request) {
		if joiner.started() == nil {
			panic(http.ErrAbortHandler) // the leader tries again
		}
		if r.Header.Get("X-PeerURLs") != "" { // it is the leader's
			stalled.Do(func() { stallSnapshot(t, joiner) })
		}
		joiner.ifRunning((*server).servePeer)(w, r)
	})
	must(leader.etcd.AddMember(t.Context(), *etcdmember.NewMemberAsLearner("", types.URLs{Config{}.urlOf(joiner.Address)}, "", nil)))
	eventually(t, "the learner to be listed", func() bool { return len(founder.status().Membership.Members) == 2 })
	learner := must(joiner.startAsLearner(t.Context(), founder.Address))
	t.Cleanup(learner.etcd.HardStop)
	eventually(t, "the second snapshot", func() bool { return learner.etcd.KV().Rev() > 2*entriesKept })
}

// stallSnapshot sends a member the start of a snapshot, and no more. It returns once the member has begun to store it.
func stallSnapshot(t *testing.T, m *Member) {
	conn := must(net.Dial("tcp", m.Address))
	context.AfterFunc(t.Context(), func() { conn.Close() })
	message := must(proto.Marshal(&raftpb.Message{Type: raftpb.MsgSnap.Enum()}))
	must(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: localhost\r\nX-Etcd-Cluster-ID: %s\r\nContent-Length: 1000000\r\n\r\n%s%s",
		snapshotPath, m.started().etcd.Cluster().ID(), binary.BigEndian.AppendUint64(nil, uint64(len(message))), message))
	for sleep(t.Context(), time.Millisecond) {
		if _, err := os.Stat(filepath.Join(m.Dir, received+".tmp")); err == nil {
			return
		}
	}
}

// A member that joins has the present members in memory, while its database replays earlier ones.
func TestAJoinerThatReplaysTheLogIsNotDamaged(t *testing.T) {
	t.Parallel()
	founder, leader := startInDir(t, t.TempDir())
	const keys = 8 // they take several messages, and etcd still has the start of its log
	putKeys(t, leader, 0, keys, 400<<10)
	learner := addLearner(t, founder, leader)
	for deadline := time.Now().Add(historyKept / 2); learner.etcd.KV().Rev() <= keys; {
		if time.Now().After(deadline) {
			t.Fatalf("the learner has applied %d entries of %d", learner.etcd.AppliedIndex(), leader.etcd.AppliedIndex())
		}
		if err := learner.checkpoint(1); errors.Is(err, errDamaged) {
			t.Fatal(err)
		}
		time.Sleep(time.Millisecond)
	}
}

func addLearner(t *testing.T, founder *Member, leader *server) *server {
	joiner := stoppedMember(t, must(net.Listen("tcp", "127.0.0.1:0")), t.TempDir())
	must(leader.etcd.AddMember(t.Context(), *etcdmember.NewMemberAsLearner("", types.URLs{Config{}.urlOf(joiner.Address)}, "", nil)))
	eventually(t, "the learner to be listed", func() bool { return len(founder.status().Membership.Members) == 2 })
	learner := must(joiner.startAsLearner(t.Context(), founder.Address))
	t.Cleanup(learner.etcd.HardStop)
	return learner
}

func TestLargeEntriesBringOnACheckpoint(t *testing.T) {
	t.Parallel()
	s := startLone(t)
	eventually(t, "the first checkpoint", func() bool { return s.newestCheckpoint() > 0 })
	first := s.newestCheckpoint()
	const size = 1 << 20
	for written := 0; s.newestCheckpoint() == first; written += size {
		if written > 8*maxReplayBytes { // which takes far fewer than snapshotEvery entries
			eventually(t, "another checkpoint", func() bool { return s.newestCheckpoint() > first })
		}
		must(s.etcd.Put(t.Context(), putRequest("key", size)))
		(&compactor{server: s}).reclaim(t.Context())
	}
}
