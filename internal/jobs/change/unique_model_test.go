//go:build !race

package change

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/gate"
	"ledgerline/internal/tools/modelcheck"
	"ledgerline/internal/tools/tier"
)

// This model catches up with, validates and publishes a unique index while two rows take and give
// up one value, as often as they like. A third writer inserts a row that the index
// cannot hold. A write may be derived under the previous schema version, may be
// delayed for any time, and may abort after it has prepared. The owner may crash
// at any point, a deposed owner may still try to close the gate, and the job may
// be cancelled. The job's steps are the shipped ones. Shards and gateways are models.

const (
	refusedInVain   = "an index that was rolled back refused a write"
	failedInVain    = "the build failed though no committed row was at fault"
	publishedDouble = "a published index holds a duplicate"
	publishedShort  = "a published index lacks a row's entry"
	tooManyRounds   = "the job went on after its last round"

	unindexable = 2 // the writer whose row has no entry
)

// Each field of a uniqueModel removes one guard.
type uniqueModel struct {
	withoutObjections, objectionsApart, withoutOtherRowCheck   bool
	objectsWhenClosed, closesOverRescan, closesOverFailure     bool
	closesOverPrepared, withoutFence, withoutDrain             bool
	noWaitIgnoresPrepared, lastRoundIgnoresPrepared            bool
	withoutLastRound, cancelsWhileClosing, scansBeforeComplete bool
	passIgnoresErrors, passWithoutFence                        bool
	withoutSeal, doubtsWithoutDrain, closesOverDoubts          bool
}

// A view is the index as one schema version has it.
type view struct {
	version int8
	state   catalog.State
	round   uint8
}

type modelObjection uint8

const (
	noObjection modelObjection = iota
	requestsRescan
	failsBuild
	leavesDoubt
)

// A modelWriter deletes its row if it is there, and inserts it if not.
type modelWriter struct {
	view                   // version 0 while it is idle
	objection              modelObjection
	sawClosed, sawSealed   bool
	prepared, beingAwaited bool
}

type ownerPhase uint8

const (
	starting ownerPhase = iota
	unpinned
	fenced
	scannedClean
	sealedGate
)

type uniqueWorld struct {
	// etcd
	current, previous          view
	closing, failed, cancelled bool
	sideLog                    bool

	// The shards.
	live            [3]bool
	complete        bool // until then a check sees no stored entry
	fence           int8
	closed, failure bool
	sealed, doubted bool
	unreported      bool  // the unindexable row has committed without an objection
	rescans         uint8 // a bit for each round

	writers  [3]modelWriter
	owner    ownerPhase
	mayClose uint8 // a bit for each round in which some owner has begun to close the gate

	refused, atFault bool // a write has been refused; committed rows have been at fault
}

func (w *uniqueWorld) job() job {
	j := newJob(createIndex, "")
	j.Version, j.Snapshot, j.State, j.Round, j.Closing = 1, 1, w.current.state, w.current.round, w.closing
	j.InFinalState = j.State == catalog.Readable
	if w.sideLog {
		j.SideLog, j.CaughtUp = true, 1
	}
	if w.failed || w.cancelled {
		j.Error = pgerr.New(pgerr.QueryCanceled, "rolled back")
	}
	return j
}

// publish makes the version in which the index is as the job now has it.
func (w *uniqueWorld) publish(j job) {
	w.previous, w.current = w.current, view{w.current.version + 1, j.State, j.Round}
	w.closing, w.owner = j.Closing, starting
}

func (uniqueModel) Broken(w uniqueWorld) string {
	switch {
	case w.refused && (w.failed || w.cancelled):
		return refusedInVain
	case w.failed && !w.atFault:
		return failedInVain
	case w.current.state == catalog.Readable && w.live[0] && w.live[1]:
		return publishedDouble
	case w.current.state == catalog.Readable && w.live[unindexable]:
		return publishedShort
	case w.current.round > gate.LastRound:
		return tooManyRounds
	}
	return ""
}

