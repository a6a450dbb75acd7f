//go:build !race

package txn

import (
	"testing"

	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/tools/modelcheck"
	"ledgerline/internal/tools/tier"
)

// Early lock release, for three attempts that update one row in turn. The model has the row's
// shard in detail: what its leader knows, what it has proposed, and what its log holds. The leader
// may fail at any moment, and its successor keeps any prefix of the proposals. An attempt's other
// shard may refuse it, or prepare it at an early or a late timestamp. Outcomes may be delayed for
// ever. commitModel covers how gateways and recovery agree on one attempt's outcome, so here
// anybody who has both prepare results decides it. An attempt that follows an abort stands for a
// retry too. Locks are left out, since safety must not need them.
//
// The fields from reportsEarly on each switch one guard off.
type dependencyModel struct {
	single   [chainLength]bool // the attempt has no other shard
	leaseEnd int8              // of the attempts after the first

	reportsEarly          bool
	noCascade             bool
	noRaise               bool
	raiseIsNotLogged      bool
	cascadeIsNotLogged    bool
	withdrawsAlone        bool
	ignoresLease          bool
	reportsStoredRecord   bool
	successorTimesOut     bool
	withdrawsAfterTelling bool
}

const (
	chainLength  = 3
	maxProposals = 2 // in flight
	lateTime     = 10
	noLeaseEnd   = 100
)

// A record is what the row's shard knows of an attempt.
type record struct {
	status shardapi.Status
	time   int8
	after  int8 // one more than the attempt that it depends on, or 0
}

type records [chainLength]record

type dependencyWorld struct {
	logged    records
	proposals [maxProposals]records // each is what the log will hold once that entry commits
	proposed  int8
	next      records // what the leader's next entry will make the log hold
	known     records // by the leader
	withdrawn [chainLength]bool
	inherited [chainLength]bool // from an earlier leader

	arrived     int8
	base        [chainLength]int8 // the set of attempts whose updates are in the row that it replaces
	other       records           // the other shard's prepare result
	heard       records           // the row's shard's prepare result, as somebody has it
	withdrawing [chainLength]bool // the gateway has asked for that, so nobody counts on heard
	told        [chainLength]bool // the gateway has told the row's shard that the other has prepared
	outcome     records
	disagreed   bool
}

func (w *dependencyWorld) conclude(i int, outcome record) {
	outcome.after = 0
	if outcome.status == shardapi.Aborted {
		outcome.time = 0
	}
	w.disagreed = w.disagreed || w.outcome[i] != record{} && w.outcome[i] != outcome
	w.outcome[i] = outcome
}

func (w *dependencyWorld) propose() { w.proposals[w.proposed], w.proposed = w.next, w.proposed+1 }

// waits reports whether the leader takes an attempt to have an undecided dependency.
func (w *dependencyWorld) waits(i int) bool {
	return w.known[i].after > 0 && w.known[w.known[i].after-1].status == shardapi.Prepared
}

func (w *dependencyWorld) dependsOn(j, i int) bool {
	return w.known[j].status == shardapi.Prepared && int(w.known[j].after) == i+1 && !w.withdrawn[j]
}

// learn is leader.commit and leader.abort.
func (m dependencyModel) learn(w *dependencyWorld, i int, outcome record) {
	w.known[i], w.next[i] = outcome, outcome
	for j := range chainLength {
		switch {
		case !w.dependsOn(j, i):
		case outcome.status == shardapi.Aborted && m.noCascade:
		case outcome.status == shardapi.Aborted || outcome.time >= m.leaseEnd && !m.ignoresLease:
			before := w.next
			m.learn(w, j, record{status: shardapi.Aborted})
			if m.cascadeIsNotLogged {
				w.next = before
			}
		case outcome.time >= w.known[j].time && !m.noRaise:
			w.known[j].time = outcome.time + 1
			if !m.raiseIsNotLogged {
				w.next[j] = w.known[j]
			}
		}
	}
}

// withdraw is leader.proposeWithdrawal, but for the proposal.
func (m dependencyModel) withdraw(w *dependencyWorld, i int) {
	w.withdrawn[i], w.next[i] = true, record{status: shardapi.Aborted}
	for j := range chainLength {
		if w.dependsOn(j, i) && !m.withdrawsAlone {
			m.withdraw(w, j)
		}
	}
}

