//go:build !race

package txn

import (
	"testing"

	"ledgerline/internal/explore"
	"ledgerline/internal/shard"
)

// The commit protocol, for one transaction of up to two attempts on two
// shards, with shard.Tally as the rule. Any message may be delayed for ever,
// the gateway may die, and a leader may fall with outcomes that it has not
// logged. Each field of commitModel but withdraws and casts switches one
// guard off.
type commitModel struct {
	inquiryLogsNothing bool
	retriesWhenUnsure  bool
	forgetsByAge       bool
	noFloor            bool

	// withdraws lets the gateway take votes back, in place of a second attempt.
	// Both together would be five times the states, for nothing new: what follows
	// a withdrawal is what follows any abort.
	withdraws           bool
	withdrawsHeardVotes bool
	countsOldVote       bool

	// casts has the last shard asked only once the other has prepared, and commit at once.
	casts           bool
	castsWhenUnsure bool
}

const modelShards, modelAttempts = 2, 2
const last = modelShards - 1

// participant is one attempt's life on one shard.
type participant struct {
	onTheWire  bool         // the prepare
	record     shard.Status // as logged; Unknown if there is none
	unlogged   shard.Status // an outcome that only the leader has
	stored     bool         // its versions
	tooOld     bool         // the floor has passed it
	forgotten  bool
	revocable  bool // the leader that logged the prepare has told no inquirer
	toWithdraw bool // the gateway's request is on the wire
}

// asker is the gateway, or a shard that is recovering an attempt.
type asker struct {
	attempt int
	heard   [modelShards]shard.Status
}

type commitWorld struct {
	at        [modelAttempts][modelShards]participant
	announced [modelAttempts][shard.Aborted + 1]bool // outcomes that may arrive at any time
	gateway   asker
	recoverer asker
	told      shard.Status // what the client has been told
	asked     bool         // the last shard for its vote, or it never will be
	done      bool         // the gateway has answered or died
}

func (a asker) tally() shard.Status {
	return shard.Tally([]shard.Vote{{Status: a.heard[0]}, {Status: a.heard[1]}}).Status
}

func (m commitModel) send(w commitWorld, attempt int) commitWorld {
	w.gateway, w.asked = asker{attempt: attempt}, !m.casts
	w.at[attempt][0].onTheWire, w.at[attempt][last].onTheWire = true, w.asked
	return w
}

func (m commitModel) explore() explore.Result { return explore.All(m, m.send(commitWorld{}, 0)) }

// castingSteps are those of a gateway that has not asked for the last vote yet.
func (m commitModel) castingSteps(w commitWorld, visit func(string, commitWorld)) {
	if next := w; w.gateway.heard[0] == shard.Prepared || m.castsWhenUnsure && w.gateway.heard[0] == shard.Unknown {
		next.at[w.gateway.attempt][last].onTheWire, next.asked = true, true
		visit("the gateway asks for the casting vote", next)
	}
	w.gateway.heard[last], w.asked = shard.Aborted, true
	visit("the gateway does without the casting vote", w)
}

func (m commitModel) Next(w commitWorld, visit func(string, commitWorld)) {
	for attempt := 0; attempt <= w.gateway.attempt; attempt++ {
		for s := range modelShards {
			m.shardSteps(w, attempt, s, visit)
		}
	}
	for s := range modelShards {
		next := w
		next.recoverer.heard[s] = m.inquire(&next.at[w.recoverer.attempt][s])
		visit("recovery asks", next)
		if next = w; !w.done && w.gateway.heard[s] == shard.Unknown {
			next.gateway.heard[s] = m.inquire(&next.at[w.gateway.attempt][s])
			visit("the gateway asks", next)
		}
		if next = w; m.withdraws && !w.done && w.gateway.heard[s] == shard.Prepared && w.gateway.tally() == shard.Unknown {
			if next.at[w.gateway.attempt][s].toWithdraw = true; !m.countsOldVote {
				next.gateway.heard[s] = shard.Unknown
			}
			visit("the gateway asks to withdraw", next)
		}
	}
	if !w.done && !w.asked {
		m.castingSteps(w, visit)
	}
	if next := w; w.recoverer.tally() != shard.Unknown {
		next.announced[w.recoverer.attempt][w.recoverer.tally()] = true
		visit("recovery decides", next)
	}
	if next := w; !w.done {
		outcome := w.gateway.tally()
		next.announced[w.gateway.attempt][outcome] = outcome != shard.Unknown
		if !m.withdraws && w.gateway.attempt+1 < modelAttempts && (outcome == shard.Aborted || m.retriesWhenUnsure && outcome == shard.Unknown) {
			visit("the gateway tries again", m.send(next, w.gateway.attempt+1))
		}
		next.told, next.done = outcome, true
		visit("the gateway answers or dies", next)
	}
}

func (m commitModel) inquire(p *participant) shard.Status {
	p.revocable = p.revocable && m.withdrawsHeardVotes
	switch {
	case p.record != shard.Unknown || p.forgotten:
		return p.record
	case !m.inquiryLogsNothing:
		p.record = shard.Aborted
	}
	return shard.Aborted
}

