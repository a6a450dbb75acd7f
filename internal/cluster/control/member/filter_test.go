package member

import (
	"bytes"
	"context"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdmember "go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/base/async"
)

// The trap: a learner restarts as a voter, because another disk shows its promotion as committed.
// The next leader does not know of that commit, and sends it a new entry. If it stored that entry
// and all crashed, it could have the best log on a disk that does not let it be elected.
func TestTrapALearnerThatRestartsAsAVoterStoresOnlyCommittedEntries(t *testing.T) {
	t.Run("on its own disk", func(t *testing.T) { restartLearnerAsVoter(t, false) })
	t.Run("on an empty disk", func(t *testing.T) { restartLearnerAsVoter(t, true) })
}

func restartLearnerAsVoter(t *testing.T, empty bool) {
	first, second := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	founder, learner := stoppedMember(t, first, t.TempDir()), stoppedMember(t, second, t.TempDir())
	leader := must(founder.startServer(unconfirmedMembership([]string{founder.Address}), bootstrap))
	awaitChangeable(t, leader)
	must(leader.etcd.AddMember(t.Context(), *etcdmember.NewMemberAsLearner("", types.URLs{Config{}.urlOf(learner.Address)}, "", nil)))
	eventually(t, "the learner to be listed", func() bool { return len(founder.status().Membership.Members) == 2 })
	s := must(learner.startAsLearner(t.Context(), founder.Address))
	<-s.etcd.ReadyNotify()
	s.etcd.HardStop()

	learner.readDisk()
	before, restart := learner.status(), learner.startServer
	if empty {
		before.Log, restart = position{}, learner.startEmpty
	}
	s = must(restart(before.Membership.after(change{promoteMember, memberInfo{ID: before.ID}}), start))
	leader.etcd.HardStop()
	defer s.etcd.HardStop()
	s.isolated.Store(false)

	// The first of the two entries is committed.
	term, last := before.Term+1, before.Log.Index
	body := must(proto.Marshal(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(leader.etcd.MemberID())), To: &before.ID,
		Term: &term, LogTerm: &before.Log.Term, Index: &last, Commit: new(last + 1),
		Entries: []*raftpb.Entry{{Term: &term, Index: new(last + 1)}, {Term: &term, Index: new(last + 2)}},
	}))
	post(s, body)
	var after status
	eventually(t, "the append", func() bool {
		after, _ = learner.statusWithLog()
		return after.Log.Index > last
	})
	if after.Log.Index != last+1 {
		t.Errorf("its log ends at entry %d, and the leader has committed %d", after.Log.Index, last+1)
	}
}

// The trap: a voter with an empty disk gets a snapshot that covers all that is committed, and the
// new leader can commit nothing more without it. If it waited to apply one more entry before it
// stored an uncommitted one, both would wait for ever.
func TestTrapAVoterThatHasOnlyASnapshotHelpsToCommit(t *testing.T) {
	first, second := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	founder, voter := stoppedMember(t, first, t.TempDir()), stoppedMember(t, second, t.TempDir())
	leader, s := restartVoterEmpty(t, founder, voter)
	defer leader.etcd.HardStop()
	defer s.etcd.HardStop()
	s.minLog.Store(&position{}) // as its recovery would, it lets the only log be elected
	eventually(t, "the member to catch up", s.caughtUp.Load)
}

// The trap: a member installs a snapshot, and the others restart before another entry comes. They
// need its log in order to elect a leader, so it must not report that it is still installing.
func TestTrapAMemberThatHasOnlyASnapshotReportsItsLog(t *testing.T) {
	first, second := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	founder, voter := stoppedMember(t, first, t.TempDir()), stoppedMember(t, second, t.TempDir())
	leader, s := restartVoterEmpty(t, founder, voter)
	s.addedBy = math.MaxUint64 // so that it stores no entry after the snapshot, as a learner would
	defer leader.etcd.HardStop()
	defer s.etcd.HardStop()
	s.minLog.Store(&position{})
	eventually(t, "the snapshot to count", func() bool {
		state, err := voter.statusWithLog()
		return err == nil && state.Log.Index > entriesKept && state.Membership.Index == state.Log.Index && !state.Installing
	})
	if applied := s.etcd.AppliedIndex(); applied != 0 {
		t.Errorf("it has applied entry %d, so the test shows nothing", applied)
	}
}

