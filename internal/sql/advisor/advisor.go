// Package advisor says which indexes to create and which to drop, given the statements that have run.
//
// It has no cost model of its own. As in Microsoft's AutoAdmin, it asks the planner what each statement would
// cost with other indexes, using the arguments of real executions. The planner also suggests the candidates.
// Statistics are samples of whole rows, so they serve an index that does not exist as well as one that does.
//
// Invariants:
//
//   - It changes nothing, and runs no statement.
//   - By the planner's estimates, the new indexes at least halve the work of each statement that they name,
//     and the advice makes no statement's reads costlier, whether or not the new indexes are built.
//   - It never advises to drop a unique index, or the last one that finds the rows of a foreign key.
package advisor

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
	"weak"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/querystats"
	"ledgerline/internal/sql/stats"
	"ledgerline/internal/value/expr"
)

// maxStatements bounds the work: the others take less time than each of these.
const maxStatements = 1000

// Input is what the advice rests on.
type Input struct {
	Planner    plan.Input            // with an Env, the schema and the statistics
	Statements []*querystats.Summary // with examples, the costliest first
	// Unread says for how long an index has not been read, in words, or "" if it has been lately.
	Unread func(*catalog.Index) string
	// Sample routes an index as CREATE INDEX would, and tries it on many whole rows.
	Sample func(*catalog.Table, *catalog.Index) (stats.Index, error)
}

// An Advice is one change to make.
type Advice struct {
	Drop              bool
	Table             *catalog.Table
	Index             *catalog.Index // without an ID, if it has yet to be built
	Sampled           stats.Index    // likewise
	Statement, Reason string
	Helps             []*querystats.Summary
	SavesADay         time.Duration
}

type advisor struct {
	Input
	statements []*statement
	tuned      []*statement // those of them for which indexes are sought
	present    design
	layout     layout
	lastID     base.IndexID // of the indexes that do not exist, which count down
	err        error        // once it is set, all costs are infinite
}

// Advise returns the indexes to create and then those to drop, each by what they save.
func Advise(in Input) ([]Advice, error) {
	a := &advisor{Input: in, present: design{}, layout: layoutOf(in.Planner.Schema), lastID: math.MaxInt32}
	a.Planner.Statistics = steady(in.Planner)
	for _, t := range in.Planner.Schema.Tables() {
		a.present[t.ID] = t
		for _, index := range t.Indexes[1:] {
			// One that is being built, or waits to be rebuilt, must not be advised a second time.
			if !index.Hidden && (!index.Published || in.Planner.Schema.Invalid(index) != "") {
				a.present = a.present.with(t.ID, a.hypothetical(index))
			}
		}
	}
	a.readStatements()
	creations, improved := a.creations()
	drops := a.drops(improved, creations)
	for _, list := range [][]Advice{creations, drops} {
		slices.SortStableFunc(list, func(a, b Advice) int { return cmp.Compare(b.SavesADay, a.SavesADay) })
	}
	return append(creations, drops...), a.err
}

// steady returns the same sample of a table each time, so that costs differ only by their indexes.
func steady(in plan.Input) func(*catalog.Table) (*stats.Handle, *stats.Table) {
	// The cache may drop a sample to make room, and then this must not keep it.
	samples := map[catalog.TableID]weak.Pointer[stats.Table]{}
	return func(t *catalog.Table) (*stats.Handle, *stats.Table) {
		sample := samples[t.ID].Value()
		if sample == nil {
			_, sample = in.Statistics(in.Schema.TableByID(t.ID))
			samples[t.ID] = weak.Make(sample)
		}
		return stats.NewHandle(sample), sample
	}
}

// hypothetical returns a readable index with the definition of another.
func (a *advisor) hypothetical(like *catalog.Index) *catalog.Index {
	a.lastID--
	index := &catalog.Index{
		ID: a.lastID, State: catalog.Readable, Published: true, Losses: a.Planner.Schema.Losses(), NewRegexps: true,
		Keys: like.Keys, Include: like.Include, Predicate: like.Predicate, Routing: like.Routing, Local: like.Local, BucketWidth: like.BucketWidth,
	}
	index.RouteByDefault()
	return index
}

// A design is the tables with some choice of indexes. It is immutable.
type design map[catalog.TableID]*catalog.Table

func (d design) with(table catalog.TableID, index *catalog.Index) design {
	return d.having(table, append(slices.Clip(d[table].Indexes), index))
}

func (d design) without(table catalog.TableID, index *catalog.Index) design {
	return d.having(table, slices.DeleteFunc(slices.Clone(d[table].Indexes), func(other *catalog.Index) bool { return other == index }))
}

func (d design) having(table catalog.TableID, indexes []*catalog.Index) design {
	changed, t := maps.Clone(d), *d[table]
	t.Indexes, changed[table] = indexes, &t
	return changed
}

// about returns a statement with the name of a table, or of its index, between some words. It may be pasted into any
// session, so the name leaves out only what the cluster has one of. In another database it finds nothing.
func (a *advisor) about(t *catalog.Table, before, name, after string) string {
	schema := a.Planner.Schema
	database, spelled := schema.DatabaseOf(t.Namespace), schema.Qualified(t.Sibling(name))
	switch a.layout {
	case oneNamespace:
		spelled = schema.SpelledIn(a.Planner.Path, t.Sibling(name))
	case manyDatabases:
		spelled = expr.QuoteIdentifier(database.Name) + "." + spelled
	}
	if entering := a.Planner.Path.Entering(database.Name); entering != "" { // psql sends the statements one by one
		return "BEGIN; " + entering + before + spelled + after + "; COMMIT"
	}
	return before + spelled + after
}

// A layout says how many scopes a cluster has.
type layout int

const (
	oneNamespace layout = iota
	oneDatabase
	manyDatabases
)

func layoutOf(schema *catalog.Schema) layout {
	switch {
	case len(schema.Members(catalog.Cluster)) > 1:
		return manyDatabases
	case len(schema.Members(catalog.MainDatabase)) > 1:
		return oneDatabase
	}
	return oneNamespace
}
