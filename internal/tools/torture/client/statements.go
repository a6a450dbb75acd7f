package client

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/tools/torture/history"
)

const (
	uniqueValues = 6 // of u: few, so that writers contend for them
	// With this many values of w, on one row in seven, about half of the unique
	// builds on it find a duplicate.
	rareValues = 300
)

// A statement is a step, and how to send it.
type statement struct {
	*history.Step
	table    *table
	sql      string
	args     []any
	copy     [][]any // in place of sql
	sampled  bool    // it asks for one row of each key, even if that stands for a run
	blind    bool    // it is sent without its RETURNING, and the row is read afterwards
	unseen   bool    // it is sent without its RETURNING, and is the last of its block
	mustFail bool    // its RETURNING divides by zero
}

// step sends a statement and records its answer. Statements that name no keys
// are about those that they return.
func (c *Clients) step(ctx context.Context, conn *connection, s statement) error {
	if s.unseen {
		return c.sendUnseen(ctx, conn, s)
	}
	if s.Undone {
		if err := conn.run(ctx, "SAVEPOINT attempt"); err != nil {
			return err
		}
	}
	s.Call = c.Recorder.Now()
	rows, err := s.send(ctx, conn)
	s.Return = c.Recorder.Now()
	if err != nil {
		return err
	}
	s.Answered = true
	if s.Kind == history.Read {
		c.reads.Add(1)
	}
	for _, values := range rows {
		if s.Kind == history.Read {
			s.Snapshot, values = number(values[0]), values[1:]
		}
		s.Rows = append(s.Rows, parseRow(values))
	}
	if s.table.large {
		s.Rows = s.fold(s.Rows, c.Recorder.Incident)
	}
	open := s.Keys == nil
	for _, row := range s.Rows {
		if open {
			s.Keys = append(s.Keys, row.Key)
		}
		if s.Kind == history.Read && s.Snapshot != 0 {
			c.lives.Store(row.Key, row.Log.Life())
		}
	}
	if s.Undone {
		return conn.run(ctx, "ROLLBACK TO SAVEPOINT attempt")
	}
	return nil
}

func (s statement) send(ctx context.Context, conn *connection) ([][]string, error) {
	if s.blind && !s.mustFail {
		return s.sendBlind(ctx, conn)
	}
	if s.copy == nil {
		return conn.within(ctx, s.sql, s.args...)
	}
	columns := []string{"id", "life", "log", "a", "b", "u", "w"}
	if _, err := conn.conn.CopyFrom(ctx, pgx.Identifier{s.table.name}, columns, pgx.CopyFromRows(s.copy)); err != nil {
		return nil, err
	}
	var rows [][]string // as RETURNING would give them
	for _, row := range s.copy {
		var texts []string
		for _, value := range slices.Delete(slices.Clone(row), 1, 2) {
			if value == nil {
				value = ""
			}
			texts = append(texts, fmt.Sprint(value))
		}
		rows = append(rows, texts)
	}
	return rows, nil
}

// sendBlind sends an UPDATE of one key in a block. Only one that returns nothing may work on a row
// whose last writer has yet to commit. The row stays locked, so the read finds what it wrote.
func (s statement) sendBlind(ctx context.Context, conn *connection) ([][]string, error) {
	update, _, _ := strings.Cut(s.sql, " RETURNING ")
	if result, err := conn.conn.Exec(ctx, update, s.args...); err != nil || result.RowsAffected() == 0 {
		return nil, err
	}
	return conn.within(ctx, fmt.Sprintf("SELECT %s FROM %s WHERE id = $1", rowColumns, s.table.name), s.Keys[0])
}

func selectRows(t *table, keys []int, condition string, args ...any) statement {
	sql := fmt.Sprintf("SELECT ledgerline.snapshot(), %s FROM %s WHERE %s", rowColumns, t.name, condition)
	return statement{Step: &history.Step{Kind: history.Read, Keys: keys}, table: t, sql: sql, args: args}
}

func (w *writer) read(t *table, keys ...int) statement {
	ids := t.sample(w.random, keys)
	s := selectRows(t, keys, "id = ANY($1)", ids)
	if len(ids) == 1 {
		s = selectRows(t, keys, "id = $1", ids[0])
	}
	s.sampled = true
	return s
}

// search reads by value, through an index whenever there is one.
func (w *writer) search(t *table) statement {
	return selectRows(t, nil, fmt.Sprintf("a = $1 AND id + 0 < %d", firstFiller), w.drawA())
}

// updateByValue finds its rows through an index whenever there is one, and
// moves them within it.
func (w *writer) updateByValue(t *table) statement {
	s, cold := w.newWrite(t, history.Update, nil), t.cold()
	s.sql = fmt.Sprintf("UPDATE %s SET log = log || $1, a = -a WHERE a = $2 AND id + 0 BETWEEN %d AND %d RETURNING %s",
		t.name, cold[0], cold[len(cold)-1], rowColumns)
	s.args = []any{string(history.Entry(s.Token)), w.drawA()}
	return s
}

func (w *writer) newWrite(t *table, kind history.Kind, keys []int) statement {
	return statement{Step: &history.Step{Kind: kind, Keys: keys, Token: w.tokens.Add(1)}, table: t}
}

