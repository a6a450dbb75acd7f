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
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"ledgerline/internal/control/inquiry"
	"ledgerline/internal/fault"
)

const (
	// busyInterval spaces out the moves of a change that is under way.
	busyInterval = 100 * time.Millisecond
	// moveTimeout covers a start of etcd, which waits for each silent member.
	moveTimeout = time.Minute
	// A learner has caught up when it is fewer than maxLag entries behind. It
	// loses its seat if that takes longer than learnerPatience.
	maxLag          = 100
	learnerPatience = time.Minute
	// maxCalled bounds the absent nodes that are called in one round.
	maxCalled = 8
	// passOverFor is how long a node that failed as a learner is not asked again.
	passOverFor = 30 * time.Second
)

// A tender is what Tend remembers. None of it is needed after a crash: each move
// follows from the roster, and from who answers.
type tender struct {
	*Member
	learner    seat
	noticedAt  time.Time // of the learner
	passedOver map[string]time.Time
}

// Tend keeps the seats filled with nodes that are here to stay, whenever this
// member leads, until ctx ends. It looks at the nodes once in an interval.
func (m *Member) Tend(ctx context.Context, interval time.Duration, nodes func(context.Context) ([]Node, error)) {
	t := tender{Member: m, passedOver: map[string]time.Time{}}
	for pause := time.Duration(0); sleep(ctx, pause); {
		pause = interval
		s := m.started()
		if s == nil || !s.isLeader() {
			continue
		}
		all, err := nodes(ctx)
		if err != nil {
			continue
		}
		if busy, err := t.makeMove(ctx, s, all); err != nil && ctx.Err() == nil {
			slog.Warn("cannot change etcd's members for now", "error", err)
		} else if busy {
			pause = busyInterval
		}
	}
}

// makeMove makes at most one, and reports whether another may soon be due.
func (t *tender) makeMove(ctx context.Context, s *server, nodes []Node) (busy bool, err error) {
	ctx, cancel := s.whileLeading(ctx)
	defer cancel()
	ctx, cancel = context.WithTimeout(ctx, moveTimeout)
	defer cancel()
	if own := s.etcd.Cluster().Member(s.etcd.MemberID()); own != nil && addressOf(own) != t.Address {
		_, err := s.etcd.UpdateMember(ctx, membership.Member{ID: own.ID, RaftAttributes: membership.RaftAttributes{PeerURLs: []string{new(urlOf(t.Address)).String()}}})
		return true, err
	}
	now := t.situation(nodes)
	if now.settled() {
		t.callAbsent(ctx, now.nodes)
		return false, nil
	}
	t.rollCall(ctx, &now)
	next := now.next()
	switch next.action {
	case enlist:
		err = t.enlist(ctx, s, next.seat.Address)
	case promote:
		fault.Reach("member.promoting")
		_, err = s.etcd.PromoteMember(ctx, next.seat.ID)
		fault.Reach("member.promoted")
	case dismiss:
		if next.seat.Address == t.Address {
			return false, s.makeWay(ctx, now.heir())
		}
		fault.Reach("member.dismissing")
		_, err = s.etcd.RemoveMember(ctx, next.seat.ID)
	default:
		return !now.caughtUp, nil
	}
	if err == nil {
		slog.Info("etcd's members have changed", "seats", t.status().Roster.Seats)
	}
	return true, err
}

// situation returns what can be known without asking the members.
func (t *tender) situation(nodes []Node) situation {
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	for i, n := range nodes {
		nodes[i].Live = n.Live && time.Since(t.passedOver[n.Address]) > passOverFor
	}
	return situation{roster: t.status().Roster, leader: t.Address, nodes: nodes}
}

// callAbsent tells a few of the nodes that are not live where etcd is. One may have
// come back to find all the members that it knew gone, or gone as it is.
func (t *tender) callAbsent(ctx context.Context, shuffled []Node) {
	var absent []string
	for _, n := range shuffled {
		if !n.Live && len(absent) < maxCalled {
			absent = append(absent, n.Address)
		}
	}
	inquiry.Gather[status](ctx, absent, statusPath+"?"+url.Values{"leader": {t.Address}}.Encode(), statusTimeout)
}

// rollCall finds out who is up. A voter that is still fetching the log is not.
func (t *tender) rollCall(ctx context.Context, now *situation) {
	now.up = map[string]bool{}
	self := t.status()
	for _, s := range inquiry.Gather[status](ctx, addresses(now.roster.Seats), statusPath, statusTimeout) {
		seat, seated := now.roster.find(s.Address)
		if !seated || !s.Running || s.Cluster != self.Cluster || !s.holds(seat) {
			continue
		}
		_, knowsIt := s.Roster.find(s.Address)
		caughtUp := knowsIt && s.Roster.Index > 0 && s.Roster.Index+maxLag > now.roster.Index
		if now.up[s.Address] = caughtUp; seat.Learner {
			if seat != t.learner {
				t.learner, t.noticedAt = seat, time.Now()
			}
			now.caughtUp, now.up[s.Address] = caughtUp, caughtUp || time.Since(t.noticedAt) < learnerPatience
		}
	}
	now.up[t.Address] = true
}

// heir returns a voter that is up, and if possible staying, to lead in this one's place.
func (s situation) heir() string {
	for _, seat := range slices.Concat(s.stayingVoters(), s.roster.voters()) {
		if seat.Address != s.leader && !s.down(seat) {
			return seat.Address
		}
	}
	return ""
}

// enlist gives a node a learner's seat, and has it start. A learner is started
// in no other way, and only once: Raft could not bear one that had forgotten.
func (t *tender) enlist(ctx context.Context, s *server, address string) error {
	t.passedOver[address] = time.Now()
	if idle := inquiry.Gather[status](ctx, []string{address}, statusPath, statusTimeout); len(idle) == 0 || idle[0].Running {
		return fmt.Errorf("%s does not answer, or still runs a member", address)
	}
	if len(s.etcd.Cluster().Members()) == 1 {
		if err := s.outgrowFounding(ctx); err != nil {
			return err
		}
	}
	learner := membership.NewMemberAsLearner("", types.URLs{urlOf(address)}, "", new(time.Now()))
	learner.ID = types.ID(rand.Uint64() | 1) // etcd's own repeats within a second
	if _, err := s.etcd.AddMember(ctx, *learner); err != nil {
		return err
	}
	fault.Reach("member.added")
	err := inquiry.Post(ctx, address, enlistPath+"?"+url.Values{"by": {t.Address}}.Encode(), moveTimeout)
	if err == nil {
		delete(t.passedOver, address)
	}
	return err
}

// An enlistment is a leader's request that this node start as a learner.
type enlistment struct {
	leader string
	done   chan error
}

// startAsLearner asks for the roster anew, since the request may be old.
func (m *Member) startAsLearner(ctx context.Context, leader string) (*server, error) {
	for _, s := range inquiry.Gather[status](ctx, []string{leader}, statusPath, statusTimeout) {
		if own, _ := s.Roster.find(m.Address); own.Learner && s.Leader {
			fault.Reach("member.enlisted")
			return m.startAfresh(s.Roster)
		}
	}
	return nil, errors.New("the leader has no learner's seat for this node")
}