// arrive has the next attempt checked against the row's latest version, and proposed.
func (m dependencyModel) arrive(w dependencyWorld, visit func(string, dependencyWorld)) {
	i, r := int(w.arrived), record{status: shardapi.Prepared, time: 1}
	for j, earlier := range w.known[:i] {
		if earlier.status == shardapi.Prepared && (w.withdrawn[j] || w.inherited[j]) {
			return // it waits for that one to end
		}
		if earlier.status == shardapi.Prepared || earlier.status == shardapi.Committed {
			w.base[i], r.time, r.after = w.base[j]|1<<j, max(r.time, earlier.time+1), 0
		}
		if earlier.status == shardapi.Prepared {
			r.after = int8(j + 1)
		}
	}
	w.arrived++
	if i > 0 && r.time > m.leaseEnd {
		w.conclude(i, record{status: shardapi.Aborted})
		visit("an attempt is refused", w)
		return
	}
	if m.single[i] && r.after == 0 {
		r.status = shardapi.Committed
	}
	w.known[i], w.next[i] = r, r
	w.propose()
	if r.after > 0 {
		visit("an attempt is proposed on top of an undecided one", w)
	} else {
		visit("an attempt is proposed", w)
	}
}

func (m dependencyModel) logSteps(w dependencyWorld, visit func(string, dependencyWorld)) {
	last := w.logged
	if next := w; w.proposed > 0 {
		last = w.proposals[w.proposed-1]
		next.logged, next.proposals, next.proposed = w.proposals[0], [maxProposals]records{w.proposals[1]}, w.proposed-1
		for i, r := range next.logged {
			if w.withdrawn[i] && r.status == shardapi.Aborted {
				next.known[i], next.withdrawn[i] = r, false
			}
		}
		visit("an entry commits", next)
	}
	if next := w; w.proposed < maxProposals && w.next != last {
		next.propose()
		visit("outcomes are proposed", next)
	}
	w.known, w.next, w.proposals, w.proposed, w.withdrawn = w.logged, w.logged, [maxProposals]records{}, 0, [chainLength]bool{}
	for i, r := range w.logged {
		w.inherited[i] = r.status == shardapi.Prepared
	}
	visit("the leader fails", w)
}

// reportSteps are the ways in which the leader answers a prepare, or a query about it.
func (m dependencyModel) reportSteps(w dependencyWorld, i int, visit func(string, dependencyWorld)) {
	known, logged := w.known[i], w.logged[i]
	switch {
	case known.status == shardapi.Aborted && logged.status == shardapi.Prepared && m.reportsStoredRecord && !m.single[i]:
		w.heard[i] = logged
		visit("a stored prepare is reported", w)
	case known.status == shardapi.Aborted || known.status == shardapi.Unknown:
		w.conclude(i, record{status: shardapi.Aborted})
		visit("an abort is reported", w)
	case logged.status == shardapi.Unknown:
	case known.status == shardapi.Committed:
		w.conclude(i, known)
		visit("a commit is reported", w)
	case w.withdrawn[i] || w.waits(i) && !m.reportsEarly:
	case m.single[i]:
		m.learn(&w, i, record{status: shardapi.Committed, time: known.time})
		visit("a dependent commits by itself", w)
	default:
		w.heard[i], w.withdrawing[i] = known, false // after a withdrawal has failed, the prepare is irrevocable
		visit("a prepare is reported", w)
	}
}

func (m dependencyModel) attemptSteps(w dependencyWorld, i int, visit func(string, dependencyWorld)) {
	m.reportSteps(w, i, visit)
	prepared, mayPropose := w.known[i].status == shardapi.Prepared && !w.withdrawn[i], w.proposed < maxProposals
	if next := w; prepared && mayPropose && w.waits(i) && (!w.inherited[i] || m.successorTimesOut) {
		m.withdraw(&next, i)
		next.propose()
		visit("a dependent times out", next)
	}
	if m.single[i] {
		return
	}
	mayWithdraw := !w.told[i] && w.outcome[i].status == shardapi.Unknown || w.told[i] && m.withdrawsAfterTelling
	if next := w; prepared && mayPropose && mayWithdraw {
		m.withdraw(&next, i)
		next.propose()
		next.withdrawing[i] = true
		visit("a gateway withdraws", next)
	}
	if w.other[i].status == shardapi.Unknown {
		for _, result := range []record{{status: shardapi.Prepared}, {status: shardapi.Prepared, time: lateTime}, {status: shardapi.Aborted}} {
			next := w
			next.other[i] = result
			if result.status == shardapi.Aborted {
				next.conclude(i, result)
			}
			visit("another shard answers", next)
		}
	}
	if next := w; w.heard[i].status == shardapi.Prepared && w.other[i].status == shardapi.Prepared && !w.withdrawing[i] {
		next.conclude(i, record{status: shardapi.Committed, time: max(w.heard[i].time, w.other[i].time)})
		visit("a commit is decided", next)
	}
	if next := w; i > 0 && w.other[i].status == shardapi.Prepared && !w.withdrawing[i] && w.outcome[i].status == shardapi.Unknown {
		next.told[i] = true
		visit("a gateway tells of the other prepare", next)
	}
	if next := w; w.told[i] && prepared && w.logged[i].status == shardapi.Prepared && !w.waits(i) {
		outcome := record{status: shardapi.Committed, time: max(w.known[i].time, w.other[i].time)}
		m.learn(&next, i, outcome)
		next.conclude(i, outcome) // readers may see it at once
		visit("a shard that was told commits", next)
	}
	// The leader keeps the news of a commit until it has the dependencies' outcomes.
	if outcome := w.outcome[i]; prepared && (outcome.status == shardapi.Aborted || outcome.status == shardapi.Committed && !w.waits(i)) {
		m.learn(&w, i, outcome)
		visit("an outcome arrives", w)
	}
}

