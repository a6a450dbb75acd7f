package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"ledgerline/internal/tools/torture/history"
)

// This file has the traffic that Config.MoreSQL adds: joins, REINDEX, and blocks that commit an
// update without ever having seen its row.

// The coverage events of MoreSQL.
const (
	Reindexed    = "reindexed"     // a client was told that its REINDEX is done
	JoinAudit    = "join-audit"    // an audit compared a lookup join with a join of scans
	UnseenUpdate = "unseen-update" // a block committed straight after an UPDATE without RETURNING
)

const (
	reindexGap = 2 * time.Second
	// inUse is the SQLSTATE for a REINDEX of an index that an earlier one is still rebuilding.
	inUse = "55006"
)

// joinReads select the rows whose ids are in $1, and so are judged as any read by key. The
// self-joins lose a row unless both sides see the same version of it, and can use an index on log.
var joinReads = []string{
	"unnest($1::int[]) AS wanted(k) JOIN $t ON id = k",
	"$t JOIN (SELECT id AS k, log AS l FROM $t WHERE id = ANY($1)) AS same ON log = l AND id + 0 = k",
	"$t WHERE (id + 0, log) IN (SELECT id, log FROM $t WHERE id = ANY($1))",
	"$t AS x WHERE id = ANY($1) AND log = (SELECT y.log FROM $t AS y WHERE y.id = x.id)",
}

func (w *writer) readByJoin(t *table, keys []int) statement {
	from := strings.ReplaceAll(pick(w.random, joinReads...), "$t", t.name)
	sql := fmt.Sprintf("SELECT ledgerline.snapshot(), %s FROM %s", rowColumns, from)
	return statement{Step: &history.Step{Kind: history.Read, Keys: keys}, table: t, sql: sql, args: []any{keys}}
}

func (w *writer) updateByJoin(t *table, key int) statement {
	s := w.newWrite(t, history.Update, []int{key})
	s.sql = fmt.Sprintf("UPDATE %s SET log = log || entry FROM (VALUES ($1::int, $2::text)) AS v(k, entry) WHERE id = k RETURNING %s", t.name, rowColumns)
	s.args = []any{key, string(history.Entry(s.Token))}
	return s
}

// drawMoreSQL draws a join, or a block that ends with an unseen update.
func (w *writer) drawMoreSQL() *plan {
	t := pick(w.random, w.tables[:2]...) // A join may scan its table, and the skewed one is too large for that.
	keys := pick(w.random, t.hot(), t.cold())
	switch w.random.IntN(4) {
	case 0:
		return w.newPlan(w.updateByJoin(t, pick(w.random, keys...)))
	case 1:
		return w.drawUnseen(t, pick(w.random, t.hot()...))
	}
	return w.newPlan(w.readByJoin(t, w.some(keys, 4)))
}

// drawUnseen draws a block that commits straight after its update of a hot key. It reads nothing
// after that update, so its commit may depend on one that is still undecided.
func (w *writer) drawUnseen(t *table, key int) *plan {
	p := w.newPlan()
	p.Block, p.Level = true, history.ReadCommitted
	if oneIn(w.random, 2) {
		other := pick(w.random, w.tables...)
		p.statements = append(p.statements, w.write(other, other.cold(), true))
	}
	last := w.update(t, key)
	last.unseen = true
	p.statements = append(p.statements, last)
	return p
}

// sendUnseen records only whether the UPDATE found its row. Later reads show what it wrote.
func (c *Clients) sendUnseen(ctx context.Context, conn *connection, s statement) error {
	update, _, _ := strings.Cut(s.sql, " RETURNING ")
	s.Call = c.Recorder.Now()
	result, err := conn.conn.Exec(ctx, update, s.args...)
	s.Return = c.Recorder.Now()
	if err != nil {
		return err
	}
	s.Unseen = result.RowsAffected() > 0
	s.Answered = !s.Unseen
	return nil
}

