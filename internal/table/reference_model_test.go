//go:build !race

package table

import (
	"fmt"
	"testing"

	"ledgerline/internal/tools/modelcheck"
)

// The model has one row of a parent, a transaction that gives it a child on another shard, one that
// deletes it, and a job that adds the foreign key meanwhile. It has no locks, as if all were lost.
// Each transaction derives its commit under the newest schema version or, until that has settled,
// the one before. Its prepare may then be delayed for any time, and any attempt may abort.

type keyGuards struct {
	present, mark, latch, fence, objection, protect, rowVersion, expiry bool
}

var allKeyGuards = keyGuards{true, true, true, true, true, true, true, true}

type keyModel struct {
	keyGuards
	// newChild says that the key comes with a new table, so that nothing is scanned. Version 1 then
	// protects the parent. Otherwise the key is Validating in it. Version 2 has the valid key.
	newChild bool
	// updatesParent says that the child's transaction also writes the parent's row, and so leaves no mark.
	updatesParent bool
	cascades      bool
}

type keyStage uint8

const (
	working keyStage = iota
	derived
	prepared
	committed // and visible, but its intent at the parent's shard is still there
	resolved
	refusedForKey
)

type keyTxn struct {
	stage      keyStage
	version    uint8 // of the attempt
	objects    bool
	seesClosed bool
}

type keyWorld struct {
	published, fence uint8
	settled          bool
	expired, scanned bool
	closed, objected bool // the gate
	failed           bool // the job has rolled back

	parentGone, child bool // as a reader sees them
	storedGone        bool // as the parent's shard has stored it

	adder, remover keyTxn
	// These compare the shard with what the remover saw: a child, a later mark, a later version of the row.
	searchExpired            bool
	searched, sawChild       bool
	markPending, markIsNewer bool
	rowPending, rowIsNewer   bool
}

func (w keyWorld) enforces(t keyTxn) bool { return t.version == 2 || t.seesClosed }

func (t keyTxn) hasIntent() bool { return t.stage == prepared || t.stage == committed }

func (m keyModel) Next(w keyWorld, visit func(string, keyWorld)) {
	m.job(w, visit)
	for version := w.published - min(w.published, 1); version <= w.published; version++ {
		if version == w.published || !w.settled {
			m.deriveAdder(w, version, visit)
			m.deriveRemover(w, version, visit)
		}
	}
	m.commitAdder(w, visit)
	m.commitRemover(w, visit)
}

func (m keyModel) job(w keyWorld, visit func(string, keyWorld)) {
	// A read after the fence waits for the attempts that were prepared before it.
	oldIntent := w.adder.stage == prepared && w.adder.version == 0 || w.remover.stage == prepared && w.remover.version == 0
	objecting := w.adder.stage == prepared && w.adder.objects || w.remover.stage == prepared && w.remover.objects
	event := ""
	switch {
	case w.failed || w.published == 2 && w.settled:
	case w.published == 0:
		event, w.published = "publish 1", 1
	case !w.settled:
		event, w.settled = "settle", true
		if m.fence {
			w.fence = 1
		}
	case m.newChild:
		event, w.published, w.settled = "install", 2, false
	case !w.expired && !oldIntent:
		event, w.expired, w.searchExpired = "expire the searches", true, m.expiry
	case w.expired && !w.scanned && w.remover.stage != prepared:
		event, w.scanned, w.failed = "scan", true, w.child && w.parentGone
	case w.scanned && !w.closed && !objecting:
		event, w.closed, w.failed = "close the gate", !w.objected, w.objected
	case w.closed:
		event, w.published, w.settled = "publish 2", 2, false
	}
	if event != "" {
		visit(event, w)
	}
}

func (m keyModel) deriveAdder(w keyWorld, version uint8, visit func(string, keyWorld)) {
	if w.adder.stage != working || m.newChild && version < 2 || m.updatesParent && w.parentGone {
		return
	}
	w.adder.stage, w.adder.version, w.adder.objects = derived, version, false
	visit(fmt.Sprint("the adder derives under ", version), w)
	if version == 0 || !w.parentGone {
		return
	}
	// It may also have looked for the parent, after a refusal.
	if w.enforces(w.adder) {
		w.adder.stage = refusedForKey
		visit("the adder gets 23503", w)
	} else {
		w.adder.objects = true
		visit("the adder objects", w)
	}
}

func (m keyModel) deriveRemover(w keyWorld, version uint8, visit func(string, keyWorld)) {
	if w.remover.stage != working || m.newChild && m.protect && version == 1 {
		return
	}
	w.remover.stage, w.remover.version, w.remover.objects = derived, version, false
	w.searchExpired = false
	w.searched = version == 2 || version == 1 && !m.newChild
	w.sawChild, w.markIsNewer, w.markPending, w.rowIsNewer, w.rowPending = w.searched && w.child, false, false, false, false
	switch {
	case !w.sawChild, w.enforces(w.remover) && m.cascades:
		visit(fmt.Sprint("the remover derives under ", version), w)
	case w.enforces(w.remover):
		w.remover.stage = refusedForKey
		visit("the remover gets 23503", w)
	default:
		w.remover.objects = true
		visit("the remover objects", w)
	}
}