// restartVoterEmpty makes a cluster of two voters whose log has lost its start, and restarts the second
// on an empty disk. It cannot vote yet, so there is no leader.
func restartVoterEmpty(t *testing.T, founder, voter *Member) (leader, restarted *server) {
	leader = must(founder.startServer(unconfirmedMembership([]string{founder.Address}), bootstrap))
	<-leader.etcd.ReadyNotify()
	for range 2 * entriesKept { // so that the start of the log is gone
		must(leader.etcd.Put(t.Context(), &pb.PutRequest{Key: []byte(barrierKey)}))
	}
	must(leader.etcd.AddMember(t.Context(), *etcdmember.NewMemberAsLearner("", types.URLs{Config{}.urlOf(voter.Address)}, "", nil)))
	eventually(t, "the learner to be listed", func() bool { return len(founder.status().Membership.Members) == 2 })
	s := must(voter.startAsLearner(t.Context(), founder.Address))
	<-s.etcd.ReadyNotify()
	eventually(t, "the promotion", func() bool {
		_, _ = leader.etcd.PromoteMember(t.Context(), uint64(s.etcd.MemberID())) // it fails until the learner has caught up
		return len(founder.status().Membership.voters()) == 2
	})
	members := founder.status().Membership
	s.etcd.HardStop()
	eventually(t, "the leader to step down", func() bool { return !leader.isLeader() })

	return leader, must(voter.startEmpty(members, rejoin))
}

// The trap: a heartbeat that was sent before a member lost its disk arrives after it has rejoined.
// It names a commit index beyond the empty log, on which Raft panics.
func TestTrapALateHeartbeatDoesNotFailAnEmptyMember(t *testing.T) {
	first, second := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	founder, voter := stoppedMember(t, first, t.TempDir()), stoppedMember(t, second, t.TempDir())
	leader, s := restartVoterEmpty(t, founder, voter)
	leader.etcd.HardStop()
	post(s, must(proto.Marshal(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(leader.etcd.MemberID())), To: new(uint64(s.etcd.MemberID())),
		Term: new(leader.etcd.Term()), Commit: new(leader.etcd.CommittedIndex()),
	})))
	eventually(t, "the heartbeat", func() bool { return s.etcd.Leader() != 0 || len(s.fatal) > 0 })
	if len(s.fatal) > 0 {
		t.Fatal(<-s.fatal)
	}
	s.etcd.HardStop()
}

// The trap: a peer forwards proposals to the old leader, which has come back empty, and then becomes
// the leader itself. If the member held those requests until it knew a leader, the peer's heartbeats
// would wait behind them for ever.
func TestTrapAMemberWithoutALeaderDoesNotHoldAProposal(t *testing.T) {
	t.Parallel() // etcd takes seconds to stop without a leader
	first, second := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	founder, voter := stoppedMember(t, first, t.TempDir()), stoppedMember(t, second, t.TempDir())
	leader, s := restartVoterEmpty(t, founder, voter)
	leader.etcd.HardStop()
	defer s.etcd.HardStop()
	var answered atomic.Bool
	go func() {
		defer func() { _ = recover() }() // as a server would, when etcd stops under a request
		post(s, must(proto.Marshal(&raftpb.Message{
			Type: raftpb.MsgProp.Enum(), From: new(uint64(leader.etcd.MemberID())), To: new(uint64(s.etcd.MemberID())), Entries: []*raftpb.Entry{{}},
		})))
		answered.Store(true)
	}()
	eventually(t, "the answer", answered.Load)
}

// post gives a member a Raft message as a peer would.
func post(s *server, message []byte) {
	request := httptest.NewRequest(http.MethodPost, postedPath, bytes.NewReader(message))
	request.Header.Set("X-Etcd-Cluster-ID", s.etcd.Cluster().ID().String())
	request.Header.Set("X-Server-Version", version.Version)
	request.Header.Set("X-Min-Cluster-Version", version.MinClusterVersion)
	s.servePeer(httptest.NewRecorder(), request)
}

// The trap: an empty member hears one heartbeat, and the leader then fails. Raft never makes it forget
// that leader. If it took that for a reason not to ask for the others' logs, it would never vote.
func TestTrapAnEmptyMemberDoesNotWaitForALeaderThatHasGone(t *testing.T) {
	t.Parallel()
	first, second := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	founder, voter := stoppedMember(t, first, t.TempDir()), stoppedMember(t, second, t.TempDir())
	leader, s := restartVoterEmpty(t, founder, voter)
	leader.etcd.HardStop()
	founder.readDisk()
	defer s.etcd.HardStop()
	post(s, must(proto.Marshal(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(leader.etcd.MemberID())), To: new(uint64(s.etcd.MemberID())), Term: new(leader.etcd.Term()),
	})))
	eventually(t, "the heartbeat", func() bool { return s.etcd.Leader() != 0 })
	defer async.Spawn(func(ctx context.Context) { voter.recoverMinLog(ctx, s) })()
	eventually(t, "a minimum log position", func() bool { return *s.minLog.Load() != unknownMinLog })
}
