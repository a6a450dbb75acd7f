package advisor

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/querystats"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A statement is a recorded one that can still be planned. It keeps no tree and no plan, of which there would be too many.
type statement struct {
	*querystats.Summary
	// queries are itself, and the searches for children that foreign keys add to it.
	queries []query
	tables  []catalog.TableID // that they search
	writes  []write
	// searched has the columns by which it finds or orders the rows of each table. Only an index on one of those can change its cost.
	searched map[catalog.TableID][]int
	costs    map[string]float64 // by the IDs of such indexes in a design
	present  float64            // its cost with the indexes that there are
}

type query struct {
	text  string
	path  catalog.Path
	types []datum.Type
	runs  []run
}

// A run is some arguments, or nil if none are known, that stand for a share of a query's executions.
type run struct {
	args  []datum.Datum
	share float64
}

var unknownRuns = []run{{share: 1}}

type write struct {
	table   catalog.TableID
	access  logical.Access
	assigns []int
}

// readStatements adds up the users' counts of each statement, and plans it as things are.
func (a *advisor) readStatements() {
	byKey := map[querystats.Key]*statement{}
	for _, summary := range a.Statements {
		key := querystats.Key{ID: summary.ID, Place: summary.Place}
		if s := byKey[key]; s != nil {
			s.Add(summary)
		} else if summary.Example != nil && len(byKey) < maxStatements {
			s = &statement{Summary: new(*summary), searched: map[catalog.TableID][]int{}, costs: map[string]float64{}}
			byKey[key] = s
			if a.describe(s) {
				a.statements = append(a.statements, s)
			}
		}
	}
	slices.SortStableFunc(a.statements, func(a, b *statement) int { return cmp.Compare(b.TimeADay, a.TimeADay) })
}

// describe fills a statement in. It reports false if that no longer fits the schema.
func (a *advisor) describe(s *statement) bool {
	own := a.decode(s.Example)
	if s.Database != 0 { // its name may have passed to another
		database := a.Planner.Schema.Scope(s.Database)
		if database == nil {
			return false
		}
		own.path.Database = database.Name
	}
	if len(a.tuned) == maxTuned {
		own.runs = []run{{own.runs[0].args, 1}}
	}
	if !a.addQuery(s, own) {
		return false
	}
	for _, w := range s.writes {
		if w.access&logical.Deletes != 0 {
			a.addSearchesForChildren(s, w.table, map[catalog.TableID]bool{})
		}
	}
	s.present = a.cost(s, a.present)
	if math.IsInf(s.present, 0) {
		return false
	}
	if s.present >= minGain && len(a.tuned) < maxTuned {
		a.tuned = append(a.tuned, s)
	}
	return true
}

// addQuery notes what a query reads and writes. Of its runs that find about as many rows, it keeps one, since each is planned many times.
func (a *advisor) addQuery(s *statement, q query) bool {
	var sizes []byte
	var kinds []string
	whatIf := &plan.WhatIf{Tables: a.present, Reads: func(t *catalog.Table, columns []int, rows float64) {
		s.searched[t.ID] = slices.Compact(slices.Sorted(slices.Values(append(columns, s.searched[t.ID]...))))
		const few = 16
		sizes = append(sizes, byte(math.Ilogb(max(rows, few))/2))
	}}
	planned := a.plan(q, whatIf, func(p *plan.Plan, _ float64) {
		for _, use := range p.Uses {
			if kinds == nil && use.Table != nil && use.Access != logical.Selects && p.Writes != plan.LocksRows {
				s.writes = append(s.writes, write{use.Table.ID, use.Access, use.Assigns})
			}
		}
		kinds, sizes = append(kinds, string(sizes)), nil
	})
	if !planned {
		return false
	}
	runs := slices.Clone(q.runs)
	for i, kind := range kinds {
		first := slices.Index(kinds, kind)
		if first < i {
			runs[first].share, runs[i].share = runs[first].share+runs[i].share, 0
		}
	}
	q.runs = slices.DeleteFunc(runs, func(r run) bool { return r.share == 0 })
	s.queries, s.tables = append(s.queries, q), slices.Sorted(maps.Keys(s.searched))
	return true
}

func (a *advisor) decode(example *querystats.Example) query {
	q := query{text: example.Text, path: example.Path, types: make([]datum.Type, len(example.Types))}
	for i, oid := range example.Types {
		t, known := datum.TypeOfOID(oid)
		if !known {
			t, known = a.Planner.Schema.TypeOfOID(oid)
		}
		if !known { // the arguments are of an enum that is gone
			return query{text: example.Text, path: example.Path, runs: unknownRuns}
		}
		q.types[i] = t
	}
	for _, encoded := range example.Args {
		args := make([]datum.Datum, len(q.types))
		if _, err := datum.DecodeValues(encoded, args); err == nil {
			q.runs = append(q.runs, run{args, 1 / float64(len(example.Args))})
		}
	}
	if q.runs == nil {
		q.runs = unknownRuns
	}
	return q
}

