package member

import (
	"errors"
	"net"
	"os"
	"slices"
	"testing"

	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdmember "go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

// addAsLearner has a sole voter list an address under a new ID, and returns that.
func addAsLearner(t *testing.T, m *Member, address string, id uint64) uint64 {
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
	if peer.readDisk(); peer.status().ID != first {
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
		removed := addAsLearner(t, m, "127.0.0.1:1", 101)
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
