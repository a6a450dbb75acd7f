package member

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdmember "go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

// addAsLearner has a sole voter list an address under a new ID, and returns that.
func addAsLearner(t *testing.T, m *Member, address string, id uint64) uint64 {
	awaitChangeable(t, m.started())
	learner := etcdmember.NewMemberAsLearner("", types.URLs{Config{}.urlOf(address)}, "", nil)
	learner.ID = types.ID(id)
	must(m.started().etcd.AddMember(t.Context(), *learner))
	eventually(t, "the learner to be listed", func() bool {
		listed, _ := m.status().Membership.find(address)
		return listed.ID == id
	})
	return id
}

// The trap: the first member returns with a disk from before it had a peer. It adds that peer
// as a new learner, and a learner begins by emptying its disk.
func TestTrapAMemberKeepsItsDiskForAnEtcdThatHasGoneBack(t *testing.T) {
	dir, old := t.TempDir(), t.TempDir()
	_, s := startInDir(t, dir)
	s.etcd.HardStop()
	if err := os.CopyFS(old, os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	founder, s := startInDir(t, dir)
	awaitChangeable(t, s)
	moved := etcdmember.RaftAttributes{PeerURLs: []string{"http://" + founder.Address}}
	must(s.etcd.UpdateMember(t.Context(), etcdmember.Member{ID: s.etcd.MemberID(), RaftAttributes: moved}))
	peer := stoppedMember(t, must(net.Listen("tcp", "127.0.0.1:0")), t.TempDir())
	first := addAsLearner(t, founder, peer.Address, 101)
	learner := must(peer.startAsLearner(t.Context(), founder.Address))
	eventually(t, "the learner to store the log", func() bool { return learner.etcd.AppliedIndex() > 0 })
	learner.etcd.HardStop()
	peer.readDisk()

	fork, _ := startInDir(t, old)
	addAsLearner(t, fork, peer.Address, 102)
	if learner, err := peer.startAsLearner(t.Context(), fork.Address); err == nil {
		learner.etcd.HardStop()
		t.Fatal("it has joined the old disk")
	}
	peer.readDisk()
	if peer.status().ID != first {
		t.Fatal("its disk is gone")
	}

	// The true cluster may add it again.
	must(s.etcd.RemoveMember(t.Context(), first))
	addAsLearner(t, founder, peer.Address, 103)
	must(peer.startAsLearner(t.Context(), founder.Address)).etcd.HardStop()
}

// The trap: a second cluster's log grows too, so its membership may seem the newest.
func TestTrapAMemberDoesNotFollowThoseThatItHasSeenRemoved(t *testing.T) {
	for _, checkpointed := range []bool{false, true} {
		dir := t.TempDir()
		m, s := startInDir(t, dir)
		removed := addAsLearner(t, m, absentPeer(t), 101)
		must(s.etcd.RemoveMember(t.Context(), removed))
		putKeys(t, s, 0, 2, 1) // a later entry stores the commit index
		if checkpointed {
			mustCheckpoint(t, s)
		}
		s.etcd.HardStop()

		m = stoppedMember(t, must(net.Listen("tcp", "127.0.0.1:0")), dir)
		index := m.status().Membership.Index
		past := []memberInfo{{ID: m.status().ID}, {ID: removed}}
		kept := m.withoutForks([]status{
			{Address: "ahead", Membership: membership{index + 1, past}},
			{Address: "leading", Membership: membership{index - 1, past}, Leader: true},
			{Address: "old", Membership: membership{index - 1, past}},
		})
		if !slices.EqualFunc(kept, []string{"old"}, func(s status, address string) bool { return s.Address == address }) {
			t.Errorf("with a checkpoint %v, it goes by %v", checkpointed, kept)
		}
	}
}

func TestANodeThatKnowsOfAClusterBeginsNoOther(t *testing.T) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	m := stoppedMember(t, l, t.TempDir(), l.Addr().String())
	m.Founded = true
	s, err := m.startWhenSafe(t.Context())
	if s != nil {
		s.etcd.HardStop()
	}
	if !errors.Is(err, errLost) {
		t.Errorf("got %v", err)
	}
}

// reporting returns the address of a node that gives a status.
func reporting(t *testing.T, s status) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(s) }))
	s.Address = server.Listener.Addr().String()
	server.Start()
	t.Cleanup(server.Close)
	return s.Address
}

// The trap: the node in --join is no member, by the old disk or now. It only knows who is.
func TestTrapAFormerMemberAsksTheNodesInItsJoin(t *testing.T) {
	current := membership{9, []memberInfo{{"d:1", 4, false}, {"e:1", 5, false}, {"f:1", 6, false}}}
	successor := reporting(t, status{Cluster: 7, Membership: current, Running: true, Leader: true})
	m := stoppedMember(t, must(net.Listen("tcp", "127.0.0.1:0")), t.TempDir())
	m.Peers = []string{reporting(t, status{Membership: unconfirmedMembership([]string{successor})})}
	m.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if address != successor && address != m.Peers[0] {
			return nil, net.ErrClosed
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	m.state.Cluster, m.state.ID = 7, 1
	m.state.Membership = membership{5, []memberInfo{{m.Address, 1, false}, {"b:1", 2, false}, {"c:1", 3, false}}}
	st := startup{Member: m, began: time.Now(), warnedAt: time.Now()}
	eventually(t, "it to learn of its removal", func() bool { return must(st.tryStart(t.Context())) == nil && st.removed })
}

// The trap: a drained node that has just been restarted on an old disk still counts as live.
func TestTrapFormerMembersAreCalledBeforeTheyStart(t *testing.T) {
	leader := stoppedMember(t, must(net.Listen("tcp", "127.0.0.1:0")), t.TempDir())
	drained := stoppedMember(t, must(net.Listen("tcp", "127.0.0.1:0")), t.TempDir())
	eventually(t, "the call", func() bool {
		(&reconciler{Member: leader}).callAbsent(t.Context(), []Node{{Address: drained.Address, Live: true, Leaving: true}})
		return slices.Contains(drained.callers(), leader.Address)
	})

	report := func(i int) voterReport {
		return voterReport{Members: make([]string, 3), Self: i, Cluster: 7, Log: position{1, 5}}
	}
	for began, want := range map[time.Duration]startMode{time.Hour: wait, -coldWait: start} {
		st := startup{Member: drained, began: time.Now().Add(began)}
		if got := st.choose(report(0), []voterReport{report(1), report(2)}, true); got != want {
			t.Errorf("having begun at %v from now, it chose %d", began, got)
		}
	}
}
