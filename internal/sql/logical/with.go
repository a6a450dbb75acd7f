package logical

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/syntax"
)

// A cteScope holds the common table expressions of one WITH.
type cteScope struct {
	outer     *cteScope
	level     *bind.Level
	recursive bool // each may refer to all, itself too, and not only to those before it
	entries   []*cteEntry
	building  *cteEntry
}

type cteEntry struct {
	*CTE
	scope      *cteScope
	definition *pg.CommonTableExpr
	begun      bool
	references int

	// While the recursive term is built, a reference to the entry is one to previous.
	previous *CTE
	barriers int
}

// with builds the body of a statement under its WITH clause, which may be nil.
func (b *Builder) with(clause *pg.WithClause, body func() (Result, error)) (Result, error) {
	if clause == nil {
		return body()
	}
	scope := &cteScope{outer: b.ctes, level: b.binder.Level, recursive: clause.Recursive}
	for _, item := range clause.Ctes {
		definition := item.GetCommonTableExpr()
		if err := b.binder.Meter.Step(len(scope.entries) * bind.CompareWork); err != nil {
			return Result{}, err
		}
		if slices.ContainsFunc(scope.entries, func(e *cteEntry) bool { return e.Name == definition.Ctename }) {
			return Result{}, bind.At(pgerr.New(pgerr.DuplicateAlias, "WITH query name %q specified more than once", definition.Ctename), definition.Location)
		}
		scope.entries = append(scope.entries, &cteEntry{CTE: &CTE{Name: definition.Ctename}, scope: scope, definition: definition})
	}
	b.ctes = scope
	defer func() { b.ctes = scope.outer }()
	for _, entry := range scope.entries {
		if err := b.define(entry); err != nil {
			return Result{}, err
		}
	}
	result, err := body()
	if err != nil {
		return result, err
	}
	with := &With{Input: result.Node}
	for _, entry := range scope.entries {
		entry.Inline = entry.mayInline()
		with.CTEs = append(with.CTEs, entry.CTE)
	}
	result.Node = with
	return result, nil
}

// mayInline follows PostgreSQL, but for two things. NOT MATERIALIZED does not copy a query, because a
// chain of copies grows exponentially. And a correlated query stays where its outer columns are known.
func (e *cteEntry) mayInline() bool {
	if _, recursive := e.Node.(*Recursion); recursive || e.references != 1 || e.definition.Ctematerialized == pg.CTEMaterialize_CTEMaterializeAlways {
		return false
	}
	d := Describe(e.Node)
	return !d.Volatile && len(d.Free) == 0
}

// define builds a CTE, unless a forward reference has done that already.
func (b *Builder) define(e *cteEntry) (err error) {
	if e.begun {
		return nil
	}
	level, ctes, building := b.binder.Level, b.ctes, e.scope.building
	b.binder.Level, b.ctes, e.scope.building, e.begun = e.scope.level, e.scope, e, true
	defer func() { b.binder.Level, b.ctes, e.scope.building = level, ctes, building }()

	var result Result
	query := e.definition.Ctequery.GetSelectStmt()
	e.Writes = query == nil
	switch {
	case e.definition.SearchClause != nil || e.definition.CycleClause != nil:
		return pgerr.Unsupported("SEARCH or CYCLE")
	case e.Writes && e.scope.level.Outer != nil:
		err = pgerr.New(pgerr.FeatureNotSupported, "WITH clause containing a data-modifying statement must be at the top level")
	case e.scope.recursive && query.GetOp() == pg.SetOperation_SETOP_UNION:
		result, err = b.nested(nil, bind.Clause{}, func() (Result, error) { return b.recursiveUnion(e, query) })
	default:
		result, err = b.statement(e.definition.Ctequery)
	}
	if err == nil {
		e.arbitrary = Describe(result.Node).Arbitrary
		result.Columns, err = e.renamed(result.Columns)
	}
	e.Result = result
	return bind.At(err, e.definition.Location)
}

func (e *cteEntry) renamed(columns []Column) ([]Column, error) {
	names := syntax.Names(e.definition.Aliascolnames)
	if len(names) > len(columns) {
		return nil, pgerr.New(pgerr.InvalidColumnReference, "WITH query %q has %d columns available but %d columns specified", e.Name, len(columns), len(names))
	}
	return renamed(columns, names), nil
}

func renamed(columns []Column, names []string) []Column {
	columns = slices.Clone(columns)
	for i, name := range names {
		columns[i].Name = name
	}
	return columns
}

