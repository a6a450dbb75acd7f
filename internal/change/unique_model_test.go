//go:build !race

package change

import (
	"context"
	"errors"
	"slices"
	"testing"

	"ledgerline/internal/clock"
	"ledgerline/internal/explore"
	"ledgerline/internal/store"
)

// This model publishes a unique index while three rows contend for one value.
// The first has it from before the backfill, and may be deleted. The other two
// are inserted, by gateways that never learn of the publication but from the
// gate. A write may be delayed before each of its steps, may abort after it has
// prepared, and may commit later than it prepared, as one across shards does.
// The owner runs the shipped prove, may crash at any point, and may be cancelled.

const (
	uniqueTicks = 4
	maxWaivers  = 2

	refusedInVain   = "an index that is not published refused a write"
	failedInVain    = "the build failed though no two rows clashed"
	publishedDouble = "a published index holds a duplicate"
)

type uniqueModel struct {
	withoutWaivers, withoutCondition, withoutDeadline bool
	withoutOutwait, withoutDrain, scanSeesPrepared    bool
	withoutLock, waivedWithoutLock, waivedWithoutWait bool

	owner *replay
}

type writerPhase uint8

const (
	ready writerPhase = iota
	clashed
	prepared
	committed
	gone
)

// Writer 0 deletes the old row. The others insert.
type modelWriter struct {
	phase     writerPhase
	until, at int8 // its waiver's end, if any; its timestamp
	awaited   bool
}

type uniqueWorld struct {
	now, high int8 // high: the shard commits only above it
	ingested  bool
	writers   [3]modelWriter

	waiverEnd, revision                    int8
	published, failed, cancelled, refusals bool

	history  int32 // of the answers that the owner has had
	draining bool
	scanned  int8
}

// rows counts the committed rows that have the value at a timestamp.
func (w *uniqueWorld) rows(at int8) int {
	n := 1
	for i, writer := range w.writers {
		if writer.phase == committed && writer.at <= at {
			n += []int{-1, 1, 1}[i]
		}
	}
	return n
}

func (w *uniqueWorld) clashesFrom(at int8) bool {
	for ; at <= w.high; at++ {
		if w.rows(at) > 1 {
			return true
		}
	}
	return false
}

func (uniqueModel) Broken(w uniqueWorld) string {
	switch {
	case w.refusals && !w.published:
		return refusedInVain
	case w.failed && !w.clashesFrom(0):
		return failedInVain
	case w.published && w.clashesFrom(w.scanned):
		return publishedDouble
	}
	return ""
}

func (m uniqueModel) Next(w uniqueWorld, visit func(string, uniqueWorld)) {
	if s := w; w.now < uniqueTicks {
		s.now++
		visit("time passes", s)
	}
	for i := range w.writers {
		// A write that was long on its way may get a timestamp in the past.
		m.writer(w, i, w.high+1, visit)
		if w.now > w.high {
			m.writer(w, i, w.now+1, visit)
		}
	}
	switch s := w; {
	case !w.ingested:
		s.ingested = true
		visit("the shard ingests", s)
	case !w.published && !w.failed && !w.cancelled:
		m.job(w, visit)
		s.history, s.draining, s.scanned = 0, false, 0
		for i := range s.writers {
			s.writers[i].awaited = false
		}
		visit("the owner crashes", s)
		s.cancelled = true
		visit("the job is cancelled", s)
	}
}

