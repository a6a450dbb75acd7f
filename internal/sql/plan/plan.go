// Package plan is the query optimizer. It has package logical build the tree of a statement,
// and turns that into a tree of physical Nodes. It chooses indexes, the order and the methods of
// joins, and what is pushed down to the shards.
//
// The planner goes down the logical tree with a need: the columns, conditions, order and number of
// rows that the nodes above want. It comes back up with a relation: a Node, the slot of each column
// in its rows, and an Estimate (build.go). A tree of joins is first flattened (graph.go), and then
// ordered (join.go). A subquery gets the outer columns that it reads as parameters, so to the
// scans in it they are constants, and a shard never sees a subquery.
//
// A Plan is immutable and generic: it holds expressions where the statement has
// parameters, and key ranges are worked out at each execution. So one plan
// serves every session of a node, until the schema version changes.
//
// Estimates come from samples of the tables (estimate.go, cost.go). A statement whose best plan depends
// on its parameters gets one for each class of their values (guard.go).
//
// A bad estimate costs time, but never changes a result:
//
//   - a condition leaves the filter only if the ranges, or the predicate of a
//     partial index, imply it exactly;
//   - a sort is left out only if the index gives that order, NULLs included.
package plan

import (
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/stats"
	"ledgerline/internal/value/charset"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// These are part of what a Plan and a System are made of.
type (
	Column = logical.Column
	Source = logical.Source
)

// A Plan says how to run one statement.
type Plan struct {
	Root       Node
	Columns    []Column // the first slots of Root's rows; nil if the statement returns none
	Origins    []Origin // of Columns; nil if none has one
	Parameters []datum.Type
	Command    string // as in the command tag
	Writes     string // what a read-only transaction must refuse, or ""
	Copy       *Copy  // set for COPY, which takes or gives its rows in a format of its own

	// Subplans has the plan of each subquery in an expression, by its number. One that became a join is nil.
	Subplans []*Subplan
	// InnerParams names the parameters that joins and subqueries set. They follow Parameters.
	InnerParams []string
	// Uses lists every relation that the statement reads or writes, and how.
	Uses []logical.Use
	// Routines lists those that it calls, but not those of triggers and defaults.
	Routines []*catalog.Table
	// HasStar says that it takes some relation's columns without naming them.
	HasStar bool

	// Bytes estimates the memory that the plan takes beyond what its text accounts for.
	Bytes int

	// Indexes are the secondary indexes that Root reads.
	Indexes []*catalog.Index
	// IndexNames lists them, and tells a statement's plans apart in its statistics.
	IndexNames string
	// UsesTables is set unless all that it reads is system views, functions and values.
	UsesTables bool
	// NeedsTime is set if it uses tables, or relies on the node's time in another way. Otherwise it can run without the time quorum.
	NeedsTime bool
	// MayShowSnapshot is set if it may use its snapshot as a value.
	MayShowSnapshot bool
	// HasEffects is set if it writes, or calls a volatile function.
	HasEffects bool
	// DrawsOnce is set if a volatile subquery runs once for the whole statement, and not for each row.
	DrawsOnce bool
	// TakesAnyRows is set for an UPDATE or a DELETE if logical.TakesAnyRows holds of a subquery.
	TakesAnyRows bool
	// Offline is set if a table is being truncated or dropped. The plan must not run.
	Offline bool
	// Sensitive is set if the values of the parameters could allow a better plan.
	Sensitive bool
	// NeedsLiterals is set if the plan may not stand for a statement that has literals in place of the parameters.
	NeedsLiterals bool
	// HasRelative is set if the statement has a literal such as 'now' or 'today'.
	HasRelative bool
	// Labels has the enums of its literals.
	Labels bind.Labels

	// Statistics are those that its choices rest on.
	Statistics []*stats.Handle
	guards     []guard
	peeks      bool
}

// An Origin is the table's column that a column of a result is, by the numbers that pg_attribute gives it; or zero.
// Drivers look its name and nullability up.
type Origin struct {
	Table  catalog.TableID
	Number int
}

// LocksRows is the Writes of a plan that only locks.
const LocksRows = logical.LocksRows

// Options are the settings of a session that shape a plan.
type Options struct {
	NoSeqScan, NoIndexScan, NoIndexOnlyScan bool
	Path                                    catalog.Path
	ForwardReferences                       bool // a dump is being loaded: a view's literal may name what does not exist yet
	ImpliedExtensions                       bool // every extension counts as created, as it did before wire.V7
	NoDefaultPrivileges                     bool // a backup is being restored: new objects get only the privileges that it has
	Styles                                  datum.Styles
	Encoding                                *charset.Charset // the client's, and so that of a COPY
	Zone                                    *time.Location
	// Now, unless it is nil, is when a literal such as 'now' is read. Otherwise that is left to each execution.
	Now *time.Time
}

// System is what a node offers beside the tables.
type System struct {
	Functions map[string][]*expr.Func
	Views     map[string]*Source       // virtual tables by name, qualified unless in pg_catalog
	Queries   map[string]*logical.View // views that are defined in SQL, likewise
	Sets      map[string]*Source       // functions that return rows, likewise
}

// Input is all that a plan depends on, beside its statement.
type Input struct {
	Options
	Env        *expr.Env // planning is charged to its Meter, and stops with its context; may be nil
	System     *System
	Schema     *catalog.Schema
	Labels     bind.Labels               // those of its first plan, if it is prepared and one has been renamed
	Usable     func(*catalog.Index) bool // at the statement's snapshot; nil allows all
	Parameters []datum.Type              // Unknown where they are to be inferred
	Values     []datum.Datum             // if set, the plan is valid only for these values
	Variables  *bind.Variables           // if the statement is a routine's

	// These shape the estimates. The plan is right whatever they say.
	Shards     int
	Statistics func(*catalog.Table) (*stats.Handle, *stats.Table) // nil if there are none
	Peek       []datum.Datum                                      // values of the parameters
	Observed   map[PathID]float64                                 // the least that some paths will cost

	WhatIf *WhatIf // nil for a plan that is to run
}

type planner struct {
	Input
	binder        bind.Binder
	plan          Plan
	subqueries    []*logical.Subquery
	root          logical.Node
	tested        map[int]bool // see isTested
	hasWith       bool
	setsSettings  bool // see logical.Description.Sets
	keepsSettings bool // the statement calls nothing that could change one

	outer    map[int]int // the parameter of each column that comes from outside the node being planned
	origins  map[int]origin
	profiles map[*catalog.Table]*profile
	knowns   map[*expr.Expr]*expr.Expr
	merged   map[*logical.Project]*logical.Project // by mergeIntoProject
	// estimatesRows says that the numbers of rows matter beyond the choice of an index: to joins, or to EXPLAIN.
	estimatesRows bool
	guessedLimits int  // see guessingLimit
	commonestKeys bool // joins are planned for outer rows that include the commonest key of the inner side
	cteRows       map[*logical.CTE]float64
	builds        int   // the nodes planned so far, discarded ones too
	err           error // once it is set, the planner only unwinds
}

func (p *planner) fail(err error) {
	if p.err == nil {
		p.err = err
	}
}

var errMisplacedColumn = pgerr.Unsupported("a set-returning function in this place")

// Plannable reports whether Build takes the statement.
func Plannable(statement *pg.Node) bool {
	switch statement.Node.(type) {
	case *pg.Node_SelectStmt:
		return statement.GetSelectStmt().IntoClause == nil
	case *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt,
		*pg.Node_CopyStmt, *pg.Node_ExplainStmt, *pg.Node_CallStmt:
		return true
	}
	return false
}

// Build plans a statement. It does not change the tree.
func Build(statement *pg.Node, in Input) (*Plan, error) {
	p := &planner{
		Input: in, estimatesRows: in.WhatIf != nil, origins: map[int]origin{}, cteRows: map[*logical.CTE]float64{},
		profiles: map[*catalog.Table]*profile{}, knowns: map[*expr.Expr]*expr.Expr{},
	}
	if p.Env == nil {
		p.Env = new(expr.Env)
	}
	mark := p.Env.Held()
	defer p.Env.ReleaseTo(mark)
	p.binder = bind.Binder{
		Database:  in.Path.DatabaseName(),
		Params:    append([]datum.Type(nil), in.Parameters...),
		Zone:      in.Zone,
		Styles:    in.Styles,
		Version:   p.Env.Version,
		Revision:  in.Schema.Revision(),
		Functions: in.System.Functions,
		Enums:     in.Enums(in.Schema),
		Meter:     &p.Env.Meter,
		Routines:  in.Routines(in.Schema),
		OnRoutine: p.noteRoutine,
		Variables: in.Variables,
		Labels:    in.Labels,
	}
	if in.Variables != nil {
		p.binder.Pins = in.Variables.Pins
	}
	if in.Now != nil {
		p.binder.Now = *in.Now
	}
	for i, t := range in.Parameters {
		p.binder.Params[i] = in.Schema.Link(t)
	}
	root, err := p.statement(statement)
	if err != nil {
		return nil, err
	}
	if err := p.Env.Err(); err != nil {
		return nil, err
	}
	p.noteIndexes(root)
	for _, sub := range p.plan.Subplans {
		if sub != nil {
			p.noteIndexes(sub.Root)
		}
	}
	var names []string
	for _, index := range p.plan.Indexes {
		names = append(names, index.Name)
	}
	p.plan.IndexNames = strings.Join(slices.Sorted(slices.Values(names)), ", ")
	plan := p.plan // a copy, so that the cache does not keep the planner
	plan.Root, plan.Parameters, plan.Bytes = root, p.binder.Params, p.Env.Held()-mark
	plan.NeedsLiterals, plan.HasRelative, plan.Labels = p.binder.NeedsLiterals, p.binder.HasRelative, p.binder.UsedLabels
	return &plan, nil
}

func (p *planner) statement(statement *pg.Node) (Node, error) {
	switch s := statement.Node.(type) {
	case *pg.Node_SelectStmt:
		p.plan.Command = "SELECT"
	case *pg.Node_InsertStmt:
		p.plan.Command = "INSERT 0"
	case *pg.Node_UpdateStmt:
		p.plan.Command = "UPDATE"
	case *pg.Node_DeleteStmt:
		p.plan.Command = "DELETE"
	case *pg.Node_CopyStmt:
		return p.copy(s.CopyStmt)
	case *pg.Node_ExplainStmt:
		return p.explain(s.ExplainStmt)
	case *pg.Node_CallStmt:
		return p.call(s.CallStmt)
	default:
		return nil, Unsupported(statement)
	}
	builder := logical.NewBuilder(&p.binder, &p.Input)
	result, err := builder.Statement(statement)
	if err != nil {
		return nil, err
	}
	p.plan.Columns = result.Columns
	if err := p.noteRecords(result); err != nil {
		return nil, err
	}
	root, err := p.optimize(builder, result)
	p.noteResultOrigins(result.IDs[:len(result.Columns)])
	return root, err
}

func (p *planner) noteResultOrigins(ids []int) {
	for i, id := range ids {
		if from, ok := p.origins[id]; ok && !from.cast {
			if p.plan.Origins == nil {
				p.plan.Origins = make([]Origin, len(ids))
			}
			p.plan.Origins[i] = Origin{from.table.ID, from.slot + 1}
		}
	}
}

// optimize plans the tree that a builder has made.
func (p *planner) optimize(builder *logical.Builder, result logical.Result) (Node, error) {
	if err := p.binder.Finish(); err != nil {
		return nil, err
	}
	p.plan.Writes, p.plan.Uses, p.plan.HasStar = builder.Writes, builder.Uses, p.binder.HasStar
	for _, use := range builder.Uses {
		if use.Table == nil {
			p.plan.NeedsTime = p.plan.NeedsTime || use.Source != nil && use.Source.NeedsTime
			continue
		}
		if use.Table.Unpopulated {
			return nil, pgerr.New(pgerr.NotInPrerequisiteState, "materialized view %q has not been populated", use.Table.Name).
				WithHint("Use the REFRESH MATERIALIZED VIEW command.")
		}
		p.plan.UsesTables, p.plan.Offline = true, p.plan.Offline || p.Schema.Offline(use.Table)
	}
	p.subqueries, p.plan.Subplans = builder.Subqueries, make([]*Subplan, len(builder.Subqueries))
	described := logical.Describe(result.Node)
	p.plan.HasEffects, p.plan.NeedsTime = described.HasEffects, p.plan.NeedsTime || described.NeedsTime || p.plan.UsesTables || len(p.plan.Routines) > 0
	p.keepsSettings, p.plan.MayShowSnapshot = !described.MaySet, described.ShowsSnapshot
	p.setsSettings = described.Sets
	for _, sub := range builder.Subqueries {
		p.setsSettings = p.setsSettings || sub.Changes && logical.Describe(sub.Node).Sets
		p.plan.MayShowSnapshot = p.plan.MayShowSnapshot || sub.NeedsTime
		p.plan.DrawsOnce = p.plan.DrawsOnce || sub.HasEffects && len(sub.Free) == 0 && logical.IsUnsteady(sub.Node, builder.Subqueries)
		p.plan.TakesAnyRows = p.plan.TakesAnyRows || (p.plan.Command == "UPDATE" || p.plan.Command == "DELETE") && logical.TakesAnyRows(sub.Node)
		p.keepsSettings = p.keepsSettings && !(sub.HasEffects && logical.Describe(sub.Node).MaySet)
		p.plan.HasEffects, p.plan.NeedsTime = p.plan.HasEffects || sub.HasEffects, p.plan.NeedsTime || sub.NeedsTime
	}
	p.root = result.Node
	_, p.hasWith = result.Node.(*logical.With)
	root := p.result(result).node
	p.checkReturning(root, result)
	return root, p.err
}

// noteIndexes adds the secondary indexes that a tree reads to the plan's.
func (p *planner) noteIndexes(node Node) {
	if scan, ok := node.(*Scan); ok {
		for _, index := range scan.Indexes() {
			if !index.Primary && !slices.Contains(p.plan.Indexes, index) {
				p.plan.Indexes = append(p.plan.Indexes, index)
			}
		}
	}
	for _, input := range node.Inputs() {
		p.noteIndexes(input)
	}
}

// Unsupported returns the error for a kind of statement that Ledgerline lacks.
// It makes the name from that of the parse node: CreateTrigStmt is CREATE TRIG.
func Unsupported(statement *pg.Node) error {
	message := statement.ProtoReflect()
	name := string(message.WhichOneof(message.Descriptor().Oneofs().Get(0)).Name())
	name = strings.ToUpper(strings.ReplaceAll(strings.TrimSuffix(name, "_stmt"), "_", " "))
	if better, ok := statementNames[name]; ok {
		name = better
	}
	return pgerr.Unsupported("%s", name)
}

var statementNames = map[string]string{
	"VIEW": "CREATE VIEW", "CREATE TRIG": "CREATE TRIGGER", "CREATE SEQ": "CREATE SEQUENCE", "ALTER ENUM": "ALTER TYPE",
	"ALTER SEQ": "ALTER SEQUENCE", "CREATEDB": "CREATE DATABASE", "DROPDB": "DROP DATABASE",
	"RENAME": "ALTER ... RENAME", "CREATE ENUM": "CREATE TYPE", "COMPOSITE TYPE": "a composite type", "DO": "a DO block",
	"RULE": "CREATE RULE", "LOCK": "LOCK TABLE", "CONSTRAINTS SET": "SET CONSTRAINTS",
	"CLOSE PORTAL": "CLOSE", "CREATE STATS": "CREATE STATISTICS", "DEFINE": "CREATE of this kind of object",
}

// Sources returns the tables that the statement has in a FROM.
func (p *Plan) Sources() (tables []catalog.TableID) {
	for _, use := range p.Uses {
		if use.IDs != nil {
			tables = append(tables, use.Table.ID)
		}
	}
	return tables
}
