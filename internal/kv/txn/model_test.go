//go:build !race

package txn

import (
	"testing"

	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/tools/modelcheck"
	"ledgerline/internal/tools/tier"
)

// The commit protocol, for one transaction of up to two attempts on two shards, with
// shardapi.DecideOutcome as the rule. Any message may be delayed for ever, the gateway may
// die, and a leader may fail with outcomes that it has not logged. Each field of
// commitModel but withdraws switches one guard off.
type commitModel struct {
	inquiryLogsNothing bool
	retriesWhenUnsure  bool
	forgetsByAge       bool
	noFloor            bool

	// withdraws lets the gateway withdraw prepares, in place of a second attempt.
	// Both together would be five times the states, for nothing new: what follows
	// a withdrawal is what follows any abort.
	withdraws              bool
	withdrawsHeardPrepares bool
	countsOldResult        bool
	finalityIsNotLogged    bool
	peeksAfterWithdrawal   bool
}

const modelShards, modelAttempts = 2, 2
const last = modelShards - 1

// participant is one attempt's life on one shard.
type participant struct {
	onTheWire  bool            // the prepare
	record     shardapi.Status // as logged; Unknown if there is none
	unlogged   shardapi.Status // an outcome that only the leader has
	stored     bool            // its versions
	tooOld     bool            // it is older than the oldest accepted transaction
	forgotten  bool
	revocable  bool // the log does not say that the prepare is irrevocable
	toWithdraw bool // the gateway's request is on the wire
}

// asker is the gateway, or a shard that is recovering an attempt.
type asker struct {
	attempt int
	heard   [modelShards]shardapi.Status
}

type commitWorld struct {
	at          [modelAttempts][modelShards]participant
	announced   [modelAttempts][shardapi.Aborted + 1]bool // outcomes that may arrive at any time
	gateway     asker
	recoverer   asker
	told        shardapi.Status // what the client has been told
	withdrawing bool            // the gateway has asked for a withdrawal
	done        bool            // the gateway has answered or died
}

func (a asker) outcome() shardapi.Status {
	return shardapi.DecideOutcome([]shardapi.PrepareResult{{Status: a.heard[0]}, {Status: a.heard[1]}}).Status
}

func (m commitModel) send(w commitWorld, attempt int) commitWorld {
	w.gateway = asker{attempt: attempt}
	w.at[attempt][0].onTheWire, w.at[attempt][last].onTheWire = true, true
	return w
}

func (m commitModel) explore() modelcheck.Result { return modelcheck.All(m, m.send(commitWorld{}, 0)) }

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
		next = w
		if !w.done && w.gateway.heard[s] == shardapi.Unknown {
			next.gateway.heard[s] = m.inquire(&next.at[w.gateway.attempt][s])
			visit("the gateway asks", next)
			if !w.withdrawing || m.peeksAfterWithdrawal {
				next.at[w.gateway.attempt][s].revocable = w.at[w.gateway.attempt][s].revocable
				visit("the gateway peeks", next)
			}
		}
		next = w
		if m.withdraws && !w.done && w.gateway.outcome() == shardapi.Unknown {
			next.withdrawing = true
			next.at[w.gateway.attempt][s].toWithdraw = true
			if !m.countsOldResult {
				next.gateway.heard[s] = shardapi.Unknown
			}
			visit("the gateway asks to withdraw", next)
		}
	}
	if next := w; w.recoverer.outcome() != shardapi.Unknown {
		next.announced[w.recoverer.attempt][w.recoverer.outcome()] = true
		visit("recovery decides", next)
	}
	if next := w; !w.done {
		outcome := w.gateway.outcome()
		next.announced[w.gateway.attempt][outcome] = outcome != shardapi.Unknown
		if !m.withdraws && w.gateway.attempt+1 < modelAttempts && (outcome == shardapi.Aborted || m.retriesWhenUnsure && outcome == shardapi.Unknown) {
			visit("the gateway tries again", m.send(next, w.gateway.attempt+1))
		}
		next.told, next.done = outcome, true
		visit("the gateway answers or dies", next)
	}
}

func (m commitModel) inquire(p *participant) shardapi.Status {
	p.revocable = p.revocable && m.withdrawsHeardPrepares
	switch {
	case p.record != shardapi.Unknown || p.forgotten:
		return p.record
	case !m.inquiryLogsNothing:
		p.record = shardapi.Aborted
	}
	return shardapi.Aborted
}

