package ddl

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
)

func TestIndexesThatAnEarlierNodeCouldNotMaintainWaitForTheUpgrade(t *testing.T) {
	table := &catalog.Table{Name: "t", Columns: []catalog.Column{{Name: "s", Type: datum.Text.Type()}}}
	for _, keys := range []string{"USING gin ((ARRAY[s]))", "USING gist (s gist_trgm_ops)", "((s::tsvector))", "(similarity(s, 'a'))"} {
		tree, err := syntax.Parse("CREATE INDEX ON t " + keys)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Index(tree.GetIndexStmt(), table, &bind.Binder{Version: wire.V5}); !pgerr.Is(err, pgerr.NotInPrerequisiteState) {
			t.Errorf("%s before the upgrade: %v", keys, err)
		}
		if _, err := Index(tree.GetIndexStmt(), table, &bind.Binder{Version: wire.V6}); err != nil {
			t.Errorf("%s after the upgrade: %v", keys, err)
		}
	}
}