// recursiveUnion builds a UNION whose right side may refer to the CTE that it defines.
func (b *Builder) recursiveUnion(e *cteEntry, s *pg.SelectStmt) (Result, error) {
	if !mentions(s, e.Name) {
		return b.with(s.WithClause, func() (Result, error) { return b.queryBody(s, false) })
	}
	if len(s.SortClause)+len(s.LockingClause) > 0 || s.LimitCount != nil || s.LimitOffset != nil {
		return Result{}, pgerr.New(pgerr.FeatureNotSupported, "ORDER BY, LIMIT, OFFSET or FOR UPDATE in a recursive query is not implemented").AsInPostgres()
	}
	return b.with(s.WithClause, func() (Result, error) {
		start, err := b.query(s.Larg, nil, bind.Clause{})
		if err != nil {
			return Result{}, err
		}
		previous := &CTE{Name: e.Name}
		previous.IDs = start.IDs // for their collations
		if previous.Columns, err = e.renamed(start.Columns); err != nil {
			return Result{}, err
		}
		e.previous, e.barriers = previous, len(b.barriers)
		step, err := b.untypedQuery(s.Rarg, nil, bind.Clause{}, true)
		recursive := e.references > 0
		e.previous, e.references = nil, 0
		switch {
		case err != nil:
			return Result{}, err
		case !recursive: // the name was that of an inner CTE
			return b.combine(s, start, step)
		}
		return b.recursion(e.Name, &Recursion{Start: start, Step: step, Previous: previous, Distinct: !s.All})
	})
}

func (b *Builder) recursion(name string, r *Recursion) (Result, error) {
	columns, err := b.commonColumns("UNION", r.Start, r.Step)
	if err != nil {
		return Result{}, err
	}
	if err := b.checkComparable(columns, r.Start, r.Step); err != nil && r.Distinct {
		return Result{}, err
	}
	for i, column := range columns {
		if first := r.Start.Columns[i].Type; column.Type != first {
			return Result{}, pgerr.New(pgerr.DatatypeMismatch, "recursive query %q column %d has type %s in non-recursive term but type %s overall",
				name, i+1, first, column.Type).WithHint("Cast the output of the non-recursive term to the correct type.")
		}
	}
	r.Step, err = b.conform(r.Step, columns)
	result := b.newColumns("", columns)
	b.inherit(result, r.Start, r.Step)
	r.IDs, result.Node = result.IDs, r
	return result, err
}

// mentions reports whether a query names a relation, without a schema, anywhere in it.
func mentions(s *pg.SelectStmt, name string) bool {
	return syntax.Contains(s, func(r *pg.RangeVar) bool { return r.Schemaname == "" && r.Relname == name })
}

// findCTE returns the CTE that a name refers to from here, or nil.
func (b *Builder) findCTE(name *pg.RangeVar) *cteEntry {
	for scope := b.ctes; scope != nil && name.Schemaname == ""; scope = scope.outer {
		_ = b.binder.Meter.Step(len(scope.entries) * bind.CompareWork) // the next expression reports it
		for _, e := range scope.entries {
			if e.Name == name.Relname && (scope.recursive || e.Node != nil) {
				return e
			}
		}
	}
	return nil
}

func (b *Builder) cteScan(e *cteEntry) (Result, error) {
	cte := e.CTE
	if err := b.define(e); err != nil {
		return Result{}, err
	}
	switch {
	case e.Node == nil:
		if err := b.checkRecursiveReference(e); err != nil {
			return Result{}, err
		}
		cte = e.previous
		if b.clauses != nil {
			b.clauses.recursive = true
		}
	case e.Writes && e.Columns == nil:
		return Result{}, pgerr.New(pgerr.FeatureNotSupported, "WITH query %q does not have a RETURNING clause", e.Name).AsInPostgres()
	}
	e.references++
	b.scanned = append(b.scanned, cte)
	result := b.newColumns(e.Name, cte.Columns)
	b.inherit(result, cte.Result)
	result.Node = &CTEScan{cte, result.IDs}
	return result, nil
}

func (b *Builder) checkRecursiveReference(e *cteEntry) error {
	var problem string
	switch {
	case e.scope.building != e:
		return pgerr.New(pgerr.FeatureNotSupported, "mutual recursion between WITH items is not implemented")
	case e.definition.Ctequery.GetSelectStmt().GetOp() != pg.SetOperation_SETOP_UNION:
		return pgerr.New(pgerr.InvalidRecursion, "recursive query %q does not have the form non-recursive-term UNION [ALL] recursive-term", e.Name)
	case e.previous == nil:
		problem = "within its non-recursive term"
	case len(b.barriers) > e.barriers:
		problem = "within " + b.barriers[len(b.barriers)-1]
	case e.references > 0:
		problem = "more than once"
	default:
		return nil
	}
	return pgerr.New(pgerr.InvalidRecursion, "recursive reference to query %q must not appear %s", e.Name, problem)
}

// enterBarrier begins a construct in which a recursive query may not refer to itself. It returns the function that ends it.
func (b *Builder) enterBarrier(construct string) (leave func()) {
	b.barriers = append(b.barriers, construct)
	return func() { b.barriers = b.barriers[:len(b.barriers)-1] }
}
