package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"ledgerline/internal/tools/torture/history"
)

// checkSnapshots requires that every transaction has one commit timestamp that
// explains all reads: those at or after it show all of its writes, and those
// before it none. Each read narrows the timestamps that are possible, and it is
// a violation if none is left. So this one rule finds lost and stale writes,
// reads from the future, and unknown outcomes that were applied in part.
func (c *checker) checkSnapshots() {
	keys := c.sortedKeys()
	for n := (narrower{changed: true}); n.changed; {
		n.changed = false
		for _, k := range keys {
			for _, s := range k.observations {
				if s.snapshot != 0 {
					n.explain(k, s)
				}
			}
		}
	}
	for _, t := range c.transactions {
		if t.committed && t.earliest.time > t.latest.time {
			c.report("snapshot", "%v has no possible timestamp: at least %d by %v, and at most %d by %v",
				t, t.earliest.time, t.earliest.observer, t.latest.time, t.latest.observer)
		}
	}
	for _, k := range keys {
		for _, l := range k.lives {
			for place, w := range l.writes {
				if next := l.after(place + 1); next != nil && next.by.Commit != 0 && next.by.Commit <= w.by.Commit {
					c.report("snapshot", "in key %d, %v follows %v but has no later timestamp", k.id, next.by, w.by)
				}
			}
		}
	}
}

type narrower struct{ changed bool }

func (n *narrower) explain(k *key, s observation) {
	seen := k.lives[s.log.Life()]
	for _, l := range k.lives {
		if len(l.writes) == 0 {
			continue
		}
		if l == seen {
			versions := min(len(s.log.Tokens()), len(l.writes))
			for _, w := range l.writes[:versions] {
				n.visible(w, s)
			}
			if next := l.after(versions); next != nil {
				n.invisible(next, s)
			}
			continue
		}
		// At this snapshot, every other life of the key had either not begun or ended.
		var deletes []*write
		for _, w := range l.deletes {
			if w.by.earliest.time <= s.snapshot {
				deletes = append(deletes, w)
			}
		}
		if insertion := l.writes[0]; len(deletes) == 0 {
			n.invisible(insertion, s)
		} else if len(deletes) == 1 && insertion.by.latest.time <= s.snapshot {
			deletes[0].certain = true
			n.visible(deletes[0], s)
		}
	}
}

func (n *narrower) visible(w *write, s observation) {
	if t := w.by; t.latest.time > s.snapshot {
		t.latest, t.committed, n.changed = bound{s.snapshot, s.by}, true, true
	}
}

func (n *narrower) invisible(w *write, s observation) {
	// One contradiction is enough: more would only implicate keys that are correct.
	if t := w.by; t.earliest.time <= s.snapshot && t.earliest.time <= t.latest.time {
		t.earliest, n.changed = bound{s.snapshot + 1, s.by}, true
	}
}

// checkRealTime requires that timestamps follow real time: once a commit has
// been acknowledged or seen, whatever begins later reads at or above it, and
// commits above it. And nobody sees a write that has not been sent.
func (c *checker) checkRealTime() {
	type knownCommit struct {
		at           time.Duration
		of, observer *transaction
	}
	var known []knownCommit
	for _, t := range c.transactions {
		if t.Commit != 0 {
			known = append(known, knownCommit{t.Return, t, t})
		}
	}
	for _, k := range c.sortedKeys() {
		for _, s := range k.observations {
			if w := k.lastWrite(s.log); w != nil && s.Before(w.step.Span) {
				c.report("real-time", "%v saw the future: %v", s.by, w.by)
			} else if w != nil && s.read && s.by.AsOf == 0 && w.by.Commit != 0 {
				known = append(known, knownCommit{s.Return, w.by, s.by})
			}
		}
	}
	slices.SortFunc(known, func(a, b knownCommit) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(known); i++ {
		if known[i].of.Commit <= known[i-1].of.Commit {
			known[i].of, known[i].observer = known[i-1].of, known[i-1].observer
		}
	}
	require := func(t *transaction, call time.Duration, timestamp int64) {
		i := sort.Search(len(known), func(i int) bool { return known[i].at >= call }) - 1
		if i >= 0 && timestamp < known[i].of.Commit {
			c.report("real-time", "%v is ordered before %v, which %v knew of before it began", t, known[i].of, known[i].observer)
		}
	}
	for _, t := range c.transactions {
		if t.Commit != 0 {
			require(t, t.Call, t.Commit-1)
		}
		for _, step := range t.Steps {
			if step.Snapshot == 0 || t.AsOf != 0 {
				continue
			}
			if t.Level == history.ReadCommitted {
				require(t, step.Call, step.Snapshot)
			} else {
				require(t, t.Call, step.Snapshot)
			}
		}
	}
}

// lastWrite returns the write that made a version, if there is one.
func (k *key) lastWrite(log history.Log) *write {
	if tokens := log.Tokens(); len(tokens) > 0 {
		return k.writes[tokens[len(tokens)-1]]
	}
	return nil
}