func (m uniqueModel) Next(w uniqueWorld, visit func(string, uniqueWorld)) {
	for i := range w.writers {
		m.writer(w, i, visit)
	}
	for round := range uint8(gate.LastRound + 1) {
		if s := w; w.mayClose&(1<<round) != 0 && m.canClose(w, round) {
			s.closed = true
			visit("an owner closes the gate", s)
		}
	}
	j := w.job()
	if j.Error != nil || j.InFinalState {
		return
	}
	m.job(w, j, visit)
	if s := w; w.failure {
		s.failed = true
		visit("the owner reads a failure at the gate", s)
	}
	if s := w; j.rules().cancellable() || m.cancelsWhileClosing {
		s.cancelled = true
		visit("the job is cancelled", s)
	}
	w.owner = starting
	visit("the owner crashes", w)
}

func (m uniqueModel) canClose(w uniqueWorld, round uint8) bool {
	for _, writer := range w.writers {
		if writer.prepared && writer.objection != noObjection && !m.closesOverPrepared {
			return false
		}
	}
	return (!w.failure || m.closesOverFailure) && (w.rescans&(1<<round) == 0 || m.closesOverRescan)
}

func (m uniqueModel) job(w uniqueWorld, j job, visit func(string, uniqueWorld)) {
	switch j.next() {
	case stepCatchUp:
		m.replay(w, visit)
		fallthrough
	case stepBackfill, stepTransition:
		advanceState(&j)
		w.publish(j)
		visit("the index is "+j.State.String(), w)
	case stepFinalCatchUp:
		m.finalCatchUp(w, j, visit)
	case stepValidate:
		m.validate(w, visit)
	case stepPublish:
		if w.closed {
			advanceState(&j)
			w.publish(j)
			visit("the index is published", w)
		} else if w.rescans&(1<<j.Round) != 0 {
			j.asBuild().beginNextRound()
			w.publish(j)
			visit("the next round begins", w)
		} else if j.Round == gate.LastRound {
			m.settleDoubts(w, visit)
		}
	}
}

func (m uniqueModel) settleDoubts(w uniqueWorld, visit func(string, uniqueWorld)) {
	switch {
	case w.owner == starting:
		for i, writer := range w.writers[:unindexable] {
			if writer.prepared && writer.objection == leavesDoubt {
				return
			}
			w.writers[i].beingAwaited = writer.prepared && w.doubted && !m.doubtsWithoutDrain
		}
		w.owner, w.sealed = sealedGate, !m.withoutSeal
		visit("the owner seals the gate", w)
	case w.writers[0].beingAwaited || w.writers[1].beingAwaited:
	case w.doubted && w.live[0] && w.live[1] && !m.closesOverDoubts:
		w.failure = true
		visit("a doubt is confirmed", w)
	default:
		w.mayClose |= 1 << gate.LastRound
		visit("the doubts are settled", w)
	}
}

// replay reports whether a pass over the side logs succeeds.
func (m uniqueModel) replay(w uniqueWorld, visit func(string, uniqueWorld)) bool {
	w.failed = w.unreported && !m.passIgnoresErrors
	if w.failed {
		visit("a pass finds the unindexable row", w)
	}
	return !w.failed
}

func (m uniqueModel) finalCatchUp(w uniqueWorld, j job, visit func(string, uniqueWorld)) {
	if w.owner == starting && !m.passWithoutFence {
		m.fence(w, visit)
	} else if !w.writers[unindexable].beingAwaited && m.replay(w, visit) {
		advanceState(&j)
		w.publish(j)
		visit("the index is backfilled", w)
	}
}

func (m uniqueModel) fence(w uniqueWorld, visit func(string, uniqueWorld)) {
	for i, writer := range w.writers {
		w.writers[i].beingAwaited = writer.prepared && !m.withoutDrain
	}
	w.owner, w.fence = fenced, w.current.version
	visit("the owner fences the shards", w)
}