func (m commitModel) shardSteps(w commitWorld, attempt, s int, visit func(string, commitWorld)) {
	p := w.at[attempt][s]
	with := func(change func(*participant)) commitWorld {
		next := w
		change(&next.at[attempt][s])
		return next
	}
	answer := func(event string, next commitWorld, vote shard.Status) {
		next.at[attempt][s].onTheWire = false
		visit(event+", and the answer is lost", next)
		if w.gateway.attempt == attempt && w.gateway.heard[s] == shard.Unknown {
			next.gateway.heard[s] = vote
			visit(event, next)
		}
	}
	if p.onTheWire {
		answer("a shard refuses without logging", w, shard.Aborted)
		if p.record == shard.Unknown && (!p.tooOld || m.noFloor) {
			if m.casts && s == last {
				answer("a shard casts its vote", with(func(p *participant) { p.record, p.stored = shard.Committed, true }), shard.Committed)
			} else {
				answer("a shard prepares", with(func(p *participant) { p.record, p.revocable = shard.Prepared, m.withdraws }), shard.Prepared)
			}
		}
	}
	if p.toWithdraw && p.revocable {
		visit("a vote is withdrawn", with(func(p *participant) { p.record, p.revocable, p.toWithdraw = shard.Aborted, false, false }))
	}
	if p.record == shard.Prepared && p.unlogged == shard.Unknown {
		next := w
		next.recoverer = asker{attempt: attempt}
		visit("a shard starts recovery", next)
		for _, outcome := range []shard.Status{shard.Committed, shard.Aborted} {
			if w.announced[attempt][outcome] {
				visit("an outcome arrives", with(func(p *participant) {
					p.unlogged, p.stored = outcome, p.stored || outcome == shard.Committed
					p.revocable, p.toWithdraw = false, false
				}))
			}
		}
	}
	if p.unlogged != shard.Unknown {
		visit("an outcome is logged", with(func(p *participant) { p.record, p.unlogged = p.unlogged, shard.Unknown }))
		visit("a leader falls", with(func(p *participant) { p.unlogged = shard.Unknown }))
	}
	visit("the floor rises", with(func(p *participant) { p.tooOld = true }))
	resolved := func(p participant) bool { return p.tooOld && p.record != shard.Prepared }
	if resolved(p) && (resolved(w.at[attempt][1-s]) || m.forgetsByAge) {
		// Forgetting by age leaves no mark to tell "forgotten" from "never seen".
		visit("a record is forgotten", with(func(p *participant) { p.record, p.forgotten = shard.Unknown, !m.forgetsByAge }))
	}
}

const (
	byHalves = "a transaction is committed by halves"
	twice    = "a transaction is committed twice"
	misled   = "the client was misled"
)

func (commitModel) Broken(w commitWorld) string {
	committed := 0
	for attempt, at := range w.at {
		for s, p := range at {
			other := at[1-s]
			if p.stored && !other.stored && (other.record != shard.Prepared || other.unlogged == shard.Aborted) {
				return byHalves
			}
			if w.told == shard.Committed && attempt == w.gateway.attempt && !p.stored && (p.record != shard.Prepared || p.unlogged == shard.Aborted) {
				return misled
			}
		}
		if at[0].stored || at[1].stored {
			committed++
		}
	}
	switch {
	case committed > 1:
		return twice
	case committed > 0 && w.told == shard.Aborted:
		return misled
	}
	return ""
}

func TestEveryInterleavingOfACommitIsAtomic(t *testing.T) {
	t.Parallel()
	commitModel{}.explore().ExpectSafe(t,
		"recovery decides", "the gateway tries again", "a leader falls", "a record is forgotten")
	commitModel{withdraws: true}.explore().ExpectSafe(t,
		"recovery decides", "a vote is withdrawn", "a leader falls", "a record is forgotten")
	commitModel{casts: true}.explore().ExpectSafe(t,
		"recovery decides", "a shard casts its vote", "the gateway tries again", "a leader falls", "a record is forgotten")
}

func TestEachGuardOfTheCommitIsNeeded(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		model  commitModel
		breaks string
	}{
		"an inquiry refuses for good":       {commitModel{inquiryLogsNothing: true}, misled},
		"no new attempt while unsure":       {commitModel{retriesWhenUnsure: true}, misled},
		"nothing is forgotten by age":       {commitModel{forgetsByAge: true}, byHalves},
		"no attempt is accepted when stale": {commitModel{noFloor: true}, misled},
		"a vote that was heard stands":      {commitModel{withdraws: true, withdrawsHeardVotes: true}, misled},
		"a vote that may go is not counted": {commitModel{withdraws: true, countsOldVote: true}, misled},
		"the casting vote comes last":       {commitModel{casts: true, castsWhenUnsure: true}, byHalves},
		"no vote is withdrawn after it":     {commitModel{casts: true, withdraws: true}, byHalves},
	} {
		t.Run(name, func(t *testing.T) { c.model.explore().ExpectBroken(t, c.breaks) })
	}
}
