package table

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// modelIndexes has one index of each form. The first is the unique one.
func modelIndexes() []*catalog.Index {
	descending := []catalog.Key{{Expr: column(c), Order: datum.Order{Desc: true, NullsFirst: true}}, {Expr: column(d), Order: datum.Order{Desc: true}}}
	return []*catalog.Index{
		{Keys: keysOn(d, c), Unique: true, Routing: []int{0, 1}},
		{Keys: descending},
		{Keys: keysOn(c), Include: []int{d}, Local: true},
		{Keys: keysOn(b), Predicate: compare(c, expr.Greater, datum.NewInt(0))},
		{Keys: []catalog.Key{{Expr: expr.NewIsNull(column(d))}, {Expr: column(c), Order: datum.Order{NullsFirst: true}}}, Routing: []int{1}},
	}
}

// createRangedTable makes a table whose primary key, and most of whose indexes, are routed by range.
func (f *fixture) createRangedTable(t *rapid.T) string {
	width := func() int64 { return rapid.SampledFrom([]int64{1, 2, 20, 256, math.MaxInt64}).Draw(t, "width") }
	indexes := modelIndexes()
	indexes[0] = &catalog.Index{Keys: keysOn(c, d), Unique: true, BucketWidth: width()}
	indexes[1].BucketWidth, indexes[3].BucketWidth = width(), width()
	indexes[3].Heavy = []catalog.HeavyValue{{Hash: codec.Bucket(0).HeavyHash(), Parts: 40}}
	return f.createTableWith(&catalog.Index{Keys: keysOn(a, b), BucketWidth: width()}, indexes...)
}

// A model is a table as a map, with a transaction's savepoints as copies of it.
type model struct {
	*fixture
	name      string
	txn       *Txn
	rows      modelTable
	committed modelTable
	undo      []func()
}

type modelTable map[[2]int64][]datum.Datum

func keyOf(row []datum.Datum) [2]int64 { return [2]int64{row[a].Int(), row[b].Int()} }

// TestEveryReadAgreesWithAModel runs random transactions, and reads in every
// way and through every index before and after they commit.
func TestEveryReadAgreesWithAModel(t *testing.T) {
	t.Parallel()
	few, many := start(t), startOn(t, MaxWindowShards+2) // enough for windows
	run := func(t *rapid.T, f *fixture, name string) {
		m := &model{fixture: f, name: name, rows: modelTable{}, committed: modelTable{}}
		m.begin(t)
		defer func() { m.txn.Rollback() }()
		t.Repeat(map[string]func(*rapid.T){
			"insert": m.insert, "insert again": m.insert, "upsert": m.upsert, "update": m.update, "delete": m.delete,
			"commit": m.commit, "rollback": m.rollback, "savepoint": m.savepoint, "": m.read,
		})
		m.commit(t)
		for range 10 {
			m.read(t)
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		run(t, few, few.createTable(modelIndexes()...))
		if rapid.IntRange(0, 3).Draw(t, "by range too") == 3 {
			run(t, many, many.createRangedTable(t))
		}
	})
}

func (m *model) begin(t *rapid.T) {
	m.txn, m.undo = m.Begin(txn.Isolation(rapid.IntRange(0, 2).Draw(t, "isolation")), false), nil
	m.rows = maps.Clone(m.committed)
}

func (m *model) commit(t *rapid.T) {
	must(m.txn.Commit(m.ctx))
	m.committed = m.rows
	m.begin(t)
}

func (m *model) savepoint(*rapid.T) {
	savepoint, rows := m.txn.Savepoint(), maps.Clone(m.rows)
	m.undo = append(m.undo, func() { m.txn.RollbackTo(savepoint); m.rows = maps.Clone(rows) })
}

func (m *model) rollback(t *rapid.T) {
	if len(m.undo) == 0 {
		m.txn.Rollback()
		m.begin(t)
		return
	}
	m.undo = m.undo[:rapid.IntRange(1, len(m.undo)).Draw(t, "savepoint")]
	m.undo[len(m.undo)-1]()
}

func drawValue(t *rapid.T, typ datum.Type, nullable bool) datum.Datum {
	switch n := rapid.IntRange(-3, 4).Draw(t, "value"); {
	case n == 4 && nullable:
		return datum.Null
	case typ.Is(datum.Bool):
		return datum.NewBool(n%2 == 0)
	case typ.Is(datum.Text):
		return datum.NewText([]string{"", "\x01", "a", "a\x01", "aa", "b", "é", "z"}[n+3])
	default:
		return datum.NewInt([]int64{-257, -1, 0, 1, 2, 3, 255, 256}[n+3])
	}
}

