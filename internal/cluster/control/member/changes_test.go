package member

import (
	"encoding/json"
	"slices"
	"testing"

	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdmember "go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A real etcd writes the log, and no database is read.
func TestTheLogAloneGivesTheMembership(t *testing.T) {
	address, third := absentPeer(t), absentPeer(t)
	dir := t.TempDir()
	s, err := newServer(Config{Dir: dir, Address: address}, unconfirmedMembership([]string{address}), true)
	if err != nil {
		t.Fatal(err)
	}
	defer s.etcd.HardStop()
	awaitChangeable(t, s)
	add := func(address string) uint64 {
		learner := etcdmember.NewMemberAsLearner("", types.URLs{Config{}.urlOf(address)}, "", nil)
		if _, err := s.etcd.AddMember(t.Context(), *learner); err != nil {
			t.Fatal(err)
		}
		return uint64(learner.ID)
	}
	if _, err := s.etcd.RemoveMember(t.Context(), add(absentPeer(t))); err != nil {
		t.Fatal(err)
	}
	learner := add(third)
	if err := s.commitBarrier(t.Context()); err != nil { // it takes the commit index to the disk
		t.Fatal(err)
	}

	state := status{Address: address}
	tail, err := readLog(dir, &state)
	state.applyLog(tail)
	want := newMembership(0, s.etcd.Cluster().Members(), state.ID, address).Members
	if err != nil || len(want) != 2 || !slices.Equal(state.Membership.Members, want) {
		t.Errorf("the log gives %v (%v), and etcd has %v", state.Membership.Members, err, want)
	}

	promotion, err := decodeChange(promotionEntry(learner, position{state.Log.Term, state.Log.Index + 1}))
	tail.changes = append(tail.changes, promotion)
	founder := state
	if founder.applyLog(tail) != promotion.index || len(founder.Membership.voters()) != 2 {
		t.Errorf("the only voter commits a promotion by storing it, but its log gives %+v", founder)
	}
	state.ID, state.Address = learner, third
	state.applyLog(tail)
	if err != nil || len(state.Membership.voters()) != 1 {
		t.Errorf("a promotion that is only logged gives %+v (%v)", state, err)
	}
	tail.commit = promotion.index
	state.applyLog(tail)
	if len(state.Membership.voters()) != 2 {
		t.Errorf("a committed promotion gives %+v", state.Membership)
	}
}

// etcd promotes only a learner that runs, so this entry is built as PromoteMember builds it.
func promotionEntry(learner uint64, at position) *raftpb.Entry {
	context, _ := json.Marshal(etcdmember.ConfigChangeContext{Member: etcdmember.Member{ID: types.ID(learner)}, IsPromote: true})
	data, _ := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &learner, Context: context})
	return &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: &at.Term, Index: &at.Index, Data: data}
}

func TestNobodyWaitsForALearnerToInstallASnapshot(t *testing.T) {
	for _, learner := range []bool{true, false} {
		var state status
		state.applyLog(logTail{snapshot: 2500, commit: 2500, learner: learner})
		if state.Installing == learner {
			t.Errorf("learner %v: its answer is ignored: %v", learner, state.Installing)
		}
	}
}