// prepare makes the checks that both transactions meet, and moves one on or back.
func (m keyModel) prepare(w keyWorld, t *keyTxn, refused bool) {
	t.stage = prepared
	if t.objects && w.closed {
		t.seesClosed, refused = true, true
	}
	if refused || t.version < w.fence {
		t.stage = working
	}
}

func (m keyModel) commitAdder(w keyWorld, visit func(string, keyWorld)) {
	checks := w.adder.version > 0 && !w.adder.objects && !m.updatesParent
	switch w.adder.stage {
	case derived:
		if w.remover.hasIntent() && (m.updatesParent || checks && m.latch) {
			return
		}
		m.prepare(w, &w.adder, w.storedGone && (m.updatesParent || checks && m.present))
		visit("the adder prepares", w)
	case prepared:
		aborted := w
		aborted.adder.stage = working
		visit("the adder aborts", aborted)
		w.adder.stage, w.child, w.objected = committed, true, w.objected || w.adder.objects && m.objection
		w.markPending, w.rowPending = checks, m.updatesParent
		visit("the adder commits", w)
	case committed:
		w.adder.stage, w.markIsNewer, w.rowIsNewer = resolved, w.markPending, w.rowPending
		visit("the adder's intent ends", w)
	}
}

func (m keyModel) commitRemover(w keyWorld, visit func(string, keyWorld)) {
	switch w.remover.stage {
	case derived:
		if w.adder.hasIntent() && (m.updatesParent || w.adder.version > 0 && !w.adder.objects && m.latch) {
			return
		}
		m.prepare(w, &w.remover, w.rowIsNewer && m.rowVersion || w.searched && !w.remover.objects && (w.markIsNewer && m.mark || w.searchExpired))
		visit("the remover prepares", w)
	case prepared:
		aborted := w
		aborted.remover.stage = working
		visit("the remover aborts", aborted)
		w.remover.stage, w.parentGone, w.objected = committed, true, w.objected || w.remover.objects && m.objection
		w.child = w.child && (!w.sawChild || w.remover.objects)
		visit("the remover commits", w)
	case committed:
		w.remover.stage, w.storedGone = resolved, true
		visit("the remover's intent ends", w)
	}
}

const (
	noOrphan = "a valid foreign key has an orphan"
	noTrace  = "a foreign key that failed has refused a write, or deleted a row"
)

func (m keyModel) Broken(w keyWorld) string {
	cascaded := w.adder.stage >= committed && w.adder.stage != refusedForKey && !w.child
	switch {
	case (w.closed || w.published == 2) && w.child && w.parentGone:
		return noOrphan
	case w.failed && (cascaded || w.adder.stage == refusedForKey || w.remover.stage == refusedForKey):
		return noTrace
	}
	return ""
}

func TestEveryInterleavingLeavesNoOrphan(t *testing.T) {
	for variant := range 8 {
		m := keyModel{allKeyGuards, variant&1 != 0, variant&2 != 0, variant&4 != 0}
		events := []string{"the adder commits", "the remover commits", "the adder derives under 2", "the remover derives under 2"}
		if !m.newChild {
			events = append(events, "the remover objects", "publish 2")
		}
		modelcheck.All(m, keyWorld{}).ExpectSafe(t, events...)
	}
}

func TestEachGuardOfAForeignKeyIsNeeded(t *testing.T) {
	for name, weaken := range map[string]func(*keyModel){
		"the parent must be present":      func(m *keyModel) { m.present = false },
		"the mark must be unchanged":      func(m *keyModel) { m.mark = false },
		"intents wait for each other":     func(m *keyModel) { m.latch = false },
		"the fence before the scan":       func(m *keyModel) { m.fence = false },
		"the expiry of older searches":    func(m *keyModel) { m.expiry = false },
		"objections":                      func(m *keyModel) { m.objection = false },
		"protecting a new child's parent": func(m *keyModel) { m.newChild, m.protect = true, false },
		"the fence before the install":    func(m *keyModel) { m.newChild, m.fence = true, false },
		"the version of the parent's row": func(m *keyModel) { m.updatesParent, m.rowVersion = true, false },
	} {
		t.Run(name, func(t *testing.T) {
			m := keyModel{keyGuards: allKeyGuards}
			weaken(&m)
			modelcheck.All(m, keyWorld{}).ExpectBroken(t, noOrphan)
		})
	}
}
