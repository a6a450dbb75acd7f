package catalog

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

func keys(positions ...int) []Key {
	var list []Key
	for _, position := range positions {
		list = append(list, Key{Expr: expr.NewColumn(position, datum.Int8.Type())})
	}
	return list
}

// orders returns a complete definition with the columns id, buyer and "Total".
func orders(t *testing.T, name string, primaryKey *Index, constraints ...*Index) *Table {
	t.Helper()
	table := &Table{Name: name, Indexes: constraints}
	for _, column := range []string{"id", "buyer", "Total"} {
		table.Columns = append(table.Columns, Column{Name: column, Type: datum.Int8.Type()})
	}
	if err := table.Complete(primaryKey); err != nil {
		t.Fatal(err)
	}
	return table
}

// Two nodes may be in neighbouring states, on the way up or down.
func TestNeighbouringStatesAreSafeTogether(t *testing.T) {
	for s := Absent; s <= Readable; s++ {
		for _, other := range []State{s.Up(), s.Down()} {
			for _, pair := range [][2]State{{s, other}, {other, s}} {
				a, b := pair[0], pair[1]
				if a.Inserts() && !b.Deletes() {
					t.Errorf("%v inserts entries that %v would orphan", a, b)
				}
				if a.Reads() && !b.Inserts() {
					t.Errorf("%v reads, and would miss the rows that %v writes", a, b)
				}
			}
		}
	}
}

func TestEditLeavesItsBaseAlone(t *testing.T) {
	e := Empty().Edit()
	a, b := e.AddTable(orders(t, "a", nil)), e.AddTable(orders(t, "b", nil))
	base := e.Schema()
	before, _ := json.Marshal(base.Tables())

	e = base.Edit()
	ix := e.AddIndex(a.ID, &Index{Keys: keys(1)}, DeleteOnly)
	e.Truncate(a.ID, true, 0)
	if after, _ := json.Marshal(base.Tables()); string(after) != string(before) || base.Has(InPublic(ix.Name)) {
		t.Errorf("the base changed from\n%s to\n%s", before, after)
	}
	next := e.Schema()
	if next.Version != base.Version+1 || next.Table(InPublic("b")) != b {
		t.Error("the next version does not share the table that it left alone")
	}
	if table, _ := next.IndexByID(a.Primary().ID); table != nil || next.Table(InPublic("a")).ID != a.ID {
		t.Error("TRUNCATE must keep the table's id and retire those of its indexes")
	}
	if next.Table(InPublic("a")).Columns[3].Sequence.ID == a.Columns[3].Sequence.ID {
		t.Error("the sequence was not restarted")
	}
}

func TestNamesAreChosenAsInPostgreSQL(t *testing.T) {
	e := Empty().Edit()
	table := e.AddTable(orders(t, "t", &Index{Keys: keys(0)},
		&Index{Keys: keys(1), Unique: true, Constraint: true},
		&Index{Keys: keys(1), Unique: true, Constraint: true}))
	e.AddIndex(table.ID, &Index{Keys: keys(1, 0)}, DeleteOnly)
	var names []string
	for _, ix := range e.Schema().Table(InPublic("t")).Indexes {
		names = append(names, ix.Name)
	}
	if want := []string{"t_pkey", "t_buyer_key", "t_buyer_key1", "t_buyer_id_idx"}; !slices.Equal(names, want) {
		t.Errorf("names are %v, want %v", names, want)
	}
	long := e.AddTable(orders(t, strings.Repeat("é", 31), &Index{Keys: keys(0)}))
	if name := long.Primary().Name; name != strings.Repeat("é", 29)+"_pkey" {
		t.Errorf("a long name was cut to %q", name)
	}
}

func TestNameIsReservedUntilTheIndexIsAbsent(t *testing.T) {
	e := Empty().Edit()
	ix := e.AddIndex(e.AddTable(orders(t, "t", nil)).ID, &Index{Name: "i", Keys: keys(1)}, DeleteOnly)
	for _, names := range [][]Name{{InPublic("i")}, {InPublic("t")}, {InPublic("new"), InPublic("new")}} {
		if err := e.Schema().CheckFree(names...); !pgerr.Is(err, pgerr.DuplicateTable) {
			t.Errorf("CheckFree(%v) = %v", names, err)
		}
	}
	e.SetIndex(ix.ID, func(ix *Index) { ix.State = Absent })
	if err := e.Schema().CheckFree(InPublic("i"), InPublic(""), InPublic("")); err != nil {
		t.Error(err)
	}
}

