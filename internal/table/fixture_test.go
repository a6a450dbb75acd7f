package table

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/kv/txn/txntest"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/schema/lease"
	"ledgerline/internal/table/pushdown"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A fixture is a DB on real shards, with a real lease from a real etcd.
type fixture struct {
	*DB
	t      testing.TB
	ctx    context.Context
	plane  *control.Plane
	tables int
}

const testShards = 5

func start(t testing.TB) *fixture { return startOn(t, testShards) }

func startOn(t testing.TB, shards int) *fixture {
	f := &fixture{t: t, ctx: t.Context(), plane: controltest.Start(t).Join(control.Config{})}
	time := clock.Local()
	txns := txntest.Start(t, shards, time, pushdown.Evaluator{})
	leases := lease.Start(lease.Config{Plane: f.plane, Clock: time})
	t.Cleanup(leases.Close)
	f.DB = New(Config{Txns: txns, Clock: time, Leases: leases, BufferBytes: 1 << 30, CommitBytes: 1 << 30, ScanBytes: 1 << 30})
	return f
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func (f *fixture) wantCode(code pgerr.Code, err error) {
	f.t.Helper()
	if !pgerr.Is(err, code) {
		f.t.Fatalf("got %v, want SQLSTATE %s", err, code)
	}
}

// publish makes a new schema version, and waits until the node leases it.
func (f *fixture) publish(change func(*catalog.Edit)) {
	edit := must(f.leases.Newest(f.ctx)).Edit()
	change(edit)
	check(catalog.Commit(f.ctx, f.plane, edit))
	must(f.leases.Newest(f.ctx))
	check(f.leases.AwaitVersion(f.ctx, edit.Schema().Version))
}

// Every table of these tests has the same columns. Its primary key is (a, b).
const a, b, c, d = 0, 1, 2, 3

var testColumns = []catalog.Column{
	{Name: "a", Type: datum.Int8.Type()}, {Name: "b", Type: datum.Int8.Type()},
	{Name: "c", Type: datum.Int8.Type()}, {Name: "d", Type: datum.Text.Type()},
}

func column(slot int) *expr.Expr { return expr.NewColumn(slot, testColumns[slot].Type) }

func compare(slot int, op expr.Op, value datum.Datum) *expr.Expr {
	return expr.NewCompare(op, column(slot), expr.NewConst(value, testColumns[slot].Type))
}

func keysOn(slots ...int) (keys []catalog.Key) {
	for _, slot := range slots {
		keys = append(keys, catalog.Key{Expr: column(slot)})
	}
	return keys
}

func newRow(a, b, c int64, d string) []datum.Datum {
	return []datum.Datum{datum.NewInt(a), datum.NewInt(b), datum.NewInt(c), datum.NewText(d)}
}

func (f *fixture) createTable(indexes ...*catalog.Index) (name string) {
	return f.createTableWith(&catalog.Index{Keys: keysOn(a, b)}, indexes...)
}

func (f *fixture) createTableWith(primary *catalog.Index, indexes ...*catalog.Index) (name string) {
	f.tables++
	definition := &catalog.Table{Name: fmt.Sprint("t", f.tables), Columns: slices.Clone(testColumns), Indexes: indexes}
	check(definition.Complete(primary))
	f.publish(func(e *catalog.Edit) { e.AddTable(definition) })
	return definition.Name
}

func (f *fixture) table(name string) *catalog.Table {
	return must(f.leases.Newest(f.ctx)).Table(catalog.InPublic(name))
}

// insert runs one INSERT in a transaction.
func (f *fixture) insert(t *Txn, table string, rows ...[]datum.Datum) error {
	s := must(t.Statement(f.ctx))
	for _, row := range rows {
		if err := s.Insert(s.Schema().Table(catalog.InPublic(table)), row); err != nil {
			return err
		}
	}
	return s.Finish(f.ctx)
}

// load runs one INSERT that autocommits.
func (f *fixture) load(table string, rows ...[]datum.Datum) error {
	t := f.Begin(txn.ReadCommitted, true)
	defer t.Rollback()
	if err := f.insert(t, table, rows...); err != nil {
		return err
	}
	_, err := t.Commit(f.ctx)
	return err
}

// statement returns the first statement of a transaction that ends with the test.
func (f *fixture) statement() *Statement {
	t := f.Begin(txn.ReadCommitted, true)
	f.t.Cleanup(t.Rollback)
	return must(t.Statement(f.ctx))
}

// drain returns the rest of a scan's rows, as text.
func (f *fixture) drain(rows *Rows, columns []int) (all []string, err error) {
	for {
		row, err := rows.Next(f.ctx)
		if row == nil {
			return all, err
		}
		all = append(all, format(row.Values, columns))
	}
}

var allColumns = []int{a, b, c, d}

func format(row []datum.Datum, columns []int) string {
	var values []string
	for _, slot := range columns {
		values = append(values, datum.Format(testColumns[slot].Type, row[slot]))
	}
	return strings.Join(values, ",")
}

// stored returns the keys of an index's committed entries, whatever its state.
func (f *fixture) stored(table string, position int) (keys []string) {
	s := f.statement()
	compiled := f.compile(f.table(table))
	p := path{Scan: &Scan{Ordered: true}, index: compiled.Index(compiled.Indexes[position].ID)}
	for _, e := range must(s.newMergeSource(p, []span{{}}, nil).next(f.ctx, maxBatch)) {
		description := p.index.Describe(e.Key)
		keys = append(keys, description.Values+" -> "+description.PrimaryKey)
	}
	return keys
}