func (m uniqueModel) writer(w uniqueWorld, i int, at int8, visit func(string, uniqueWorld)) {
	who, writer := []string{"the delete", "insert A", "insert B"}[i], w.writers[i]
	become := func(event string, s uniqueWorld, next modelWriter) {
		s.writers[i] = next
		visit(who+event, s)
	}
	switch s := w; writer.phase {
	case ready:
		live, waived := w.rows(w.high), writer.until != 0
		if !w.ingested && w.writers[0].phase != committed {
			live--
		}
		switch {
		case waived && at > writer.until && !m.withoutDeadline:
			become(" is past its waiver", s, modelWriter{})
		case i > 0 && m.locked(w) && !(waived && m.waivedWithoutWait):
		case i > 0 && !waived && live > 0:
			become(" clashes", s, modelWriter{phase: clashed})
		default:
			s.high = at
			become(" prepares", s, modelWriter{phase: prepared, until: writer.until, at: at})
		}
	case clashed:
		if w.waiverEnd != 0 {
			become(" uses a cached waiver", s, modelWriter{until: w.waiverEnd})
		}
		if w.published || m.withoutWaivers {
			s.refusals = true
			become(" is refused", s, modelWriter{phase: gone})
		} else if w.revision < maxWaivers {
			s.waiverEnd, s.revision = max(w.waiverEnd, w.now+1), w.revision+1
			become(" gets a waiver", s, modelWriter{until: w.now + 1})
		}
	case prepared:
		become(" aborts", s, modelWriter{phase: gone})
		become(" commits", s, modelWriter{phase: committed, at: writer.at})
		if s.high = at; at > writer.at && (writer.until == 0 || at <= writer.until) {
			become(" commits late", s, modelWriter{phase: committed, at: at})
		}
	}
}

// locked reports whether a prepared write of the value makes a check wait.
func (m uniqueModel) locked(w uniqueWorld) bool {
	return !m.withoutLock && slices.ContainsFunc(w.writers[:], func(other modelWriter) bool {
		return other.phase == prepared && (other.until == 0 || !m.waivedWithoutLock)
	})
}

// job answers the call that prove is waiting in.
func (m uniqueModel) job(w uniqueWorld, visit func(string, uniqueWorld)) {
	reply := func(event string, a answer) {
		w.history = m.owner.after(w.history, a)
		visit(event, w)
	}
	switch c := m.owner.calls[w.history]; c.name {
	case "waivers":
		reply("the owner reads the waivers", answer{time: w.waiverEnd, revision: w.revision})
	case "outwait":
		if w.now > c.time || m.withoutOutwait {
			reply("the owner has waited out the waivers", answer{})
		}
	case "drain":
		if !w.draining && !m.withoutDrain {
			for i, writer := range w.writers {
				w.writers[i].awaited = writer.phase == prepared
			}
			w.draining = true
			visit("the shard is fenced", w)
		} else if !slices.ContainsFunc(w.writers[:], func(writer modelWriter) bool { return writer.awaited }) {
			w.draining = false
			reply("the owner picks a snapshot", answer{time: max(w.high, w.now)})
		}
	case "scan":
		if found, done := m.scan(w, c.time); done {
			w.high, w.scanned, w.failed = max(w.high, c.time), c.time, found
			reply(map[bool]string{true: "the scan finds a duplicate", false: "the scan is clean"}[found], answer{ok: !found})
		}
	case "publish":
		w.published = w.revision == c.revision || m.withoutCondition
		reply(map[bool]string{true: "the owner publishes", false: "the owner finds a new waiver"}[w.published], answer{ok: w.published})
	}
}

// scan waits, as any read does, for the prepared writes that it might have to see.
func (m uniqueModel) scan(w uniqueWorld, at int8) (found, done bool) {
	rows := w.rows(at)
	for i, writer := range w.writers {
		if writer.phase == prepared && m.scanSeesPrepared && i > 0 {
			rows++
		} else if writer.phase == prepared && writer.at <= at {
			return false, false
		}
	}
	return rows > 1, true
}

// A replay lets a search branch inside prove. Its state is the list of answers
// that prove has had; to learn its next call, prove is run again on that list.
type replay struct {
	histories [][]answer
	calls     []call // by history
	known     map[replayStep]int32

	left []answer
	next call
}