// write draws a statement that writes one or a few of the keys.
func (w *writer) write(t *table, keys []int, inBlock bool) statement {
	switch share := w.random.IntN(100); {
	case share < 30:
		return w.update(t, pick(w.random, keys...))
	case share < 55:
		return w.insert(t, history.Upsert, w.some(keys, pick(w.random, 1, 1, 3)))
	case share < 63:
		return w.insert(t, history.InsertIgnore, w.some(keys, 1))
	case share < 68:
		return w.insert(t, history.Insert, w.some(keys, 1))
	case share < 76:
		s := w.newWrite(t, history.Insert, w.some(keys, 2))
		for _, key := range s.Keys {
			s.copy = append(s.copy, w.drawRow(s, key))
		}
		return s
	case share < 82:
		return w.touch(t, pick(w.random, keys...), inBlock)
	}
	return w.delete(t, pick(w.random, keys...), inBlock)
}

func (w *writer) insert(t *table, kind history.Kind, keys []int) statement {
	s := w.newWrite(t, kind, keys)
	var tuples []string
	for _, key := range keys {
		var parameters []string
		for _, value := range w.drawRow(s, key) {
			s.args = append(s.args, value)
			parameters = append(parameters, fmt.Sprint("$", len(s.args)))
		}
		tuples = append(tuples, "("+strings.Join(parameters, ", ")+")")
	}
	conflict := map[history.Kind]string{
		history.InsertIgnore: "ON CONFLICT (id) DO NOTHING",
		history.Upsert:       "ON CONFLICT (id) DO UPDATE SET log = " + t.name + ".log || excluded.log, a = excluded.a, u = excluded.u",
	}[kind]
	s.sql = fmt.Sprintf("INSERT INTO %s VALUES %s %s RETURNING %s", t.name, strings.Join(tuples, ", "), conflict, rowColumns)
	return s
}

// update changes the log, and often nothing else that an index holds.
func (w *writer) update(t *table, key int) statement {
	s := w.newWrite(t, history.Update, []int{key})
	s.args = []any{key, string(history.Entry(s.Token))}
	assignments := "log = log || $2"
	values := w.drawRow(s, key)[3:]
	for i, column := range []string{"a", "b", "u", "w"} {
		if oneIn(w.random, 3) {
			s.args = append(s.args, values[i])
			assignments += fmt.Sprintf(", %s = $%d", column, len(s.args))
		}
	}
	s.sql = fmt.Sprintf("UPDATE %s SET %s WHERE id = $1 RETURNING %s", t.name, assignments, rowColumns)
	return s
}

// makeFail makes a write fail in its RETURNING clause, once it has a row to return.
func (s statement) makeFail() statement {
	if s.copy == nil && s.Kind.Writes() {
		s.sql, s.mustFail = s.sql+", 1 / (id - id)", true
	}
	return s
}

func (w *writer) touch(t *table, key int, inBlock bool) statement {
	s := statement{Step: &history.Step{Kind: history.Touch, Keys: []int{key}}, table: t, args: []any{key}}
	s.sql = fmt.Sprintf("UPDATE %s SET a = a, b = b WHERE id = $1 RETURNING %s", t.name, rowColumns)
	if inBlock && oneIn(w.random, 2) {
		s.sql = fmt.Sprintf("SELECT %s FROM %s WHERE id = $1 FOR UPDATE", rowColumns, t.name)
	}
	return s
}

// delete returns a DELETE. In autocommit it names the life of the row that it deletes.
// Otherwise a delete whose answer was lost could explain any later loss of that key.
func (w *writer) delete(t *table, key int, inBlock bool) statement {
	s := w.newWrite(t, history.Delete, []int{key})
	condition := "id = $1"
	s.args = []any{key}
	if !inBlock {
		life, seen := w.lives.Load(key)
		if !seen {
			return w.read(t, key)
		}
		s.Life = life.(int64)
		condition, s.args = "id = $1 AND life = $2", append(s.args, s.Life)
	}
	s.sql = fmt.Sprintf("DELETE FROM %s WHERE %s RETURNING %s", t.name, condition, rowColumns)
	return s
}

func (w *writer) drawA() int { return w.random.IntN(41) - 20 }

// drawRow returns a value for each column. Private rows get no unique values, which could make
// them conflict with other writers.
func (w *writer) drawRow(s statement, key int) []any {
	var a, u, rare any
	if !oneIn(w.random, 8) {
		a = w.drawA()
	}
	if s.table.skewed && oneIn(w.random, 2) {
		a = pick(w.random, commonValues...)
	}
	b := pick[any](w.random, nil, "", "a", "ab", "Ab", "AB", "a b", "z", "Zebra", "é")
	if s.table.hasUniqueIndex && slices.Contains(s.table.hot(), key) && oneIn(w.random, 2) {
		u = 1 + w.random.IntN(uniqueValues)
	}
	if slices.Contains(s.table.cold(), key) && oneIn(w.random, 7) {
		rare = 1 + w.random.IntN(rareValues)
	}
	return []any{key, s.Token, string(history.Entry(s.Token)), a, b, u, rare}
}