func (m dependencyModel) Next(w dependencyWorld, visit func(string, dependencyWorld)) {
	if w.arrived < chainLength && w.proposed < maxProposals {
		m.arrive(w, visit)
	}
	m.logSteps(w, visit)
	for i := range int(w.arrived) {
		m.attemptSteps(w, i, visit)
	}
}

const (
	twoOutcomes = "an attempt has two outcomes"
	dirtyWrite  = "an attempt has committed on top of one that has not"
	lostUpdate  = "a committed update is lost"
	outOfOrder  = "a row's versions are out of order"
	pastLease   = "an attempt has committed after its schema lease"
)

func (m dependencyModel) Broken(w dependencyWorld) string {
	for i, r := range w.logged {
		if r.status == shardapi.Committed || r.status == shardapi.Aborted {
			w.conclude(i, r)
		}
	}
	if w.disagreed {
		return twoOutcomes
	}
	for i, outcome := range w.outcome {
		if outcome.status != shardapi.Committed {
			continue
		}
		if i > 0 && outcome.time > m.leaseEnd {
			return pastLease
		}
		for j, earlier := range w.outcome[:i] {
			builtOn := w.base[i]&(1<<j) != 0
			switch {
			case builtOn && earlier.status == shardapi.Aborted:
				return dirtyWrite
			case earlier.status != shardapi.Committed:
			case !builtOn:
				return lostUpdate
			case earlier.time >= outcome.time:
				return outOfOrder
			}
		}
	}
	return ""
}

func (m dependencyModel) explore() modelcheck.Result {
	if m.leaseEnd == 0 {
		m.leaseEnd = noLeaseEnd
	}
	return modelcheck.All(m, dependencyWorld{})
}

func TestEveryInterleavingOfDependentCommitsKeepsTheRowsOrder(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, single := range [][chainLength]bool{{}, {1: true}, {2: true}, {1: true, 2: true}} {
		for _, leaseEnd := range []int8{lateTime, noLeaseEnd} {
			dependencyModel{single: single, leaseEnd: leaseEnd}.explore().ExpectSafe(t,
				"an attempt is proposed on top of an undecided one", "the leader fails", "a dependent times out", "a gateway withdraws", "a commit is reported")
		}
	}
}

func TestEachGuardOfDependentCommitsIsNeeded(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for name, c := range map[string]struct {
		model  dependencyModel
		breaks string
	}{
		"no prepare result before the dependencies' outcomes": {dependencyModel{reportsEarly: true}, dirtyWrite},
		"an abort cascades":                       {dependencyModel{noCascade: true}, dirtyWrite},
		"a dependent's timestamp is raised":       {dependencyModel{noRaise: true}, outOfOrder},
		"the raise is logged with the commit":     {dependencyModel{raiseIsNotLogged: true}, outOfOrder},
		"the cascade is logged with the abort":    {dependencyModel{cascadeIsNotLogged: true}, dirtyWrite},
		"a withdrawal takes the dependents along": {dependencyModel{withdrawsAlone: true}, dirtyWrite},
		"no raise beyond the schema lease":        {dependencyModel{ignoresLease: true, leaseEnd: lateTime}, pastLease},
		"a stored prepare may have aborted":       {dependencyModel{reportsStoredRecord: true}, dirtyWrite},
		"no withdrawal once the shard is told":    {dependencyModel{withdrawsAfterTelling: true}, twoOutcomes},
		"only the first leader times out":         {dependencyModel{successorTimesOut: true}, twoOutcomes},
	} {
		t.Run(name, func(t *testing.T) { c.model.explore().ExpectBroken(t, c.breaks) })
	}
}