type (
	answer struct {
		time, revision int8
		ok             bool
	}
	call struct {
		name           string
		time, revision int8
	}
	replayStep struct {
		history int32
		answer  answer
	}
)

func newReplay() *replay {
	r := &replay{known: map[replayStep]int32{}}
	r.add(nil)
	return r
}

func (r *replay) after(history int32, a answer) int32 {
	step := replayStep{history, a}
	if _, ok := r.known[step]; !ok {
		r.known[step] = r.add(append(slices.Clone(r.histories[history]), a))
	}
	return r.known[step]
}

func (r *replay) add(history []answer) int32 {
	r.left, r.next = history, call{}
	if err := prove(context.Background(), r, []store.ShardID{0}); err == nil {
		r.next = call{name: "returned"}
	}
	r.histories, r.calls = append(r.histories, history), append(r.calls, r.next)
	return int32(len(r.calls) - 1)
}

func (r *replay) ask(c call) (a answer, err error) {
	if len(r.left) == 0 {
		r.next = c
		return a, errors.New("no answer yet")
	}
	a, r.left = r.left[0], r.left[1:]
	return a, nil
}

func (r *replay) waivers(context.Context) (map[store.ShardID]clock.Timestamp, int64, error) {
	a, err := r.ask(call{name: "waivers"})
	return map[store.ShardID]clock.Timestamp{0: clock.Timestamp(a.time)}, int64(a.revision), err
}

func (r *replay) outwait(_ context.Context, end clock.Timestamp) error {
	_, err := r.ask(call{name: "outwait", time: int8(end)})
	return err
}

func (r *replay) drain(context.Context, []store.ShardID) (clock.Timestamp, error) {
	a, err := r.ask(call{name: "drain"})
	return clock.Timestamp(a.time), err
}

func (r *replay) scan(_ context.Context, _ []store.ShardID, snapshot clock.Timestamp) (bool, error) {
	a, err := r.ask(call{name: "scan", time: int8(snapshot)})
	return a.ok, err
}

func (r *replay) publish(_ context.Context, revision int64) (bool, error) {
	a, err := r.ask(call{name: "publish", revision: int8(revision)})
	return a.ok, err
}

func exploreUnique(m uniqueModel) explore.Result {
	m.owner = newReplay()
	return explore.All(m, uniqueWorld{now: 1})
}

func TestWaiversKeepTheirPromisesInEveryInterleaving(t *testing.T) {
	t.Parallel()
	exploreUnique(uniqueModel{}).ExpectSafe(t, "the owner publishes", "the owner finds a new waiver", "the scan finds a duplicate",
		"insert A is refused", "insert A is past its waiver", "insert B uses a cached waiver", "insert B commits late")
}

// Three of these are the traps of a unique build: two writes of one
// value that take different locks, a write that clashes with an entry not yet
// ingested, and a write prepared early that commits above the scan.
func TestTrapWaiversNeedEachGuard(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		model  uniqueModel
		breaks string
	}{
		"waivers":                       {uniqueModel{withoutWaivers: true}, refusedInVain},
		"scan at a snapshot":            {uniqueModel{scanSeesPrepared: true}, failedInVain},
		"condition on publication":      {uniqueModel{withoutCondition: true}, publishedDouble},
		"deadline":                      {uniqueModel{withoutDeadline: true}, publishedDouble},
		"waiting out the waivers":       {uniqueModel{withoutOutwait: true}, publishedDouble},
		"drain":                         {uniqueModel{withoutDrain: true}, publishedDouble},
		"lock awaited by waived writes": {uniqueModel{waivedWithoutWait: true}, publishedDouble},
		"lock on the value":             {uniqueModel{withoutLock: true}, publishedDouble},
		"lock held by waived writes":    {uniqueModel{waivedWithoutLock: true}, publishedDouble},
	} {
		t.Run(name, func(t *testing.T) { exploreUnique(c.model).ExpectBroken(t, c.breaks) })
	}
}
