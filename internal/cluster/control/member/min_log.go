package member

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/cluster/control/peerhttp"
)

// A member that has restarted may have forgotten entries that it acknowledged, so it cannot judge
// a candidate's log by its own. Until it has caught up, it keeps a minimum log position: the end
// of the best log in a recovery quorum (quorum.go). It votes for no log below that position, its
// own included.
//
// It may also have forgotten a term, a vote, or an acknowledgment that a silent leader has yet to
// count. So it first chooses a new term, and counts only the logs of members that have stored that
// term. No earlier term can then commit an entry that those logs lack. Until then the member is
// isolated: it drops every Raft message.

const (
	logPath = "/etcd/log"
	// termPoll is how often a member looks whether it has stored a new term.
	termPoll = 5 * time.Millisecond
	// recoveryInterval spaces out the requests of a member that has a minimum log position and no leader.
	recoveryInterval = 100 * time.Millisecond
	// maxSkippedRounds is how often in a row it takes Raft's word that there is a leader. A member whose log does
	// not show it as a voter never calls an election, and so never forgets a leader that has gone.
	maxSkippedRounds = 20
)

// unknownMinLog is above every log. A member has it until it has heard from enough others.
var unknownMinLog = position{math.MaxUint64, math.MaxUint64}

// recoverMinLog begins the new term and sets the minimum log position. It runs from a member's restart
// until the member has caught up. It keeps asking and may lower the position, because the best log may
// end in entries that were never committed, and its holder may be gone.
func (m *Member) recoverMinLog(ctx context.Context, s *server) {
	var term uint64 // the new term, once it is chosen
	var skipped int
	for pause := time.Duration(0); sleep(ctx, pause) && !s.isStopping(); {
		pause = recoveryInterval
		minLog := s.minLog.Load()
		if minLog == nil {
			return // awaitCatchUp has lifted it
		}
		if s.etcd.Leader() != 0 && skipped < maxSkippedRounds {
			skipped++
			continue
		}
		skipped = 0
		own, err := m.statusWithLog()
		if err != nil {
			continue
		}
		if own.Term < term { // it stores the term before it tells the others
			pause = termPoll
			continue
		}
		heard, asked := m.askForLogs(ctx, s, own, term)
		lower, found := heard.minLog(m.TrustDisk)
		found = found && asked
		if asked && !found {
			m.noteAwaiting(heard.silentAmong(addresses(heard.newest.Membership.Members)))
		}
		if found && s.isolated.Load() && term == 0 {
			term, pause = heard.newTerm(), 0
			if s.enterTerm(ctx, term) != nil {
				return // etcd has stopped
			}
			continue
		}
		if found {
			s.isolated.Store(false)
			fault.Reach("member.min-log-known")
		}
		if !found || lower.compare(*minLog) > 0 {
			lower = *minLog
		}
		if lower != unknownMinLog && own.Log.compare(lower) >= 0 {
			s.minLog.Store(nil)
		} else {
			s.minLog.CompareAndSwap(minLog, &lower)
		}
	}
}

// askForLogs has the others enter a term, and asks where their logs end.
// It does not ask if there is a leader from which this member can simply catch up.
func (m *Member) askForLogs(ctx context.Context, s *server, own status, term uint64) (heard discovery, asked bool) {
	first := m.discover(ctx)
	if first.hasLeader() && !s.isolated.Load() {
		return discovery{}, false
	}
	heard = discovery{self: own, newest: own, witnesses: s.witnesses}
	// Whoever knew of the membership that this member started with may be gone.
	if own.Membership.Index < s.membership.Index {
		heard.newest.Membership = s.membership
	}
	var answering []string
	for _, other := range first.others {
		answering = append(answering, other.Address)
	}
	heard.add(peerhttp.Gather[status](ctx, m.Dial, answering, fmt.Sprintf("%s?cluster=%d&term=%d", logPath, own.Cluster, term), slowRequestTimeout))
	return heard, true
}

// enterTerm makes this member a follower in a term, unless it has reached that already.
// Raft does so for any message of a later term, and this message has no other lasting effect.
func (s *server) enterTerm(ctx context.Context, term uint64) error {
	self := new(uint64(s.etcd.MemberID()))
	return s.etcd.Process(ctx, &raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), From: self, To: self, Term: &term})
}

// statusWithLog returns a running member's status with the present state of its log. That takes a read
// of the whole log, which the plain status avoids.
func (m *Member) statusWithLog() (status, error) {
	state := m.status()
	tail, err := readLog(m.Dir, &state)
	// etcd's applied index ignores a snapshot until the next entry has been applied. This member would
	// seem to be installing it still, and the others could not count its log to elect a leader.
	if s := m.started(); s != nil && state.Membership.Index < tail.snapshot {
		installed := newMembership(tail.snapshot, s.etcd.Cluster().Members(), state.ID, m.Address)
		if tail.isSnapshotOf(installed.Members) {
			state.Membership = installed
		}
	}
	state.applyLog(tail)
	return state, err
}

func (m *Member) serveLog(w http.ResponseWriter, r *http.Request) {
	term, _ := strconv.ParseUint(r.FormValue("term"), 10, 64)
	if r.FormValue("cluster") != fmt.Sprint(m.status().Cluster) {
		term = 0 // the disk is empty, or of another cluster
	}
	state, err := m.statusInTerm(r.Context(), term)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	json.NewEncoder(w).Encode(state)
}

// statusInTerm returns the member's status, with its log, once it has stored a term or a later one.
func (m *Member) statusInTerm(ctx context.Context, term uint64) (status, error) {
	m.disk.Lock()
	s := m.started()
	if s == nil {
		defer m.disk.Unlock()
		return m.storeTerm(term)
	}
	m.disk.Unlock()
	state, err := m.statusWithLog()
	if err == nil && state.Term < term {
		err = s.enterTerm(ctx, term)
	}
	for err == nil && state.Term < term {
		if !sleep(ctx, termPoll) {
			return status{}, ctx.Err()
		}
		state, err = m.statusWithLog()
	}
	return state, err
}

// storeTerm is statusInTerm for a stopped member. A member without a log stores nothing. The caller
// holds m.disk.
func (m *Member) storeTerm(term uint64) (status, error) {
	state := m.status()
	if state.Term >= term || state.Log == (position{}) {
		return state, nil
	}
	if err := appendToLog(m.Dir, nil, func(h *raftpb.HardState) { h.Term, h.Vote = &term, nil }); err != nil {
		return status{}, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.state.Term, state.Term = term, term
	return state, nil
}
