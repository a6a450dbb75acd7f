package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/tools/torture/history"
)

// This file sends commits of several megabytes, which replicas apply by bulk ingest instead of
// through the memtable. In their table one key of the history stands for a run of rows that
// are always written together. An answer must show the whole run at one version, or none of
// it, and is then recorded as one row. So every check of small writes applies to these too.

const (
	// These sizes make a run large enough for bulk ingest, even on a cluster of five nodes.
	runRows    = 1000
	paddingLen = 2000

	// loadGap is the mean time between two writes to the table, from all nodes together,
	// outside a build pause.
	loadGap = 2 * time.Second
	// readsPerLoad are spread over the time between one loader's writes.
	readsPerLoad = 30
	// No build begins during the last buildPause of each cycle, because a node does not use
	// bulk ingest for large commits while it paces a build. Loads come faster during the
	// pause.
	cycle, buildPause   = 20 * time.Second, 7 * time.Second
	readsPerLoadInPause = 6
	// sampleRows of each run are read by key. They are few, so that caches hold them.
	sampleRows = 8
	// largeTableParts is the number of statements in which the final check locks the table,
	// under the race detector.
	largeTableParts = 16
)

// runStarts are the first id of each run, and the end of the last. The run in the
// middle is one row, so small commits and large ones overwrite each other there.
var runStarts = []int{0, runRows, runRows + 1, 2*runRows + 1}

func newLargeTable(seed uint64, firstKey int) *table {
	t := &table{name: fmt.Sprintf("torture%d_large", seed), large: true, filler: 50, leadingKeys: [][]string{{"a", "b", "log"}}, pause: loadGap}
	for run := range len(runStarts) - 1 {
		t.keys = append(t.keys, firstKey+run)
	}
	return t
}

// ids returns the first and the last id of some adjacent keys.
func (t *table) ids(keys ...int) (first, last int) {
	return runStarts[keys[0]-t.keys[0]], runStarts[keys[len(keys)-1]-t.keys[0]+1] - 1
}

// sample returns the id of one row for each key.
func (t *table) sample(random *rand.Rand, keys []int) (ids []int) {
	if !t.large {
		return keys
	}
	for _, key := range keys {
		first, last := t.ids(key)
		ids = append(ids, first+(last-first)*random.IntN(sampleRows)/(sampleRows-1))
	}
	return ids
}

// largeValues are a and b of a row after a write. The key of an index on b is as
// wide as the row, so its entries, and their deletion, are large commits too.
func largeValues(token int64, id int) (a int, b string) {
	return (int(token)+id)%41 - 20, fmt.Sprint(token, ":", id, strings.Repeat("x", paddingLen))
}

// largeValuesSQL is largeValues, for an expression that gives the id.
func largeValuesSQL(token int64, id string) (a, b string) {
	return fmt.Sprintf("(%d + %s) %% 41 - 20", token, id), fmt.Sprintf("'%d:' || %s::text || repeat('x', %d)", token, id, paddingLen)
}

// fold makes one row of each run in an answer. It calls broken if a row is not
// as it was written, or if a run is torn: then the answer means nothing more.
func (s statement) fold(rows []history.Row, broken func(check, format string, args ...any)) (folded []history.Row) {
	for _, key := range s.table.keys {
		first, last := s.table.ids(key)
		run := slices.DeleteFunc(slices.Clone(rows), func(row history.Row) bool { return row.Key < first || row.Key > last })
		if len(run) == 0 {
			continue
		}
		ids, logs := map[int]bool{}, map[history.Log]int{}
		for _, row := range run {
			a, b := largeValues(row.Log.Last(), row.Key)
			if ids[row.Key] || row.Payload != fmt.Sprint(a, "|", b) {
				broken("rows", "%v got row %d of %s twice, or not as %q wrote it: %.40q", s.Step, row.Key, s.table.name, row.Log, row.Payload)
				break
			}
			ids[row.Key] = true
			logs[row.Log]++
		}
		if len(logs) > 1 || !s.sampled && len(run) != last-first+1 {
			broken("atomic", "%v got these counts of the rows %d to %d of %s, by log: %v", s.Step, first, last, s.table.name, logs)
		}
		folded = append(folded, history.Row{Key: key, Log: run[0].Log})
	}
	return folded
}

