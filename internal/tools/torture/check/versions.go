package check

import (
	"maps"
	"math"
	"slices"
	"strings"

	"ledgerline/internal/tools/torture/history"
)

// A transaction is what the whole record shows about one transaction.
type transaction struct {
	*history.Transaction
	number    int  // its place in the history
	committed bool // acknowledged, or else seen by someone
	wrote     bool
	// If it committed, its timestamp lies in [earliest, latest].
	earliest, latest bound
}

// A bound is a limit on a commit's timestamp, and the transaction that shows it.
type bound struct {
	time     int64
	observer *transaction
}

// A write is what one step did, or may have done, to one key.
type write struct {
	by      *transaction
	step    *history.Step
	certain bool        // it took effect if its transaction did
	row     history.Row // as returned, if it was
	// Its position in a life, once someone has seen it. A delete's is after the last token.
	life  *life
	place int
}

// A life is a row from its insertion to its deletion.
type life struct {
	log     history.Log // the longest that anyone saw
	writes  []*write    // of each token in it
	deletes []*write    // those that may have ended it
}

// An observation is a committed state of a key that some statement saw.
type observation struct {
	history.Span // the state was current at some moment of it
	by           *transaction
	log          history.Log
	present      bool  // all that is known is that there was a row
	snapshot     int64 // at which it was the state, if that is known
	read         bool  // by a plain read, which takes no lock
}

type key struct {
	id           int
	writes       map[int64]*write // by token
	lives        map[int64]*life  // by first token
	observations []observation
	rows         map[history.Log]history.Row
}

func (c *checker) key(id int) *key {
	if c.keys[id] == nil {
		c.keys[id] = &key{id: id, writes: map[int64]*write{}, lives: map[int64]*life{}, rows: map[history.Log]history.Row{}}
	}
	return c.keys[id]
}

func (c *checker) sortedKeys() []*key {
	return slices.SortedFunc(maps.Values(c.keys), func(a, b *key) int { return a.id - b.id })
}

// traceVersions recovers the order of each row's versions from the logs that
// were seen, and with it which of the unknown outcomes were commits.
func (c *checker) traceVersions() {
	for number, recorded := range c.Transactions {
		t := &transaction{Transaction: recorded, number: number, committed: recorded.Outcome == history.Committed}
		t.latest.time = math.MaxInt64
		if t.Commit != 0 {
			t.earliest, t.latest = bound{t.Commit, t}, bound{t.Commit, t}
		}
		c.transactions = append(c.transactions, t)
		c.traceSteps(t)
	}
	keys := c.sortedKeys()
	for _, k := range keys {
		for _, s := range k.observations {
			c.extendLife(k, s.log, s.by)
		}
	}
	// Only now is it known which transactions committed, and so whose returned rows count.
	for _, k := range keys {
		for _, token := range slices.Sorted(maps.Keys(k.writes)) { // so that one history always gets the same result
			w := k.writes[token]
			if w.by.committed && !w.step.Undone && w.step.Kind != history.Delete {
				c.extendLife(k, w.row.Log, w.by)
			}
		}
		c.placeDeletes(k)
	}
	for _, k := range keys {
		if c.Settled {
			c.checkAtomic(k)
		}
	}
}

func (c *checker) traceSteps(t *transaction) {
	snapshot := c.sharedSnapshot(t)
	own := map[int]history.Log{}
	for _, step := range t.Steps {
		rows := map[int]history.Row{}
		for _, row := range step.Rows {
			if _, twice := rows[row.Key]; twice || !slices.Contains(step.Keys, row.Key) {
				c.report("rows", "%v got key %d twice, or without asking", t, row.Key)
			}
			rows[row.Key] = row
			c.checkSameRow(t, row)
		}
		for _, id := range step.Keys {
			k := c.key(id)
			row, found := rows[id]
			if step.Kind.Writes() && (found || !step.Answered) {
				always := step.Kind == history.Insert || step.Kind == history.Upsert
				k.writes[step.Token] = &write{by: t, step: step, row: row, certain: !step.Undone && (found || always || step.Unseen)}
				t.wrote = t.wrote || !step.Undone
			}
			if !step.Answered {
				continue
			}
			if log, written := own[id]; written {
				if step.Kind == history.Read && row.Log != log {
					c.report("rows", "%v read %q of key %d after it wrote %q", t, row.Log, id, log)
				}
				continue
			}
			c.traceObservation(t, step, k, row.Log, snapshot)
			if found && step.Kind.Writes() && !step.Undone {
				own[id] = row.Log
				if step.Kind == history.Delete {
					own[id] = ""
				}
			}
		}
	}
}

// sharedSnapshot returns the snapshot of all of a transaction's statements, if
// they have one and it is known.
func (c *checker) sharedSnapshot(t *transaction) int64 {
	if t.Level == history.ReadCommitted || !t.Block {
		return 0
	}
	snapshot := t.AsOf
	for _, step := range t.Steps {
		if snapshot == 0 {
			snapshot = step.Snapshot
		}
		if step.Snapshot != 0 && step.Snapshot != snapshot {
			c.report("snapshot", "%v read at two snapshots", t)
		}
	}
	return snapshot
}

