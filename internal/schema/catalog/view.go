package catalog

import (
	"cmp"
	"slices"

	"ledgerline/internal/value/datum"
)

// A View is a stored query. Its object's Columns are those of its result.
//
// The query is kept as text, in which each name of a table, a view or an enum is qualified. It
// must go on meaning what it meant when it was defined, whatever is renamed or added later. So the view also
// records what each of those names stood for, and package logical translates them when it expands the view.
type View struct {
	Query     string
	Relations []Binding `json:",omitempty"`
	Types     []Binding `json:",omitempty"`
	Enums     []TableID `json:",omitempty"` // all that it uses, named or not
	Functions []string  `json:",omitempty"` // that it calls, by bind.BuiltinName: its reader must be allowed to call them
	Routines  []TableID `json:",omitempty"` // those of them that users have defined; their names are qualified
	Renamed   bool      `json:",omitzero"`  // its columns do not have the names that the query gives them
	// Checked means nothing. A node of format 7 holds a view to its owner's privileges only if this is set, and so it is below wire.V8.
	Checked bool `json:",omitzero"`
	Barrier bool `json:",omitzero"` // security_barrier: its reader's conditions see only the rows that it returns
}

// A Binding is what a name in a view's query stands for.
type Binding struct {
	Schema  string `json:",omitzero"` // empty for "public"
	Name    string
	ID      TableID
	Columns []string           `json:",omitempty"` // the names that its columns had, by slot
	Reads   map[int]datum.Type `json:",omitempty"` // the slots that the query reads, which may be neither dropped nor retyped
}

// Query returns the query of a view, materialized or not, and nil for any other object.
func (t *Table) Query() *View { return cmp.Or(t.View, t.Materialized) }

// ViewsUnder returns the views, materialized ones too, that a view reads, directly or not. Each comes after those that it reads itself.
func (s *Schema) ViewsUnder(view *Table) (under []*Table) {
	seen := map[TableID]bool{}
	var visit func(*Table)
	visit = func(view *Table) {
		for _, binding := range view.Query().Relations {
			if inner := s.tables[binding.ID]; inner != nil && inner.Query() != nil && !seen[inner.ID] {
				seen[inner.ID] = true
				visit(inner)
				under = append(under, inner)
			}
		}
	}
	visit(view)
	return under
}

// ViewsExpanded returns t, if it is a view, and the views that a query of it runs. Those end at a materialized view, which has its rows.
func (s *Schema) ViewsExpanded(t *Table) (views []*Table) {
	if t.View == nil {
		return nil
	}
	views = append(views, t)
	seen := map[TableID]bool{}
	for i := 0; i < len(views); i++ {
		for _, binding := range views[i].View.Relations {
			if inner := s.tables[binding.ID]; inner != nil && inner.View != nil && !seen[inner.ID] {
				views, seen[inner.ID] = append(views, inner), true
			}
		}
	}
	return views
}

// Views returns all views, each after those that it reads.
func (s *Schema) Views() []*Table {
	all := &Table{View: new(View)}
	for _, t := range slices.DeleteFunc(s.Objects(), func(t *Table) bool { return t.Query() == nil }) {
		all.View.Relations = append(all.View.Relations, Binding{ID: t.ID})
	}
	return s.ViewsUnder(all)
}

// NewBinding returns one for an object, under the name that it has now.
func (s *Schema) NewBinding(t *Table) Binding {
	b := Binding{Schema: s.ScopeName(t.Namespace), Name: t.Name, ID: t.ID}
	if b.Schema == PublicName {
		b.Schema = ""
	}
	return b
}