// addSearchesForChildren adds what the deletion of one of a parent's rows has to read. No plan shows that.
func (a *advisor) addSearchesForChildren(s *statement, parent catalog.TableID, seen map[catalog.TableID]bool) {
	seen[parent] = true
	for _, child := range a.Planner.Schema.Tables() {
		for _, key := range child.ForeignKeys {
			if key.Parent != parent {
				continue
			}
			var conditions []string
			for i, column := range key.Columns {
				conditions = append(conditions, fmt.Sprintf("%s = $%d", expr.QuoteIdentifier(child.ColumnName(column)), i+1))
			}
			text := fmt.Sprintf("SELECT FROM %s WHERE %s", a.Planner.Schema.Qualified(child.FullName()), strings.Join(conditions, " AND "))
			a.addQuery(s, query{text: text, path: a.Planner.Schema.HomeOf(child), runs: unknownRuns})
			if key.OnDelete == catalog.Cascade && !seen[child.ID] {
				a.addSearchesForChildren(s, child.ID, seen)
			}
		}
	}
}

// plan visits a query's plan for each of its runs, and reports whether it has them all.
func (a *advisor) plan(q query, whatIf *plan.WhatIf, visit func(p *plan.Plan, share float64)) bool {
	if a.err != nil {
		return false
	}
	err := a.tryPlan(q, whatIf, visit)
	if err != nil && (expr.Interrupted(err) || pgerr.Is(err, pgerr.OutOfMemory)) {
		a.err = err
	}
	return err == nil
}

func (a *advisor) tryPlan(q query, whatIf *plan.WhatIf, visit func(p *plan.Plan, share float64)) error {
	in := a.Planner
	in.Path = q.path
	defer in.Env.ReleaseTo(in.Env.Held())
	parts, err := syntax.Split(nil, q.text)
	if err == nil {
		err = in.Env.Reserve(int(parts[0].Footprint()))
	}
	if err != nil {
		return err
	}
	tree, err := syntax.Parse(q.text)
	if err != nil {
		return err
	}
	for _, r := range q.runs {
		in.WhatIf, in.Parameters, in.Values, in.Peek = whatIf, q.types, r.args, r.args
		built, err := plan.Build(cmp.Or(tree.GetPrepareStmt().GetQuery(), tree), in)
		if err != nil {
			return err
		}
		visit(built, r.share)
	}
	return nil
}

// cost returns the work of a statement's average execution under a design.
func (a *advisor) cost(s *statement, d design) float64 {
	var key []byte
	for _, table := range s.tables {
		isSearched := func(column int) bool { return slices.Contains(s.searched[table], column) }
		for _, index := range d[table].Indexes[1:] {
			leading := index.Keys[0].Expr.Columns()
			if index.Inverted() || index.Predicate != nil {
				leading = index.Columns()
			}
			if slices.ContainsFunc(leading, isSearched) {
				key = binary.AppendUvarint(key, uint64(index.ID))
			}
		}
	}
	cost, known := s.costs[string(key)]
	for i := 0; i < len(s.queries) && !known; i++ {
		if !a.plan(s.queries[i], &plan.WhatIf{Tables: d}, func(p *plan.Plan, share float64) { cost += share * p.Cost() }) {
			cost = math.Inf(1)
		}
	}
	s.costs[string(key)] = cost
	return cost
}

// exceeds reports whether one cost is higher than another, by more than estimates can be trusted to.
func exceeds(cost, other float64) bool { return cost > 1.1*other }

// slows reports whether a change to one table's indexes makes some statement costlier.
func (a *advisor) slows(table catalog.TableID, from, to design) bool {
	return slices.ContainsFunc(a.statements, func(s *statement) bool {
		return slices.Contains(s.tables, table) && exceeds(a.cost(s, to), a.cost(s, from))
	})
}

// maintains reports whether the statement has to change entries of an index.
func (s *statement) maintains(table catalog.TableID, index *catalog.Index) bool {
	return slices.ContainsFunc(s.writes, func(w write) bool {
		assigned := slices.ContainsFunc(w.assigns, func(column int) bool { return slices.Contains(index.Columns(), column) })
		return w.table == table && (assigned || w.access&(logical.Inserts|logical.Deletes) != 0)
	})
}
