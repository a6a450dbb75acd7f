// Package logical turns the parse tree of a query or a write into a tree of relational
// operators. It resolves names, checks the statement as PostgreSQL would, and decides
// nothing about how the statement will run: that is the work of package plan.
//
// Every column that the statement reads or computes has an ID, which is unique in the
// statement, and expressions name columns by it. So an expression keeps its meaning
// when the planner moves it, and a subquery is correlated exactly if it reads IDs that
// it does not define (see Describe). For example,
//
//	SELECT a + 1 FROM t WHERE EXISTS (SELECT FROM u WHERE u.x = t.b)
//
// becomes
//
//	Project  3 := #0 + 1
//	  Filter  subquery 0 (#1)        subquery 0:  Filter  #2 = #1
//	    Scan t  a=0 b=1                             Scan u  x=2
//
// A Catalog says what a name in FROM stands for: a table, a view or a virtual table.
package logical

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A Column of a result.
type Column = expr.Field

// A Source is a virtual table, or a function that returns rows. The gateway computes its rows.
type Source struct {
	Name    string
	Args    []datum.Type
	Columns []Column
	Rows    func(env *expr.Env, args []datum.Datum) ([][]datum.Datum, error)
	// OID, if it is set, identifies a virtual table in pg_class, and its last column is the system column tableoid.
	OID uint32
	// NeedsTime says that it reads tables at the statement's snapshot.
	NeedsTime bool
	// Large is set for a virtual table that may not fit in memory.
	Large LargeSource
	// WithoutLast is set for a virtual table whose last column is costly. It leaves that NULL, and serves those who do not read it.
	WithoutLast *Source
}

// A LargeSource gives a statement the same rows each time, so they need not be kept.
type LargeSource interface {
	// RowsWithin returns all the rows, unless that takes more than so many bytes.
	RowsWithin(env *expr.Env, bytes int) (rows [][]datum.Datum, fit bool, err error)
	// Each yields the rows that have the values in the columns that keys lists, until yield returns false.
	Each(env *expr.Env, keys []int, values []datum.Datum, yield func([]datum.Datum) bool) error
}

// A View is a query under a name. It is planned as a part of each statement that reads it.
type View struct {
	ID      catalog.TableID // 0 if it is built in
	Name    string
	Query   *pg.SelectStmt
	Columns []string // names for the query's first columns, in place of their own
	Barrier bool     // its reader's conditions must not see the rows that it leaves out

	Routines []catalog.TableID // that it calls
}

// A Relation is what a name in FROM stands for. Exactly one of its pointers is set.
type Relation struct {
	Table  *catalog.Table
	Source *Source
	View   *View
	System bool   // it is built in
	Schema string // the name of its namespace
}

// A Catalog resolves the names of relations and of functions that return rows.
type Catalog interface {
	Relation(name *pg.RangeVar) (Relation, error)
	// Set returns the function with a name, which is qualified unless it is in pg_catalog, or nil.
	Set(name string) *Source
	// NamespaceOf returns the name of the one that holds a table.
	NamespaceOf(t *catalog.Table) string
	// Next returns the next value of a column's sequence, as an expression.
	Next(column *catalog.Column) *expr.Expr
}

// An Access is a set of things that a statement does to a relation. They match SQL's privileges.
type Access uint8

// The kinds of access. Locking a row counts as updating it.
const (
	Selects Access = 1 << iota
	Inserts
	Updates
	Deletes
)

// A Use is one mention of a relation in a statement.
type Use struct {
	Relation
	Access Access
	Via    *View // the view whose query has the mention, or nil

	// These are set for a name in FROM.
	Name *pg.RangeVar
	IDs  []int // of a table's columns, by slot

	Assigns []int // the slots that an update of the table assigns
	Gives   []int // those that an insert gives values, and does not leave to their defaults
}

// A Result is a node, and the columns of it that a client or an outer query sees.
type Result struct {
	Node    Node
	Columns []Column // nil for a write without RETURNING
	IDs     []int

	// targets, if it is set, computes the columns, and may have left some of type Unknown.
	targets *Project
}

// A Builder builds the tree of one statement.
type Builder struct {
	// Subqueries are those that stand in expressions, by the Index of their expr.Subquery.
	Subqueries []*Subquery
	// Uses lists every relation that the statement reads or writes, wherever it stands.
	Uses []Use
	// Writes names what a read-only transaction must refuse, or is "".
	Writes string
	// Namesakes says that a FROM has two relations that only their schemas tell apart.
	Namesakes bool

	binder   *bind.Binder
	catalog  Catalog
	clauses  *clauses // of the SELECT that is being bound
	ctes     *cteScope
	scanned  []*CTE   // one for each reference so far
	view     *View    // that is being expanded
	barriers []string // what encloses this place and may not hold a recursive reference
	depth    int      // of nested queries
	targets  []writeTarget
	keys     *keyUses // nil unless they are asked for
}

