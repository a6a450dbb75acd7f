package catalog

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/tier"
)

func TestTheCatalogHasLimits(t *testing.T) {
	// padded has a definition of a little over the given size.
	padded := func(name string, bytes int) *Table {
		table := orders(t, name, nil)
		table.Columns[0].Name = strings.Repeat("x", bytes)
		return table
	}
	const indexesEach, bytesEach = 10, 500_000
	indexed := func(name string) *Table {
		var constraints []*Index
		for i := range indexesEach - 1 {
			constraints = append(constraints, &Index{Name: fmt.Sprint(name, "_", i), Keys: keys(1)})
		}
		return orders(t, name, nil, constraints...)
	}
	for want, c := range map[string]struct {
		fit   int
		table func(name string) *Table
	}{
		"at most 10000 tables":   {maxTables, func(name string) *Table { return orders(t, name, nil) }},
		"at most 30000 indexes":  {maxIndexes / indexesEach, indexed},
		"all tables and indexes": {maxCatalogBytes / bytesEach, func(name string) *Table { return padded(name, bytesEach) }},
	} {
		e := Empty().Edit()
		for i := range c.fit - 1 {
			e.AddTable(c.table(fmt.Sprint("t", i)))
		}
		add := func(name string) func(*Edit) TableID {
			return func(e *Edit) TableID { return e.AddTable(c.table(name)).ID }
		}
		if err := e.Schema().CheckLimits(add("last")); err != nil || e.Schema().Has(InPublic("last")) {
			t.Errorf("the last table that fits: %v", err)
		}
		add("last")(e)
		if err := e.Schema().CheckLimits(add("more")); !pgerr.Is(err, pgerr.ProgramLimitExceeded) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error about %q", err, want)
		}
	}
}

// The names that the catalog chooses for indexes are part of the definition, and
// JSON can take six bytes for a character.
func TestATablesLimitCountsTheNamesThatItWillBeGiven(t *testing.T) {
	tier.Long(t)
	var constraints []*Index
	for range 1500 {
		constraints = append(constraints, &Index{Keys: keys(1)})
	}
	table := orders(t, strings.Repeat("<", 63), nil, constraints...)
	if size := table.encodedSize(); size > maxTableBytes {
		t.Fatalf("it has %d bytes even without the names", size)
	}
	err := Empty().CheckLimits(func(e *Edit) TableID { return e.AddTable(table).ID })
	if !pgerr.Is(err, pgerr.ProgramLimitExceeded) {
		t.Errorf("got %v", err)
	}
}

func TestAFullCatalogHasRoomForTheTablesOfARestore(t *testing.T) {
	e := Empty().Edit()
	for i := range maxTables {
		e.AddTable(orders(t, fmt.Sprint("t", i), nil))
	}
	for i, name := range []string{"ledgerline_restore_7", "ledgerline_restore_7_checks", "ledgerline_restore_8"} {
		e.AddTable(orders(t, name, nil))
		if err := e.Schema().checkTotals(); (err == nil) != (i < 2) {
			t.Errorf("adding %s: %v", name, err)
		}
	}
}
