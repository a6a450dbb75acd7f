package table

import (
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

func TestADuplicateNamesNoTemporaryIndexOfAReindex(t *testing.T) {
	text := datum.Text.Type()
	definition := &catalog.Table{Name: "t", Columns: []catalog.Column{{Name: "email", Type: text}}}
	definition.Indexes = []*catalog.Index{{Name: "by_email", Unique: true, Keys: []catalog.Key{{Expr: expr.NewColumn(0, text)}}}}
	if err := definition.Complete(nil); err != nil {
		t.Fatal(err)
	}
	edit := catalog.Empty().Edit()
	table := edit.AddTable(definition)
	wantName := func(refusing base.IndexID) {
		t.Helper()
		index := codec.NewTable(edit.Schema().TableByID(table.ID)).Index(refusing)
		if got := pgerr.From(errDuplicate(edit.Schema(), index, nil)).Constraint; got != "by_email" {
			t.Errorf("the error names %s", got)
		}
	}
	old := table.Indexes[1]
	next := edit.AddIndex(table.ID, old.Successor(edit.Schema()), catalog.Readable)
	wantName(next.ID)
	edit.Swap(next.ID)
	edit.SetIndex(old.ID, func(ix *catalog.Index) { ix.State = ix.State.Down() })
	wantName(old.ID)
}