// traceObservation notes what a step found in a key before it changed it.
func (c *checker) traceObservation(t *transaction, step *history.Step, k *key, returned history.Log, snapshot int64) {
	s := observation{Span: step.Span, by: t, log: returned, snapshot: snapshot, read: step.Kind == history.Read}
	if t.Level != history.ReadCommitted {
		s.Call = t.Call
	}
	if step.Kind.Writes() && step.Kind != history.Delete && returned != "" {
		before, appended := strings.CutSuffix(string(returned), string(history.Entry(step.Token)))
		if !appended {
			c.report("rows", "%v was returned %q for key %d, without its own token", t, returned, k.id)
			return
		}
		s.log = history.Log(before)
	}
	switch inserts := step.Kind == history.Insert || step.Kind == history.InsertIgnore || step.Kind == history.Upsert; {
	case s.read && step.Snapshot != 0:
		s.snapshot = step.Snapshot
	case step.Kind == history.InsertIgnore && returned == "":
		s.present, s.snapshot = true, 0
	case inserts && s.log == "":
		return // An insert may be blind until it commits.
	case step.Life != 0 && returned == "":
		return // There may be a row, of another life.
	}
	k.observations = append(k.observations, s)
}

// checkSameRow requires that one version has the same columns wherever it is seen.
func (c *checker) checkSameRow(t *transaction, row history.Row) {
	k := c.key(row.Key)
	if earlier, seen := k.rows[row.Log]; seen && earlier != row {
		c.report("rows", "%v got %+v, but that version was also %+v", t, row, earlier)
	}
	k.rows[row.Log] = row
}

// extendLife records a log that is known to be committed, and checks it against the logs seen earlier.
func (c *checker) extendLife(k *key, log history.Log, observer *transaction) {
	if log == "" {
		return
	}
	l := k.lives[log.Life()]
	if l == nil {
		l = new(life)
		k.lives[log.Life()] = l
	}
	if strings.HasPrefix(string(l.log), string(log)) {
		return
	}
	if !strings.HasPrefix(string(log), string(l.log)) {
		c.report("lost-write", "key %d was both %q and, for %v, %q", k.id, l.log, observer, log)
		return
	}
	for _, token := range log.Tokens()[len(l.writes):] {
		w := k.writes[token]
		if w == nil || w.life != nil || w.step.Kind == history.Delete {
			c.report("rows", "%v saw %q in key %d, but nobody wrote %d there, or not twice", observer, log, k.id, token)
			return
		}
		if w.by.Outcome == history.NotWritten || w.step.Undone {
			c.report("not-written", "%v saw %q in key %d, with #%d of %v", observer, log, k.id, token, w.by)
		}
		w.by.committed = true
		w.life, w.place = l, len(l.writes)
		l.writes, l.log = append(l.writes, w), l.log+history.Entry(token)
	}
}

func (c *checker) placeDeletes(k *key) {
	for _, w := range k.writes {
		if w.step.Kind != history.Delete || w.step.Undone || w.by.Outcome == history.NotWritten {
			continue
		}
		l := k.lives[max(w.step.Life, w.row.Log.Life())]
		if l == nil {
			continue
		}
		if w.certain && w.row.Log != l.log {
			if w.by.committed {
				c.report("lost-write", "%v deleted %q from key %d, which went on to be %q", w.by, w.row.Log, k.id, l.log)
			}
			continue
		}
		if end := l.end(); end != nil && w.certain && w.by.committed {
			c.report("lost-write", "both %v and %v deleted %q from key %d", end.by, w.by, l.log, k.id)
		}
		w.life, w.place = l, len(l.writes)
		l.deletes = append(l.deletes, w)
	}
}

// end returns the delete that is known to have ended the life, if there is one.
func (l *life) end() *write {
	for _, w := range l.deletes {
		if w.certain && w.by.committed {
			return w
		}
	}
	return nil
}

// after returns the write that follows a version, if that is known.
func (l *life) after(versions int) *write {
	if versions < len(l.writes) {
		return l.writes[versions]
	}
	return l.end()
}

// checkAtomic requires that a transaction which was seen in one key is seen in
// its others too. The run ends by reading everything, so a write can stay unseen
// only if it was deleted by a statement whose answer was lost.
func (c *checker) checkAtomic(k *key) {
	for _, w := range k.writes {
		if !w.by.committed || !w.certain || w.life != nil || w.row.Log != "" {
			continue
		}
		hidden := false
		for _, l := range k.lives {
			hidden = hidden || l.end() == nil && len(l.deletes) > 0
		}
		if !hidden {
			c.report("atomic", "%v was seen, but never in key %d", w.by, k.id)
		}
	}
}
