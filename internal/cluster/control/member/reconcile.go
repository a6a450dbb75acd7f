package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/url"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdmember "go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/cluster/control/peerhttp"
)

const (
	// busyInterval spaces out the steps of a replacement that is under way.
	busyInterval = 100 * time.Millisecond
	// changeTimeout covers a start of etcd, which waits for each silent member.
	changeTimeout = time.Minute
	// A learner has caught up when it is fewer than maxLag entries behind. The leader removes it if that
	// takes longer than learnerTimeout.
	maxLag         = 100
	learnerTimeout = time.Minute
	// maxCalled bounds the absent nodes that are called in one round.
	maxCalled = 8
	// learnerRetry is how long a node that failed as a learner is not asked again.
	learnerRetry = 30 * time.Second
	// busyRetry is that for a node which could not even begin. It leaves a removed member time to stop.
	busyRetry = 2 * idleInterval
	// absenceTimeout is how long a node must not be live before it is taken for more than restarting.
	absenceTimeout = 10 * time.Second
)

// A reconciler holds the state of Reconcile. None of it is needed after a crash, because each change
// follows from the membership and from which members answer.
type reconciler struct {
	*Member
	learner   memberInfo
	noticedAt time.Time // when the learner was first seen
	retryAt   map[string]time.Time
	downSince map[string]time.Time // of the nodes that have not been live at any check since
}

// Reconcile keeps etcd's members on nodes that stay in the cluster, and spread over its zones,
// until ctx ends. It acts only while
// this member leads, and checks the nodes once in each interval.
func (m *Member) Reconcile(ctx context.Context, interval time.Duration, nodes func(context.Context) ([]Node, error)) {
	r := reconciler{Member: m, retryAt: map[string]time.Time{}, downSince: map[string]time.Time{}}
	for pause := time.Duration(0); sleep(ctx, pause); {
		pause = interval
		s := m.started()
		if s == nil || !s.isLeader() {
			clear(r.downSince)
			continue
		}
		all, err := nodes(ctx)
		if err != nil {
			continue
		}
		if busy, err := r.makeChange(ctx, s, all); err != nil && ctx.Err() == nil {
			slog.Warn("cannot change etcd's members for now", "error", err)
		} else if busy {
			pause = busyInterval
		}
	}
}

// makeChange makes at most one membership change, and reports whether another may soon be due.
func (r *reconciler) makeChange(ctx context.Context, s *server, nodes []Node) (busy bool, err error) {
	ctx, cancel := s.whileLeading(ctx)
	defer cancel()
	ctx, cancel = context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	ownURLs := []string{new(r.urlOf(r.Address)).String()}
	if own := s.etcd.Cluster().Member(s.etcd.MemberID()); own != nil && !slices.Equal(own.PeerURLs, ownURLs) {
		_, err := s.etcd.UpdateMember(ctx, etcdmember.Member{ID: own.ID, RaftAttributes: etcdmember.RaftAttributes{PeerURLs: ownURLs}})
		return true, err
	}
	now := r.view(nodes)
	if now.settled() {
		r.callAbsent(ctx, now.nodes)
		return false, nil
	}
	r.probeMembers(ctx, &now)
	next := now.next()
	switch next.action {
	case addMember:
		err = r.addLearner(ctx, s, next.member.Address)
	case promoteMember:
		fault.Reach("member.promoting")
		_, err = s.etcd.PromoteMember(ctx, next.member.ID)
		if err == nil {
			fault.Reach("member.promoted")
			err = r.removeReplaced(ctx, s, now)
		}
	case removeMember:
		if next.member.Address == r.Address {
			return false, s.transferLeadership(ctx, now.successor())
		}
		err = removeFromMembership(ctx, s, now, next.member)
	default:
		return !now.caughtUp, nil
	}
	if err == nil {
		slog.Info("etcd's members have changed", "members", r.status().Membership.Members)
	}
	return true, err
}

// removeReplaced removes a dead voter as soon as its successor has been promoted. Until then etcd needs all
// of the others, and one that restarts must hear from the dead one. So it does not probe the members again.
func (r *reconciler) removeReplaced(ctx context.Context, s *server, now clusterView) error {
	now.membership = r.status().Membership
	next := now.next()
	if next.action != removeMember || next.member.Learner || !now.down(next.member) || !now.leaving(next.member) {
		return nil
	}
	return removeFromMembership(ctx, s, now, next.member)
}

func removeFromMembership(ctx context.Context, s *server, now clusterView, member memberInfo) error {
	if !member.Learner && len(now.membership.voters()) <= 3 {
		invariant.Violated("removing %s would leave fewer than three of the voters %v", member.Address, now.membership.voters())
	}
	fault.Reach("member.removing")
	if !member.Learner {
		fault.Reach("member.removing-voter")
	}
	_, err := s.etcd.RemoveMember(ctx, member.ID)
	return err
}