// A snapshot must not use an index that became readable after it.
func TestTrapOldSnapshotCannotUseNewIndex(t *testing.T) {
	ix := Index{State: Readable, ReadableAt: 100}
	if ix.UsableAt(99) || !ix.UsableAt(100) {
		t.Error("UsableAt does not turn at ReadableAt")
	}
}

func TestRouteBy(t *testing.T) {
	table := orders(t, "t", &Index{Keys: keys(0)})
	for _, c := range []struct {
		list   string
		unique bool
		want   string
	}{
		{"buyer", false, "[0] false"},
		{` "Total" , BUYER`, true, "[1 0] false"},
		{"id", false, "[] true"},
		{"id", true, "22023"},
		{"buyer, buyer", false, "22023"},
		{"buyer, id", false, "22023"},
		{"seller", false, "42703"},
		{"", false, "42703"},
	} {
		ix := &Index{Keys: keys(1, 2), Unique: c.unique}
		err := ix.RouteBy(table, c.list)
		got := fmt.Sprint(ix.Routing, ix.Local)
		if err != nil {
			got = string(pgerr.From(err).Code)
		}
		if got != c.want {
			t.Errorf("route_by = %q, unique %v: got %s, want %s", c.list, c.unique, got, c.want)
		}
	}
}

func fancyIndex() *Index {
	ix := &Index{Name: "i", Keys: keys(1, 2), Include: []int{0}, Unique: true, Routing: []int{0, 1}, Invisible: true, ReadableAt: 7}
	ix.Keys[1].Order = datum.Order{Desc: true}
	ix.Predicate = expr.NewIsNull(ix.Keys[0].Expr)
	return ix
}

func TestDefinition(t *testing.T) {
	got := fancyIndex().Definition(Empty(), orders(t, "t", nil))
	want := `CREATE UNIQUE INDEX i ON public.t USING btree (buyer, "Total" DESC NULLS LAST) INCLUDE (id) WITH (route_by='buyer, "Total"') WHERE (buyer IS NULL)`
	if got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

// A build may route a unique index by all its keys, and a restore must be able to read that list back.
func TestRouteByReadsWhatADefinitionPrints(t *testing.T) {
	table, ix := orders(t, "t", nil), &Index{Keys: keys(1, 1), Unique: true}
	ix.Keys = append(ix.Keys, Key{Expr: &expr.Expr{Op: expr.Array, Args: []*expr.Expr{ix.Keys[0].Expr, ix.Keys[0].Expr}}})
	for _, text := range []string{")", ",", `"`, "'", "["} {
		ix.Keys = append(ix.Keys, Key{Expr: expr.NewConst(datum.NewText(text), datum.Text.Type())})
	}
	for i := range ix.Keys {
		ix.Routing = append(ix.Routing, i)
	}
	restored := &Index{Keys: ix.Keys, Unique: true}
	if err := restored.RouteBy(table, ix.routedBy(table)); err != nil || !slices.Equal(restored.Routing, ix.Routing) {
		t.Errorf("%s gives %v and %v", ix.routedBy(table), restored.Routing, err)
	}
}

func TestTableSurvivesBothEncodings(t *testing.T) {
	e := Empty().Edit()
	definition := orders(t, "t", nil)
	definition.Checks = []Check{{Name: "positive", Expr: fancyIndex().Predicate}}
	definition.Columns[1].Default = expr.NewConst(datum.NewInt(3), datum.Int8.Type())
	e.AddIndex(e.AddTable(definition).ID, fancyIndex(), WriteOnly)
	table := e.Schema().Table(InPublic("t"))

	sent, stored := new(Table), new(Table)
	if err := wire.Unmarshal(wire.Marshal(table), sent); err != nil {
		t.Fatal(err)
	}
	data, _ := json.Marshal(table)
	if err := json.Unmarshal(data, stored); err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(sent, table) || !reflect.DeepEqual(stored, table) {
		t.Errorf("changed on the way:\n%s", data)
	}
}

// A node that is one version behind would copy the new digits into a column that must not have them.
func TestMoreDigitsOfATimeNeedTheTableOffline(t *testing.T) {
	old := orders(t, "t", nil)
	old.Columns[1].Type = datum.Type{Kind: datum.Timestamp, Mod: 1}
	finer := old.Clone()
	finer.Columns[1].Type = datum.Timestamp.Type()
	if safeTogether(old, finer, false) {
		t.Error("both definitions may be in use at once")
	}
}