func (m uniqueModel) validate(w uniqueWorld, visit func(string, uniqueWorld)) {
	switch w.owner {
	case starting:
		w.owner, w.complete = unpinned, w.complete || !m.scansBeforeComplete
		visit("the owner ends the pin", w)
	case unpinned:
		m.fence(w, visit)
	case fenced:
		switch {
		case w.writers[0].beingAwaited || w.writers[1].beingAwaited:
		case w.live[0] && w.live[1]:
			w.failed = true
			visit("the scan finds a duplicate", w)
		default:
			w.owner = scannedClean
			visit("the scan is clean", w)
		}
	case scannedClean:
		w.closing, w.complete, w.owner = true, true, starting
		if w.current.round < gate.LastRound {
			w.mayClose |= 1 << w.current.round
		}
		visit("the owner records that it is closing the gate", w)
	}
}

func (m uniqueModel) writer(w uniqueWorld, i int, visit func(string, uniqueWorld)) {
	who, writer := []string{"row A", "row B", "the unindexable row"}[i], w.writers[i]
	become := func(event string, s uniqueWorld, next modelWriter) {
		s.writers[i] = next
		visit(who+event, s)
	}
	switch {
	case i == unindexable && w.live[i]:
	case writer.version == 0:
		become(" is derived", w, modelWriter{view: w.current})
		become(" is derived one version behind", w, modelWriter{view: w.previous})
	case writer.prepared:
		become(" aborts", w, modelWriter{})
		w.live[i] = !w.live[i]
		w.atFault = w.atFault || w.live[0] && w.live[1] || w.live[unindexable]
		w.unreported = w.unreported || i == unindexable && writer.objection == noObjection
		w.raise(writer)
		become(" commits", w, modelWriter{})
	case writer.version < w.fence && !m.withoutFence:
		become(" is fenced off", w, modelWriter{})
	default:
		m.prepare(w, i, become)
	}
}

// raise stores a writer's objection at the gate.
func (w *uniqueWorld) raise(writer modelWriter) {
	w.failure = w.failure || writer.objection == failsBuild
	w.doubted = w.doubted || writer.objection == leavesDoubt
	if writer.objection == requestsRescan {
		w.rescans |= 1 << writer.round
	}
}

// prepare offers a write to the shards. Where the write would wait, nothing happens.
func (m uniqueModel) prepare(w uniqueWorld, i int, become func(string, uniqueWorld, modelWriter)) {
	writer, other := w.writers[i], (i+1)%2
	accepted := writer
	accepted.prepared, accepted.sawSealed = true, false
	binds := writer.state == catalog.Readable || writer.sawClosed
	noWait := !binds && (writer.round < gate.LastRound || m.withoutLastRound)
	object := func(objection modelObjection) {
		if binds || m.withoutObjections {
			w.refused = true
			become(" is refused", w, modelWriter{})
			return
		}
		writer.objection = objection
		if m.objectionsApart {
			w.raise(writer)
		}
		become(" will object", w, writer)
	}
	switch {
	case writer.objection != noObjection && w.closed && !m.objectsWhenClosed:
		become(" finds the gate closed", w, modelWriter{view: writer.view, sawClosed: true})
	case writer.objection == leavesDoubt && w.sealed:
		become(" finds the gate sealed", w, modelWriter{view: writer.view, sawSealed: true})
	case writer.objection == failsBuild && i != unindexable && !m.withoutOtherRowCheck && (!w.live[other] || w.writers[other].prepared):
		become(" finds that the other row has changed", w, modelWriter{view: writer.view})
	case writer.objection != noObjection:
		become(" prepares with an objection", w, accepted)
	case i == unindexable && !writer.state.Inserts():
		become(" prepares without an entry", w, accepted)
	case i == unindexable:
		object(failsBuild)
	case w.live[i]:
		if otherWriter := w.writers[other]; !otherWriter.prepared || otherWriter.objection != failsBuild || m.withoutOtherRowCheck {
			become(" prepares its deletion", w, accepted)
		}
	case !binds && writer.state != catalog.Backfilled:
		become(" prepares unchecked", w, accepted)
	default:
		if !binds && (w.failure || w.rescans&(1<<writer.round) != 0) {
			become(" prepares unchecked, in a round that is lost", w, accepted)
		}
		contested, taken := w.writers[other].prepared, w.live[other] && w.complete
		switch {
		case noWait && (taken || contested && !m.noWaitIgnoresPrepared):
			object(requestsRescan)
		case !noWait && contested && !binds && !writer.sawSealed:
			object(leavesDoubt)
		case !noWait && contested && !m.lastRoundIgnoresPrepared:
		case taken:
			object(failsBuild)
		default:
			become(" prepares", w, accepted)
		}
	}
}