func drawRow(t *rapid.T) (row []datum.Datum) {
	for slot, column := range testColumns {
		row = append(row, drawValue(t, column.Type, slot >= c))
	}
	return row
}

// write runs a statement that, in the model, leaves the given rows.
func (m *model) write(t *rapid.T, rows [][]datum.Datum, run func(*Statement, *catalog.Table) error) {
	after, values, duplicate := modelTable{}, map[string]bool{}, false
	for _, row := range rows {
		value := format(row, []int{c, d})
		duplicate = duplicate || after[keyOf(row)] != nil || values[value]
		after[keyOf(row)], values[value] = row, !row[c].IsNull() && !row[d].IsNull()
	}
	savepoint, s := m.txn.Savepoint(), must(m.txn.Statement(m.ctx))
	err := run(s, s.Schema().Table(catalog.InPublic(m.name)))
	if err == nil {
		err = s.Finish(m.ctx)
	}
	switch {
	case duplicate && pgerr.Is(err, pgerr.UniqueViolation):
		m.txn.RollbackTo(savepoint)
	case !duplicate && err == nil:
		m.rows = after
	default:
		t.Fatalf("the statement ended in %v; a duplicate: %v", err, duplicate)
	}
}

func (m *model) insert(t *rapid.T) {
	rows := rapid.SliceOfN(rapid.Custom(drawRow), 1, 4).Draw(t, "rows")
	m.write(t, slices.AppendSeq(slices.Clone(rows), maps.Values(m.rows)), func(s *Statement, table *catalog.Table) (err error) {
		for i := 0; i < len(rows) && err == nil; i++ {
			err = s.Insert(table, rows[i])
		}
		return err
	})
}

// upsert is INSERT ... ON CONFLICT DO NOTHING, over both unique indexes.
func (m *model) upsert(t *rapid.T) {
	rows := rapid.SliceOfN(rapid.Custom(drawRow), 1, 12).Draw(t, "rows")
	after := slices.Collect(maps.Values(m.rows))
	for _, row := range rows {
		if !slices.ContainsFunc(after, func(other []datum.Datum) bool { return conflicts(row, other) }) {
			after = append(after, row)
		}
	}
	m.write(t, after, func(s *Statement, table *catalog.Table) error {
		if rapid.Bool().Draw(t, "reserve") {
			check(s.Reserve(m.ctx, table, table.Indexes[:2], rows))
		}
		for _, row := range rows {
			other, own, err := s.Conflict(m.ctx, table, table.Indexes[:2], row)
			check(err)
			if other == nil {
				check(s.Insert(table, row))
			} else if !conflicts(row, other.Values) || own != (m.rows[keyOf(other.Values)] == nil) {
				t.Fatalf("%v conflicts with %v; own: %v", row, other.Values, own)
			}
		}
		return nil
	})
}

func conflicts(x, y []datum.Datum) bool {
	return keyOf(x) == keyOf(y) || !x[c].IsNull() && !x[d].IsNull() && x[c] == y[c] && x[d] == y[d]
}

func (m *model) delete(t *rapid.T) {
	if rapid.IntRange(0, 2).Draw(t, "one in three") == 0 {
		m.change(t, func([]datum.Datum) []datum.Datum { return nil })
	}
}

func (m *model) update(t *rapid.T) {
	slot, source := rapid.IntRange(a, d).Draw(t, "column"), drawRow(t)
	shift := slot != d && rapid.Bool().Draw(t, "shift")
	m.change(t, func(old []datum.Datum) []datum.Datum {
		row := slices.Clone(old)
		row[slot] = source[slot]
		if shift {
			row[slot] = datum.NewInt(old[slot].Int() + 1)
		}
		return row
	})
}

// change updates or deletes the rows of a random scan, as it goes.
func (m *model) change(t *rapid.T, to func([]datum.Datum) []datum.Datum) {
	scan := m.drawScan(t)
	scan.Lock = &Locking{}
	after := maps.Clone(m.rows)
	var changed [][]datum.Datum
	for _, row := range m.expect(scan) {
		delete(after, keyOf(row))
		if to(row) != nil {
			changed = append(changed, to(row))
		}
	}
	m.write(t, slices.AppendSeq(changed, maps.Values(after)), func(s *Statement, table *catalog.Table) error {
		rows := must(s.Scan(scan))
		for row := must(rows.Next(m.ctx)); row != nil; row = must(rows.Next(m.ctx)) {
			if values := to(row.Values); values == nil && !must(s.Delete(table, row.Ref)) || values != nil && !must(s.Update(table, row.Ref, values, len(values))) {
				t.Fatalf("met %v twice", row.Values)
			}
		}
		return nil
	})
}

