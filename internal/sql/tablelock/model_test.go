//go:build !race

package tablelock

import (
	"testing"

	"ledgerline/internal/tools/modelcheck"
)

// The model has one session that wants a lock which blocks writes, and one writer on another node. Either may try
// again and again. That node's lease may expire and come back at any moment, and any message may be late.

// A guard is one of the protocol's rules, which the model can leave out.
type guard string

const (
	asksAfterFirm    guard = "the nodes are asked once the record is firm"
	answersCaughtUp  guard = "a node answers only when its mirror has the record"
	revokesExpired   guard = "only an expired tenure is revoked"
	mirrorsTenure    guard = "a node grants nothing until its mirror is as new as its tenure"
	commitChecks     guard = "a commit checks its locks' tenure"
	unknownLingers   guard = "an unknown commit keeps its lock"
	writesUnderALock       = "a write lands while another has the lock"
)

type lockerStep uint8

const (
	idle lockerStep = iota
	firm
	consented
	holding
)

type state struct {
	locker       lockerStep
	mirrorIsFirm bool // the writer's node has the record

	leased, revoked bool // of the writer's node
	mirrorIsOld     bool // it is from before the node's tenure

	entry, entryIsLost bool // the writer's lock
	inFlight           bool // its commit, which a shard accepts until the lease that it was sent under expires
	unknown            bool // the writer has given that commit up
	broken             bool
}

type model struct{ without guard }

func (m model) Broken(s state) string {
	if s.broken {
		return writesUnderALock
	}
	return ""
}

func (m model) Next(s state, visit func(string, state)) {
	step := func(event string, possible bool, change func(*state)) {
		if next := s; possible {
			change(&next)
			visit(event, next)
		}
	}
	step("the record becomes firm", s.locker == idle, func(s *state) { s.locker = firm })
	step("the node consents", !s.entry && (s.locker == firm && (s.mirrorIsFirm || m.without == answersCaughtUp) || s.locker == idle && m.without == asksAfterFirm),
		func(s *state) { s.locker = consented })
	step("the tenure is revoked", s.locker == firm && (!s.leased || m.without == revokesExpired), func(s *state) { s.locker, s.revoked = consented, true })
	step("the lock is granted", s.locker == consented, func(s *state) { s.locker = holding })
	// The next firm record has a later revision, which no mirror has reached.
	step("the record goes, or becomes soft", s.locker != idle, func(s *state) { s.locker, s.mirrorIsFirm = idle, false })
	step("the mirror catches up", true, func(s *state) { s.mirrorIsFirm, s.mirrorIsOld = s.locker != idle, false })

	step("the lease expires", s.leased, func(s *state) { s.leased, s.inFlight = false, false })
	step("the lease is renewed", !s.leased, func(s *state) {
		s.leased, s.mirrorIsOld, s.entryIsLost, s.revoked = true, s.mirrorIsOld || s.revoked, s.entryIsLost || s.entry && s.revoked, false
	})

	step("the writer takes its lock", !s.entry && !s.inFlight && !s.mirrorIsFirm && (!s.mirrorIsOld || m.without == mirrorsTenure), func(s *state) { s.entry, s.unknown = true, false })
	step("the commit is sent", s.entry && s.leased && !s.unknown && (!s.entryIsLost || m.without == commitChecks), func(s *state) { s.inFlight = true })
	step("the commit is given up", s.inFlight, func(s *state) { s.unknown = true })
	step("the commit lands", s.inFlight, func(s *state) { s.inFlight, s.broken = false, s.locker == holding })
	step("the writer releases its lock", s.entry && (!s.inFlight || s.unknown && m.without == unknownLingers), func(s *state) { s.entry, s.entryIsLost = false, false })
}

func TestNoInterleavingWritesUnderAnothersLock(t *testing.T) {
	first := state{leased: true}
	modelcheck.All(model{}, first).ExpectSafe(t, "the lock is granted", "the tenure is revoked", "the commit lands", "the commit is given up")
	for _, g := range []guard{asksAfterFirm, answersCaughtUp, revokesExpired, mirrorsTenure, commitChecks, unknownLingers} {
		t.Run("unless "+string(g), func(t *testing.T) { modelcheck.All(model{g}, first).ExpectBroken(t, writesUnderALock) })
	}
}