func (m commitModel) shardSteps(w commitWorld, attempt, s int, visit func(string, commitWorld)) {
	p := w.at[attempt][s]
	with := func(change func(*participant)) commitWorld {
		next := w
		change(&next.at[attempt][s])
		return next
	}
	answer := func(event string, next commitWorld, result shardapi.Status) {
		next.at[attempt][s].onTheWire = false
		visit(event+", and the answer is lost", next)
		if w.gateway.attempt == attempt && w.gateway.heard[s] == shardapi.Unknown && !w.withdrawing {
			next.gateway.heard[s] = result
			visit(event, next)
		}
	}
	if p.onTheWire {
		answer("a shard refuses without logging", w, shardapi.Aborted)
		if p.record == shardapi.Unknown && (!p.tooOld || m.noFloor) {
			answer("a shard prepares", with(func(p *participant) { p.record, p.revocable = shardapi.Prepared, m.withdraws }), shardapi.Prepared)
		}
	}
	if p.toWithdraw && p.revocable && p.record == shardapi.Prepared && p.unlogged == shardapi.Unknown {
		visit("a prepare is withdrawn", with(func(p *participant) { p.record, p.revocable, p.toWithdraw = shardapi.Aborted, false, false }))
	}
	if p.record == shardapi.Prepared && p.unlogged == shardapi.Unknown {
		next := w
		next.recoverer = asker{attempt: attempt}
		visit("a shard starts recovery", next)
		for _, outcome := range []shardapi.Status{shardapi.Committed, shardapi.Aborted} {
			if w.announced[attempt][outcome] {
				visit("an outcome arrives", with(func(p *participant) {
					p.unlogged, p.stored = outcome, p.stored || outcome == shardapi.Committed
				}))
			}
		}
	}
	if p.unlogged != shardapi.Unknown {
		visit("an outcome is logged", with(func(p *participant) { p.record, p.unlogged = p.unlogged, shardapi.Unknown }))
		visit("a leader falls", with(func(p *participant) { p.unlogged = shardapi.Unknown }))
	}
	if m.finalityIsNotLogged && p.record == shardapi.Prepared && p.unlogged == shardapi.Unknown {
		visit("a new leader takes over a prepare", with(func(p *participant) { p.revocable = true }))
	}
	visit("the attempt becomes too old", with(func(p *participant) { p.tooOld = true }))
	resolved := func(p participant) bool { return p.tooOld && p.record != shardapi.Prepared }
	if resolved(p) && (resolved(w.at[attempt][1-s]) || m.forgetsByAge) {
		// Forgetting by age leaves no mark to tell "forgotten" from "never seen".
		visit("a record is forgotten", with(func(p *participant) { p.record, p.forgotten = shardapi.Unknown, !m.forgetsByAge }))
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
			if p.stored && !other.stored && (other.record != shardapi.Prepared || other.unlogged == shardapi.Aborted) {
				return byHalves
			}
			if w.told == shardapi.Committed && attempt == w.gateway.attempt && !p.stored && (p.record != shardapi.Prepared || p.unlogged == shardapi.Aborted) {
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
	case committed > 0 && w.told == shardapi.Aborted:
		return misled
	}
	return ""
}

func TestEveryInterleavingOfACommitIsAtomic(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	commitModel{}.explore().ExpectSafe(t,
		"recovery decides", "the gateway tries again", "a leader falls", "a record is forgotten")
	commitModel{withdraws: true}.explore().ExpectSafe(t,
		"recovery decides", "a prepare is withdrawn", "the gateway peeks", "a leader falls", "a record is forgotten")
}

func TestEachGuardOfTheCommitIsNeeded(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for name, c := range map[string]struct {
		model  commitModel
		breaks string
	}{
		"an inquiry refuses for good":          {commitModel{inquiryLogsNothing: true}, misled},
		"no new attempt while unsure":          {commitModel{retriesWhenUnsure: true}, misled},
		"nothing is forgotten by age":          {commitModel{forgetsByAge: true}, byHalves},
		"no attempt is accepted when stale":    {commitModel{noFloor: true}, misled},
		"a prepare that was heard stands":      {commitModel{withdraws: true, withdrawsHeardPrepares: true}, misled},
		"a prepare that may go is not counted": {commitModel{withdraws: true, countsOldResult: true}, misled},
		"a final prepare is logged as such":    {commitModel{withdraws: true, finalityIsNotLogged: true}, misled},
		"no peek after a withdrawal":           {commitModel{withdraws: true, peeksAfterWithdrawal: true}, misled},
	} {
		t.Run(name, func(t *testing.T) { c.model.explore().ExpectBroken(t, c.breaks) })
	}
}