func (m *model) read(t *rapid.T) {
	scan, s := m.drawScan(t), must(m.txn.Statement(m.ctx))
	var want []string
	counts := map[datum.Datum]int64{}
	for _, row := range m.expect(scan) {
		want = append(want, format(row, scan.Columns))
		counts[row[c]]++
	}
	got := must(m.drain(must(s.Scan(scan)), scan.Columns))
	if !scan.Ordered {
		slices.Sort(got)
		slices.Sort(want)
	}
	if !slices.Equal(got, want) {
		t.Fatalf("%+v of %s:\ngot  %q\nwant %q", scan, scan.Index.Name, got, want)
	}
	rows, offset := must(s.Scan(scan)), rapid.Int64Range(1, 4).Draw(t, "offset")
	skipped := must(rows.Skip(m.ctx, offset))
	rest := must(m.drain(rows, scan.Columns))
	if int(skipped)+len(rest) != len(want) || scan.Ordered && !slices.Equal(rest, want[skipped:]) ||
		scan.Filter == nil && skipped != min(offset, int64(len(want))) {
		t.Fatalf("%+v of %s, after skipping %d of %d:\ngot  %q\nwant the rest of %q", scan, scan.Index.Name, skipped, offset, rest, want)
	}
	count := expr.Aggregate{Name: "count", Type: datum.Int8.Type()}
	check(s.Aggregate(m.ctx, scan, []*expr.Expr{column(c)}, []expr.Aggregate{count}, func(group []datum.Datum, partials []byte) error {
		accumulator := count.NewAccumulator()
		must(accumulator.Merge(partials))
		counts[group[0]] -= must(accumulator.Result()).Int()
		if counts[group[0]] == 0 {
			delete(counts, group[0])
		}
		return nil
	}))
	if len(counts) > 0 {
		t.Fatalf("%+v of %s: the counts by group are short by %v", scan, scan.Index.Name, counts)
	}
}

func (m *model) drawScan(t *rapid.T) *Scan {
	table := must(m.txn.Statement(m.ctx)).Schema().Table(catalog.InPublic(m.name))
	scan := &Scan{
		Table: table, Index: table.Indexes[rapid.IntRange(0, len(table.Indexes)-1).Draw(t, "index")],
		Columns: rapid.SliceOfN(rapid.IntRange(a, d), 0, 4).Draw(t, "columns"),
		Ordered: rapid.Bool().Draw(t, "ordered"), Limit: rapid.Int64Range(0, 3).Draw(t, "limit"),
	}
	scan.Reverse = scan.Ordered && rapid.Bool().Draw(t, "reverse")
	for _, slot := range rapid.SliceOfN(rapid.IntRange(a, d), 0, 2).Draw(t, "filter") {
		scan.Filter = expr.NewAnd(scan.Filter, compare(slot, expr.NotEqual, drawValue(t, testColumns[slot].Type, false)))
	}
	for range rapid.IntRange(1, 3).Draw(t, "ranges") {
		scan.Ranges = append(scan.Ranges, m.drawRange(t, m.compile(table).Index(scan.Index.ID).Fields))
	}
	return scan
}

func (m *model) drawRange(t *rapid.T, fields []catalog.Key) (r Range) {
	// Equality is on a row that exists, if there is one, or it would rarely match.
	like := drawRow(t)
	if rows := slices.SortedFunc(maps.Values(m.rows), byFields(keysOn(a, b))); len(rows) > 0 && rapid.IntRange(0, 3).Draw(t, "exists") > 0 {
		like = rapid.SampledFrom(rows).Draw(t, "like")
	}
	for _, field := range fields[:rapid.IntRange(0, len(fields)).Draw(t, "equal")] {
		r.Equal = append(r.Equal, must(field.Expr.Eval(nil, like)))
	}
	if rest := fields[len(r.Equal):]; len(rest) > 0 {
		r.NotNull = rapid.Bool().Draw(t, "not null")
		for _, bound := range []*Bound{&r.Low, &r.High} {
			for i := range rapid.IntRange(0, min(2, len(rest))).Draw(t, "bound") {
				if i == 0 || rest[i].Order.Desc == rest[0].Order.Desc && rest[i].Expr.Equal(column(b)) {
					bound.Values = append(bound.Values, drawValue(t, rest[i].Expr.Type, false))
				}
			}
			bound.Exclusive = rapid.Bool().Draw(t, "exclusive")
		}
	}
	return r
}