// LocksRows is the Writes of a statement that only locks.
const LocksRows = "SELECT FOR UPDATE"

// NewBuilder returns a Builder that binds expressions with binder, and makes its columns there.
func NewBuilder(binder *bind.Binder, names Catalog) *Builder {
	b := &Builder{binder: binder, catalog: names}
	binder.Queries = b
	return b
}

// Statement builds a SELECT, an INSERT, an UPDATE or a DELETE.
func (b *Builder) Statement(n *pg.Node) (Result, error) {
	result, err := b.statement(n)
	if err != nil {
		return result, err
	}
	if (&heights{subqueries: b.Subqueries}).of(result.Node) > maxHeight {
		return Result{}, errTooDeep
	}
	if len(b.targets) > 0 {
		b.noteTargetReads(result.Node)
	}
	return result, nil
}

func (b *Builder) statement(n *pg.Node) (Result, error) {
	var with *pg.WithClause
	var body func() (Result, error)
	switch s := n.Node.(type) {
	case *pg.Node_SelectStmt:
		return b.query(s.SelectStmt, nil, bind.Clause{})
	case *pg.Node_InsertStmt:
		with, body = s.InsertStmt.WithClause, func() (Result, error) { return b.insert(b.spreadValues(s.InsertStmt)) }
	case *pg.Node_UpdateStmt:
		with, body = s.UpdateStmt.WithClause, func() (Result, error) { return b.update(s.UpdateStmt) }
	case *pg.Node_DeleteStmt:
		with, body = s.DeleteStmt.WithClause, func() (Result, error) { return b.delete(s.DeleteStmt) }
	default:
		return Result{}, pgerr.Unsupported("MERGE")
	}
	return b.nested(nil, bind.Clause{}, func() (Result, error) { return b.with(with, body) })
}

const (
	// maxDepth bounds the nesting of queries. The text's depth is bounded already, but views add to it.
	maxDepth = 2000
	// columnBytes is what the trees and the planner keep for a column, and queryBytes for a query.
	columnBytes, queryBytes = 96, 512
)

// nested builds a query that stands in a clause of the current one, and may refer to its scope.
func (b *Builder) nested(scope bind.Scope, clause bind.Clause, build func() (Result, error)) (Result, error) {
	if b.depth == maxDepth {
		return Result{}, errTooDeep
	}
	level, clauses, columns := b.binder.Level, b.clauses, len(b.binder.Columns)
	b.binder.Level, b.clauses = &bind.Level{Outer: level, Scope: scope, Clause: clause}, nil
	b.depth++
	result, err := build()
	b.depth--
	b.binder.Level, b.clauses = level, clauses
	if err == nil && level != nil {
		err = b.binder.Meter.Reserve(queryBytes + min(len(b.binder.Columns)-columns, len(result.IDs))*columnBytes)
	}
	return result, err
}

// column returns a reference to a column.
func (b *Builder) column(id int) *expr.Expr { return expr.NewColumn(id, b.binder.Columns[id].Type) }

func (b *Builder) columns(ids []int) []*expr.Expr {
	refs := make([]*expr.Expr, len(ids))
	for i, id := range ids {
		refs[i] = b.column(id)
	}
	return refs
}

// newColumns returns a result with new IDs for the given columns. The caller sets its Node.
func (b *Builder) newColumns(relation string, columns []Column) Result {
	result := Result{Columns: columns, IDs: make([]int, len(columns))}
	for i, column := range columns {
		result.IDs[i] = b.binder.NewColumn(relation, column.Name, column.Type)
	}
	return result
}

// inherit gives the columns of a result the collations and fields of those at the same positions in some others.
func (b *Builder) inherit(result Result, from ...Result) {
	for _, source := range from {
		for i, id := range source.IDs[:min(len(source.IDs), len(result.IDs))] {
			column := &b.binder.Columns[result.IDs[i]]
			column.Collation = cmp.Or(column.Collation, b.binder.Columns[id].Collation)
			if column.Fields == nil {
				column.Fields = b.binder.Columns[id].Fields
			}
		}
	}
}

// project returns a node that computes exprs, each as a new column.
func (b *Builder) project(input Node, exprs []*expr.Expr) *Project {
	project := &Project{Input: input, Exprs: exprs, IDs: make([]int, len(exprs))}
	for i, e := range exprs {
		project.IDs[i] = b.binder.NewColumnOf("", e.Type, e)
	}
	return project
}

func (b *Builder) use(relation Relation, access Access) {
	b.Uses = append(b.Uses, Use{Relation: relation, Access: access, Via: b.view})
}

func (b *Builder) noteWrite(command string) {
	if b.Writes == "" || b.Writes == LocksRows {
		b.Writes = command
	}
}

func every[T any](items []T, holds func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !holds(item) })
}
