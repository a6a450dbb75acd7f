package table

import (
	"context"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/resource/quota"
	"ledgerline/internal/schema/catalog"
)

// firstOfWideRows reads the first row of a scan of rows of 100 KB, without waiting long for memory.
func (f *fixture) firstOfWideRows(scan Scan) error {
	name := f.createTable()
	for id := range int64(8) {
		check(f.load(name, newRow(id, 0, 0, strings.Repeat("x", 100<<10))))
	}
	s := f.statement()
	scan.Table, scan.Columns = s.Schema().Table(catalog.InPublic(name)), allColumns
	scan.Index = scan.Table.Primary()
	ctx, cancel := context.WithTimeout(f.ctx, 25*time.Second)
	defer cancel()
	row, err := must(s.Scan(&scan)).Next(ctx)
	if err == nil && (row == nil || format(row.Values, []int{a}) != "0") {
		f.t.Error("the first row is missing")
	}
	return err
}

func TestAScanIsNotLongBecauseItsFirstPagesWereWithheld(t *testing.T) {
	t.Parallel()
	f := start(t)
	f.scanMemory = quota.New(0)
	if err := f.firstOfWideRows(Scan{Ranges: []Range{{}}, Ordered: true, Limit: 1}); err != nil {
		t.Error(err)
	}
}

func TestIdleCursorsDoNotKeepOthersFromAnOrdinaryRow(t *testing.T) {
	t.Parallel()
	f := start(t)
	f.wideMemory.Charge(f.wideMemory.Limit())
	if err := f.firstOfWideRows(Scan{Ranges: []Range{{Equal: newRow(0, 0, 0, "")[:2]}}}); err != nil {
		t.Error(err)
	}
}