func (c *Clients) inBuildPause() bool { return !c.Light && c.Recorder.Now()%cycle >= cycle-buildPause }

// load reads and writes the large table through one node.
func (c *Clients) load(ctx context.Context, n node, random *rand.Rand) {
	w := &writer{Clients: c, connection: connection{node: n}, random: random}
	defer w.close()
	t, gap := c.large, loadGap*time.Duration(len(c.gateways))/readsPerLoad
	for sleep(ctx, upTo(random, 2*gap)) {
		if w.connect(ctx) != nil {
			continue
		}
		keys := pick(random, t.keys, t.keys, t.keys[:2], t.keys[1:], t.keys[:1], t.keys[2:], t.keys[1:2])
		read, reads := w.read(t, keys...), readsPerLoad
		if c.inBuildPause() {
			reads = readsPerLoadInPause
		}
		c.Recorder.Add(w.execute(w.newPlan(read)))
		if read.Answered && oneIn(random, reads) {
			c.Recorder.Add(w.execute(w.drawLoad(t, keys, read.Rows)))
		}
	}
}

// drawLoad draws a write that mostly suits the rows that were just found. It always writes at
// a single snapshot: under READ COMMITTED, a statement that waits for a delete and an insert
// may rightly meet only some of a run.
func (w *writer) drawLoad(t *table, keys []int, found []history.Row) *plan {
	kind := pick(w.random, history.Insert, history.Insert, history.Insert, history.Upsert)
	if len(found) > 0 && !oneIn(w.random, 12) {
		kind = pick(w.random, history.Update, history.Update, history.Upsert, history.Delete, history.Delete)
	}
	s := w.newWrite(t, kind, keys)
	p := w.newPlan()
	p.Block = p.Level == history.ReadCommitted || oneIn(w.random, 4)
	if p.Block {
		p.Level, p.rollBack = pick(w.random, history.RepeatableRead, history.Serializable), oneIn(w.random, 10)
	} else if kind == history.Delete {
		s.Life = found[0].Log.Life() // for the reason given at delete
	}
	s.writeRuns(oneIn(w.random, 2))
	p.statements = []statement{s}
	return p
}

// writeRuns spells out a statement on all the rows of its keys.
func (s *statement) writeRuns(preferCopy bool) {
	first, last := s.table.ids(s.Keys...)
	name, entry := s.table.name, history.Entry(s.Token)
	condition := fmt.Sprintf("id BETWEEN %d AND %d", first, last)
	if first == last {
		condition = fmt.Sprint("id = ", first)
	}
	switch {
	case s.Kind == history.Insert && preferCopy:
		for id := first; id <= last; id++ {
			a, b := largeValues(s.Token, id)
			s.copy = append(s.copy, []any{id, s.Token, string(entry), a, b, nil, nil})
		}
		return
	case s.Kind == history.Update:
		a, b := largeValuesSQL(s.Token, "id")
		s.sql = fmt.Sprintf("UPDATE %s SET log = log || '%s', a = %s, b = %s WHERE %s", name, entry, a, b, condition)
	case s.Kind == history.Delete:
		s.sql = fmt.Sprintf("DELETE FROM %s WHERE %s", name, condition)
		if s.Life != 0 {
			s.sql += fmt.Sprint(" AND life = ", s.Life)
		}
	default:
		a, b := largeValuesSQL(s.Token, "n")
		s.sql = fmt.Sprintf("INSERT INTO %s SELECT n, %d, '%s', %s, %s, NULL, NULL FROM generate_series(%d, %d) AS n", name, s.Token, entry, a, b, first, last)
		if s.Kind == history.Upsert {
			s.sql += " ON CONFLICT (id) DO UPDATE SET log = " + name + ".log || excluded.log, a = excluded.a, b = excluded.b"
		}
	}
	s.sql += " RETURNING " + rowColumns
}