// expect returns a scan's rows in order, from values alone: it encodes nothing.
func (m *model) expect(scan *Scan) (rows [][]datum.Datum) {
	fields := m.compile(scan.Table).Index(scan.Index.ID).Fields
	for _, row := range m.rows {
		var values []datum.Datum
		for _, field := range fields {
			values = append(values, must(field.Expr.Eval(nil, row)))
		}
		inRange := slices.ContainsFunc(scan.Ranges, func(r Range) bool { return contains(r, values) })
		if inRange && must(expr.NewAnd(scan.Filter, scan.Index.Predicate).Holds(nil, row)) {
			rows = append(rows, row)
		}
	}
	slices.SortFunc(rows, byFields(fields))
	if scan.Reverse {
		slices.Reverse(rows)
	}
	return rows
}

func contains(r Range, values []datum.Datum) bool {
	if !slices.Equal(r.Equal, values[:len(r.Equal)]) {
		return false
	}
	values = values[len(r.Equal):]
	within := func(bound Bound, side int) bool {
		order := slices.CompareFunc(values[:len(bound.Values)], bound.Values, datum.Compare)
		return len(bound.Values) == 0 || !values[0].IsNull() && (cmp.Compare(order, 0) == side || order == 0 && !bound.Exclusive)
	}
	return within(r.Low, 1) && within(r.High, -1) && !(r.NotNull && values[0].IsNull())
}

func byFields(fields []catalog.Key) func(x, y []datum.Datum) int {
	return func(x, y []datum.Datum) int {
		for _, field := range fields {
			left, right := must(field.Expr.Eval(nil, x)), must(field.Expr.Eval(nil, y))
			order := datum.Compare(left, right)
			if hasNull := left.IsNull() || right.IsNull(); hasNull && field.Order.NullsFirst || !hasNull && field.Order.Desc {
				order = -order
			}
			if order != 0 {
				return order
			}
		}
		return 0
	}
}

func TestLongScansCrossPagesAndWaves(t *testing.T) {
	t.Parallel()
	f := start(t)
	name := f.createTable(&catalog.Index{Keys: keysOn(c)})
	const count = 3 * testShards * maxPageEntries / 2
	var rows [][]datum.Datum
	var each []Range
	for n := range int64(count) {
		rows = append(rows, newRow(n, 0, n, ""))
		if n%40 == 0 {
			each = append(each, Range{Low: Bound{Values: []datum.Datum{datum.NewInt(n)}}, High: Bound{[]datum.Datum{datum.NewInt(n + 40)}, true}})
		}
	}
	// Each of the first waves finds too few entries for a batch.
	const short = 8 * maxStreams
	sparse := []Range{{Low: Bound{Values: integers(short)}}}
	for n := range int64(short) {
		sparse = append(sparse, Range{Equal: integers(n)})
	}
	check(f.load(name, rows...))
	table := f.table(name)
	for _, scan := range []Scan{
		{Index: table.Indexes[0], Ranges: []Range{{}}},
		{Index: table.Indexes[0], Ranges: []Range{{}}, Certain: count},
		{Index: table.Indexes[1], Ranges: []Range{{}}, Ordered: true, Certain: count / 2},
		{Index: table.Indexes[0], Ranges: []Range{{}}, Ordered: true, Limit: 1},
		{Index: table.Indexes[0], Ranges: []Range{{}}, Ordered: true, Limit: count / 2, Certain: count / 2},
		{Index: table.Indexes[0], Ranges: each, Ordered: true, Reverse: true},
		{Index: table.Indexes[1], Ranges: each, Limit: 1},
		{Index: table.Indexes[1], Ranges: sparse, Ordered: true, Certain: count, Whole: true},
		{Index: table.Indexes[1], Ranges: []Range{{}}, Ordered: true, Reverse: true, Whole: true},
	} {
		scan.Table, scan.Columns = table, []int{c}
		seen, rows := make([]bool, count), must(f.statement().Scan(&scan))
		for i := range int64(count) {
			row := must(rows.Next(f.ctx))
			n := row.Values[c].Int()
			if seen[n] || scan.Ordered && !scan.Reverse && n != i || scan.Reverse && n != count-1-i {
				t.Fatalf("%s: row %d is %d", fmt.Sprint(scan.Index.Name, scan.Ordered, scan.Reverse), i, n)
			}
			seen[n] = true
		}
		if must(rows.Next(f.ctx)) != nil {
			t.Fatal("too many rows")
		}
	}
}
