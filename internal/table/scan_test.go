package table

import (
	"math"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
)

func integers(values ...int64) (datums []datum.Datum) {
	for _, value := range values {
		datums = append(datums, datum.NewInt(value))
	}
	return datums
}

func TestOnlyTheShardsThatCanHoldARangeAreAsked(t *testing.T) {
	t.Parallel()
	f := start(t)
	table := f.table(f.createTable(&catalog.Index{Keys: keysOn(c)}, &catalog.Index{Keys: keysOn(c), Local: true}))
	primary, global, local := table.Indexes[0], table.Indexes[1], table.Indexes[2]
	for name, want := range map[string]struct {
		index  *catalog.Index
		in     Range
		shards int
	}{
		"a routing value":      {primary, Range{Equal: integers(1)}, 1},
		"a short range":        {global, Range{Low: Bound{integers(1), true}, High: Bound{integers(3), true}}, 1},
		"an empty range":       {global, Range{Low: Bound{integers(1), true}, High: Bound{integers(2), true}}, 0},
		"the widest range":     {global, Range{Low: Bound{Values: integers(math.MinInt64)}, High: Bound{Values: integers(math.MaxInt64)}}, testShards},
		"an open range":        {global, Range{Low: Bound{Values: integers(1)}}, testShards},
		"IS NULL":              {global, Range{Equal: []datum.Datum{datum.Null}}, testShards},
		"a local index":        {local, Range{Equal: integers(1)}, testShards},
		"the same, with a row": {local, Range{Equal: integers(1, 2)}, 1},
	} {
		if got := must(f.statement().Explain(f.ctx, &Scan{Table: table, Index: want.index, Ranges: []Range{want.in}})).Shards; got != want.shards {
			t.Errorf("%s: %d shards, want %d", name, got, want.shards)
		}
	}
}

func TestAnEntryWithoutItsRowIsAnError(t *testing.T) {
	t.Parallel()
	f := start(t)
	name := f.createTable(&catalog.Index{Keys: keysOn(c)})
	check(f.load(name, newRow(1, 1, 7, "")))
	table := f.table(name)
	primary := f.compile(table).Primary
	vandal := txn.Write{Key: must(f.locate(primary, appendFields(nil, primary, 0, integers(1, 1)))), Op: txn.Delete}
	lease := txn.SchemaLease{Version: f.statement().Schema().Version, End: math.MaxInt64}
	must(f.txns.Begin(txn.ReadCommitted).Commit(f.ctx, txn.Batch{Lease: lease, Writes: []txn.Write{vandal}}))

	_, err := must(f.statement().Scan(&Scan{Table: table, Index: table.Indexes[1], Ranges: []Range{{}}, Whole: true})).Next(f.ctx)
	f.wantCode(pgerr.IndexCorrupted, err)
}

func TestASnapshotCannotUseAnIndexThatIsYounger(t *testing.T) {
	t.Parallel()
	f := start(t)
	name := f.createTable()
	old := f.Begin(txn.RepeatableRead, false)
	defer old.Rollback()
	snapshot := must(old.Statement(f.ctx)).Snapshot()
	f.addIndex(name, &catalog.Index{Keys: keysOn(c), ReadableAt: snapshot + 1}, catalog.Readable)
	table := f.table(name)
	scan := &Scan{Table: table, Index: table.Indexes[1], Ranges: []Range{{}}}
	if _, err := must(old.Statement(f.ctx)).Scan(scan); err == nil {
		t.Error("the old snapshot was given the index")
	}
	must(f.statement().Scan(scan))
}

func TestAScanStopsWhenTheNodeHasNoLease(t *testing.T) {
	t.Parallel()
	f := start(t)
	name := f.createTable()
	check(f.load(name, newRow(1, 1, 0, ""), newRow(1, 2, 0, ""), newRow(1, 3, 0, "")))
	table, s := f.table(name), f.statement()
	long := must(s.Scan(&Scan{Table: table, Index: table.Primary(), Ranges: []Range{{Equal: integers(1)}}, Limit: 1}))
	point := must(s.Scan(&Scan{Table: table, Index: table.Primary(), Ranges: []Range{{Equal: integers(1, 1)}}}))
	must(long.Next(f.ctx))
	f.leases.Close()
	for _, rows := range []*Rows{long, point} {
		_, err := rows.Next(f.ctx)
		f.wantCode(pgerr.CannotConnectNow, err)
	}
}

func TestAnOpenScanDoesNotSeeLaterStatements(t *testing.T) {
	t.Parallel()
	f := start(t)
	name := f.createTable(&catalog.Index{Keys: keysOn(c)})
	table, writer := f.table(name), f.Begin(txn.ReadCommitted, false)
	defer writer.Rollback()
	check(f.insert(writer, name, newRow(1, 1, 1, "before")))
	portal := must(writer.Statement(f.ctx))
	check(f.load(name, newRow(2, 2, 2, "by another")))
	check(f.insert(writer, name, newRow(3, 3, 3, "after")))
	rows := must(portal.Scan(&Scan{Table: table, Index: table.Indexes[1], Ranges: []Range{{}}, Whole: true}))
	if got := strings.Join(must(f.drain(rows, []int{d})), "; "); got != "before" {
		t.Errorf("got %s", got)
	}
}

func BenchmarkReadByKey(bench *testing.B) {
	f := start(bench)
	name := f.createTable()
	check(f.load(name, newRow(1, 1, 1, strings.Repeat("x", 120))))
	table := f.table(name)
	scan := &Scan{Table: table, Index: table.Primary(), Ranges: []Range{{Equal: integers(1, 1)}}, Columns: allColumns}
	bench.ReportAllocs()
	for bench.Loop() {
		t := f.Begin(txn.ReadCommitted, true)
		must(must(must(t.Statement(f.ctx)).Scan(scan)).Next(f.ctx))
		must(t.Commit(f.ctx))
	}
}

func BenchmarkLoad(bench *testing.B) {
	f := start(bench)
	name, note := f.createTable(&catalog.Index{Keys: keysOn(c)}, &catalog.Index{Keys: keysOn(b, c)}), strings.Repeat("x", 120)
	rows, next := make([][]datum.Datum, 20_000), int64(0)
	for bench.Loop() {
		for i := range rows {
			next++
			rows[i] = newRow(next, next*7919%10007, next*104729%1000003, note)
		}
		check(f.load(name, rows...))
	}
	bench.ReportMetric(float64(next)/bench.Elapsed().Seconds(), "rows/s")
}

func TestAScanThatReadsAheadEndsWithItsTransaction(t *testing.T) {
	t.Parallel()
	f := start(t)
	name := f.createTable()
	const count = 4 * minRoundBytes / 100
	var rows [][]datum.Datum
	for n := range int64(count) {
		rows = append(rows, newRow(n, 0, n, strings.Repeat("x", 500)))
	}
	check(f.load(name, rows...))
	table, s := f.table(name), f.statement()
	scan := must(s.Scan(&Scan{Table: table, Index: table.Primary(), Ranges: []Range{{}}, Whole: true, Certain: count}))
	for scan.stored.ahead == nil {
		if must(scan.Next(f.ctx)) == nil {
			t.Fatal("no round was read ahead")
		}
	}
	s.txn.Rollback()
	if scan.stored.ahead != nil || f.scanMemory.Used() != 0 {
		t.Error("the scan goes on")
	}
}