// auditJoins compares joins of the two small tables, with and without their indexes.
func (s *session) auditJoins(ctx context.Context) {
	defer s.close()
	for s.rest(ctx, upTo(s.random, 2*auditGap)) {
		outer, inner := pick(s.random, s.tables[:2]...), pick(s.random, s.tables[:2]...)
		column := pick(s.random, "a", "b", "log", "u", "w")
		first := outer.keys[s.random.IntN(hotKeys+coldKeys)*s.random.IntN(2)]
		query := pick(s.random,
			"SELECT x.id, y.id, y.log FROM %[1]s AS x JOIN %[2]s AS y ON y.%[3]s = x.%[3]s WHERE %[4]s",
			"SELECT x.id, y.id, y.%[3]s FROM %[1]s AS x LEFT JOIN %[2]s AS y ON y.%[3]s = x.%[3]s WHERE %[4]s",
			"SELECT x.id, x.log FROM %[1]s AS x WHERE %[4]s AND NOT EXISTS (SELECT FROM %[2]s AS y WHERE y.%[3]s = x.%[3]s AND y.id <> x.id)",
			"SELECT x.id, (SELECT count(*) FROM %[2]s AS y WHERE y.%[3]s = x.%[3]s) FROM %[1]s AS x WHERE %[4]s")
		few := fmt.Sprintf("x.id IN (%d, %d, %d)", first, first+1, first+2) // so few that lookups are cheaper than a hash join
		s.compare(fmt.Sprintf(query, outer.name, inner.name, column, few), 0)
	}
}

// rebuiltIndexes are on the first table for the whole run, by the ends of their names. The
// first belongs to its UNIQUE constraint, which must hold through every REINDEX.
var rebuiltIndexes = []struct {
	suffix string
	form
}{
	{"_u_key", form{unique: true, key: "(u)", columns: "id, u", conditions: onU}},
	{"_length", form{key: "(length(log)) INCLUDE (log)", columns: "id, log", conditions: []string{"length(log) >= 0"}}},
	{"_next", form{key: "((a + 1), b)", columns: "id, a, b", conditions: []string{"a + 1 IS NULL OR a + 1 >= -100"}}},
}

// createRebuiltIndexes records them as done, so that every listing must show them.
func (c *Clients) createRebuiltIndexes(ctx context.Context, through *connection) error {
	t := c.tables[0]
	for _, index := range rebuiltIndexes {
		name := t.name + index.suffix
		definition := index.definition(name, t, false)
		if !index.unique {
			if _, err := through.queryWithRetry(ctx, "CREATE "+definition); err != nil {
				return fmt.Errorf("CREATE %s: %w", definition, err)
			}
		}
		c.Recorder.Add(&history.Index{Name: name, Definition: definition, Create: history.Change{Done: true}})
	}
	return nil
}

// reindex keeps rebuilding all of rebuiltIndexes at the same moment, so that their builds can share a scan.
func (c *Clients) reindex(ctx context.Context, random *rand.Rand) {
	var sessions []*session
	for range rebuiltIndexes {
		s := c.newSession(c.newRandom())
		defer s.close()
		sessions = append(sessions, s)
	}
	for c.rest(ctx, upTo(random, 2*reindexGap)) {
		if c.inBuildPause() {
			continue
		}
		var round sync.WaitGroup
		for i, index := range rebuiltIndexes {
			round.Go(func() { sessions[i].rebuild(c.tables[0], index.suffix, index.form) })
		}
		round.Wait()
	}
}

// rebuild sends one REINDEX, which it sometimes cancels, and audits the index however that ended.
func (s *session) rebuild(t *table, suffix string, f form) {
	name, conn := t.name+suffix, s.choose(nil)
	timeout, alsoFine := 0, []string{inUse}
	if oneIn(s.random, 4) {
		timeout, alsoFine = 1+s.random.IntN(300), append(alsoFine, "57014")
	}
	err := s.use(conn, changeTimeout, func(ctx context.Context) error {
		return conn.run(ctx, fmt.Sprint("SET statement_timeout = ", timeout), "REINDEX INDEX "+name)
	})
	conn.close() // Its timeout must not reach another statement.
	s.expect(err, "REINDEX INDEX "+name, alsoFine...)
	if err != nil && failure(err).Code == "23505" {
		s.Recorder.Incident("unique", "REINDEX of %s failed on a duplicate that cannot exist: %v", name, err)
	}
	s.compare(f.query(s.random, t, true), 0)
	if err == nil {
		s.Recorder.Count(Reindexed, 1)
		s.checkIndex(name)
	}
}

// noSpareIndexes requires that no REINDEX has left the new or the old index beside the one that it rebuilt.
func (s *session) noSpareIndexes() error {
	rows, err := s.ask("SELECT name FROM ledgerline.indexes WHERE table_name = $1 AND name LIKE '%_cc%'", s.tables[0].name)
	if len(rows) > 0 {
		s.Recorder.Incident("no-trace", "every job has ended, but REINDEX has left %v", rows)
	}
	return err
}