func exploreUnique(m uniqueModel) modelcheck.Result {
	writeOnly := view{version: 1, state: catalog.WriteOnly}
	return modelcheck.All(m, uniqueWorld{current: writeOnly, previous: writeOnly, live: [3]bool{true}})
}

func TestValidationKeepsItsPromisesInEveryInterleaving(t *testing.T) {
	t.Parallel()
	exploreUnique(uniqueModel{}).ExpectSafe(t, "the index is published", "the next round begins", "the scan finds a duplicate",
		"the owner reads a failure at the gate", "row A is refused", "the unindexable row is refused", "row B is fenced off", "row B finds the gate closed",
		"row B finds that the other row has changed", "row B prepares unchecked, in a round that is lost",
		"a doubt is confirmed", "the doubts are settled", "row B finds the gate sealed")
}

func exploreUniqueFromAbsent(m uniqueModel) modelcheck.Result {
	absent := view{version: 1, state: catalog.Absent}
	return modelcheck.All(m, uniqueWorld{current: absent, previous: absent, sideLog: true, live: [3]bool{true}})
}

func TestValidationKeepsItsPromisesAfterACatchUp(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	exploreUniqueFromAbsent(uniqueModel{}).ExpectSafe(t, "the index is published", "the scan finds a duplicate",
		"a pass finds the unindexable row", "the owner reads a failure at the gate", "the unindexable row is fenced off")
	exploreUniqueFromAbsent(uniqueModel{passIgnoresErrors: true}).ExpectBroken(t, publishedShort)
	exploreUniqueFromAbsent(uniqueModel{passWithoutFence: true}).ExpectBroken(t, publishedShort)
}

// Three of these are the known pitfalls of a unique build: two writes of one value that do not see
// each other, a write that duplicates an entry not yet ingested, and a write prepared early that
// commits above the scan.
func TestTrapValidationNeedsEachGuard(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		model  uniqueModel
		breaks string
	}{
		"objections":                          {uniqueModel{withoutObjections: true}, refusedInVain},
		"no cancellation while closing":       {uniqueModel{cancelsWhileClosing: true}, refusedInVain},
		"objection commits with its write":    {uniqueModel{objectionsApart: true}, failedInVain},
		"check of the other row":              {uniqueModel{withoutOtherRowCheck: true}, failedInVain},
		"no objection at a closed gate":       {uniqueModel{objectsWhenClosed: true}, publishedDouble},
		"no closing after a failure":          {uniqueModel{closesOverFailure: true}, publishedShort},
		"no closing over prepared objections": {uniqueModel{closesOverPrepared: true}, publishedShort},
		"no closing after a rescan request":   {uniqueModel{closesOverRescan: true}, publishedDouble},
		"fence":                               {uniqueModel{withoutFence: true}, publishedDouble},
		"drain":                               {uniqueModel{withoutDrain: true}, publishedDouble},
		"entries in place before the scan":    {uniqueModel{scansBeforeComplete: true}, publishedDouble},
		"objection to a prepared write":       {uniqueModel{noWaitIgnoresPrepared: true}, publishedDouble},
		"wait for a prepared write":           {uniqueModel{lastRoundIgnoresPrepared: true}, publishedDouble},
		"seal":                                {uniqueModel{withoutSeal: true}, publishedDouble},
		"drain before doubts are checked":     {uniqueModel{doubtsWithoutDrain: true}, publishedDouble},
		"no closing over doubts":              {uniqueModel{closesOverDoubts: true}, publishedDouble},
		"last round":                          {uniqueModel{withoutLastRound: true}, tooManyRounds},
	} {
		t.Run(name, func(t *testing.T) { exploreUnique(c.model).ExpectBroken(t, c.breaks) })
	}
}