// view returns what can be known without asking the members.
func (r *reconciler) view(nodes []Node) clusterView {
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	for i, n := range nodes {
		if since, wasDown := r.downSince[n.Address]; n.Live {
			delete(r.downSince, n.Address)
		} else if wasDown {
			nodes[i].absent = time.Since(since) >= absenceTimeout
		} else {
			r.downSince[n.Address] = time.Now()
		}
		nodes[i].Live = n.Live && time.Now().After(r.retryAt[n.Address])
	}
	return clusterView{membership: r.status().Membership, leader: r.Address, nodes: nodes}
}

// callAbsent tells a few of the nodes that are not live, or are leaving, where etcd is. Such a node may
// have returned after all the members that it knew were replaced, or with a disk from before that.
func (r *reconciler) callAbsent(ctx context.Context, shuffled []Node) {
	var absent []string
	for _, n := range shuffled {
		if (!n.Live || n.Leaving) && len(absent) < maxCalled {
			absent = append(absent, n.Address)
		}
	}
	r.call(ctx, absent)
}

// probeMembers finds out which members are up. A voter that is still fetching the log counts as down.
func (r *reconciler) probeMembers(ctx context.Context, now *clusterView) {
	fault.Reach("member.probing")
	now.up = map[string]bool{}
	self := r.status()
	for _, s := range peerhttp.Gather[status](ctx, r.Dial, addresses(now.membership.Members), statusPath, statusTimeout) {
		member, listed := now.membership.find(s.Address)
		if !listed || !s.Running || s.Cluster != self.Cluster || !s.holds(member) {
			continue
		}
		_, knowsIt := s.Membership.find(s.Address)
		caughtUp := knowsIt && s.Membership.Index > 0 && s.Membership.Index+maxLag > now.membership.Index
		now.up[s.Address] = caughtUp
		if member.Learner {
			if member != r.learner {
				r.learner, r.noticedAt = member, time.Now()
			}
			now.caughtUp, now.up[s.Address] = caughtUp, caughtUp || time.Since(r.noticedAt) < learnerTimeout
		}
	}
	now.up[r.Address] = true
}

// successor returns a voter that is up, and if possible staying, to lead in this one's place.
func (s clusterView) successor() string {
	for _, member := range slices.Concat(s.stayingVoters(), s.membership.voters()) {
		if member.Address != s.leader && !s.down(member) {
			return member.Address
		}
	}
	return ""
}

// addLearner adds a node as a learner, and has it start. A learner is started only in this way, and
// only once, because Raft cannot handle one that has forgotten entries.
func (r *reconciler) addLearner(ctx context.Context, s *server, address string) error {
	r.retryAt[address] = time.Now().Add(busyRetry)
	if idle := peerhttp.Gather[status](ctx, r.Dial, []string{address}, statusPath, statusTimeout); len(idle) == 0 || idle[0].Running {
		return fmt.Errorf("%s does not answer, or still runs a member", address)
	}
	r.retryAt[address] = time.Now().Add(learnerRetry)
	if len(s.etcd.Cluster().Members()) == 1 {
		if err := s.forceSnapshot(ctx); err != nil {
			return err
		}
	}
	learner := etcdmember.NewMemberAsLearner("", types.URLs{r.urlOf(address)}, "", new(time.Now()))
	learner.ID = types.ID(rand.Uint64() | 1) // etcd's own repeats within a second
	if _, err := s.etcd.AddMember(ctx, *learner); err != nil {
		return err
	}
	fault.Reach("member.added")
	err := peerhttp.Post(ctx, r.Dial, address, startLearnerPath+"?"+url.Values{"by": {r.Address}}.Encode(), changeTimeout)
	if err == nil {
		delete(r.retryAt, address)
	}
	return err
}

// A learnerRequest is a leader's request that this node start as a learner.
type learnerRequest struct {
	leader string
	done   chan error
}

// startAsLearner asks for the membership anew, since the request may be old.
func (m *Member) startAsLearner(ctx context.Context, leader string) (*server, error) {
	for _, s := range peerhttp.Gather[status](ctx, m.Dial, []string{leader}, statusPath, statusTimeout) {
		if own, _ := s.Membership.find(m.Address); own.Learner && s.Leader {
			if err := m.checkSuperseded(ctx, s); err != nil {
				return nil, err
			}
			fault.Reach("member.starting-learner")
			return m.startEmpty(s.Membership, rejoin)
		}
	}
	return nil, errors.New("the leader does not list this node as a learner")
}
