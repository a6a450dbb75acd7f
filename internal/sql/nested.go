package sql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/ddl"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/plpgsql"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/sql/tablelock"
	"ledgerline/internal/table"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A routineHost implements plpgsql.Host. It runs a routine's statements as it would the client's next ones in a
// block, in the middle of the statement that has called the routine.
type routineHost struct{ *Session }

func (s routineHost) Env() *expr.Env { return s.calls.env }

func (s routineHost) Notice(severity string, notice *pgerr.Error) {
	if s.settings.Shows(severity) {
		s.calls.noticed = true
		s.notices.client.Notice(severity, notice)
	}
}

func (s routineHost) NewCursorName() string {
	s.calls.cursors++
	return fmt.Sprintf("<unnamed portal %d>", s.calls.cursors)
}

func (s routineHost) Type(text string) (plpgsql.Type, error) {
	q, err := s.engine.plans.parse(syntax.TypeStatement(text), nil) // which spares each call the parser
	if err != nil {
		return plpgsql.Type{}, err
	}
	env, name := s.calls.env, q.tree.GetPrepareStmt().GetArgtypes()[0].GetTypeName()
	schema, err := s.planner.schema(env.Context)
	if err != nil {
		return plpgsql.Type{}, err
	}
	t, err := ddl.RoutineType(name, env, s.settings.Planner, schema)
	if err != nil || t.Row == 0 {
		return plpgsql.Type{Scalar: schema.ValueType(t)}, err
	}
	fields, err := s.rowFields(schema, t.Row)
	return plpgsql.Type{IsRow: true, Fields: fields}, err
}

func (s routineHost) Try(part func() error) (*pgerr.Error, error) {
	b, at, ctx := &s.block, len(s.block.savepoints), s.calls.env.Context
	if err := b.pushSavepoint(""); err != nil { // no statement can spell that name
		return nil, err
	}
	defer func() { b.keepSavepoints(min(at, len(b.savepoints))) }()
	err := part()
	failure, isShown := errors.AsType[*pgerr.Error](err)
	if !isShown || !s.mayHandle(err) || ctx.Err() != nil && failure.Code == pgerr.QueryCanceled {
		return nil, err
	}
	if ctx.Err() != nil { // that ends the statement, and not an error which a handler would have taken
		return nil, context.Cause(ctx)
	}
	if outdated := s.calls.used.checkHandling(s.engine.Leases.Latest(), err); outdated != nil {
		return nil, outdated
	}
	b.returnTo(ctx, at)
	return failure, err
}

// mayHandle reports whether a routine's handler may end an error, rather than the client's statement fail with it.
func (s routineHost) mayHandle(err error) bool {
	switch {
	case errors.Is(err, plpgsql.ErrRaised):
		return true
	case s.calls.batch != nil && !s.calls.batch.mayHandle(err):
		return false
	case pgerr.Is(err, pgerr.SerializationFailure):
		// Any other comes where PostgreSQL would wait and succeed, so a handler for OTHERS would skip work unawares.
		return isolationLevel(s.block.isolation) != txn.ReadCommitted && table.IsConcurrentUpdate(err)
	}
	return !slices.Contains(faults, pgerr.From(err).Code)
}

// faults are errors of the cluster, and not of a statement. A handler would answer as if data that is there were not.
// After a bug the block's writes cannot be trusted either.
var faults = []pgerr.Code{
	pgerr.CannotConnectNow, pgerr.AdminShutdown, pgerr.ConnectionFailure, pgerr.CompletionUnknown, pgerr.SnapshotTooOld,
	pgerr.InternalError, pgerr.DataCorrupted, pgerr.IndexCorrupted,
}

// maxStatementStack is the most that one statement's nesting can take.
const maxStatementStack = 2 << 20

func (s routineHost) Run(text *plpgsql.Query, variables *bind.Variables, args []datum.Datum, visit plpgsql.Visitor) (outcome plpgsql.Outcome, err error) {
	env := s.calls.env
	pop, err := s.calls.push(min(text.Footprint, maxStatementStack), text.Footprint)
	if err != nil {
		return outcome, err
	}
	restrictedBy, countsAs, params, role := s.restrictedBy, s.countsAs, env.Params, s.calls.role
	s.calls.role = text.Role
	var statement *Statement
	defer func() {
		if err != nil {
			err = s.calls.used.blameMigration(s.engine.Leases.Latest(), err, func() bool { return statement != nil && s.isSelfContained(text, variables) })
		}
		if failure, ok := errors.AsType[*pgerr.Error](err); ok && s.restrictedBy != nil && !errors.Is(err, plpgsql.ErrRaised) {
			if shown := s.variables.user.Redact(failure, s.restrictedBy, s.settings.Planner.Path); shown != failure {
				err = shown // a handler may see no more than a client
			}
		}
		s.restrictedBy, s.countsAs, env.Params, env.Zone = restrictedBy, countsAs, params, s.Location()
		s.calls.role = role
		pop()
	}()
	q, err := s.engine.plans.parseWith(text.Text, variables)
	if err != nil {
		return outcome, err
	}
	if statement, err = s.describe(env.Context, q); err != nil {
		return outcome, err
	}
	if p := statement.plan; p == nil || p.expression == nil || p.needs.readsUnseen && s.block.locks.phase == onlyDDL || s.calls.needSnapshot(p) {
		return s.runNested(env.Context, statement, args, visit)
	}
	// A mere expression needs neither a snapshot nor the time.
	s.calls.batch.noteNested(s.Session, s.engine.Leases.Latest(), statement.plan)
	defer env.ReleaseTo(env.Held())
	env.Params, env.Zone = args, s.Location()
	value, err := datum.Null, s.checkExecute(s.engine.Leases.Latest(), statement.plan.Routines...)
	if err == nil {
		value, err = statement.plan.expression.Eval(env, nil)
	}
	if err == nil {
		_, err = visit(statement.Columns, []datum.Datum{value})
	}
	return plpgsql.Outcome{Columns: statement.Columns, Rows: 1, Counted: true}, err
}

// isSelfContained reports whether a statement can be planned, and runs no routine whose own statements might not be.
func (s routineHost) isSelfContained(text *plpgsql.Query, variables *bind.Variables) bool {
	q, err := s.engine.plans.parseWith(text.Text, variables)
	if err != nil {
		return false
	}
	statement, err := s.describe(s.calls.env.Context, q)
	return err == nil && statement.plan != nil && !statement.plan.needs.runsRoutines
}

// needSnapshot reports whether a mere expression must fix what a STABLE routine sees before it calls any. That routine
// may be one of its own, or the one that it stands in.
func (c *callStack) needSnapshot(p *genericPlan) bool {
	has := func(volatility expr.Volatility) bool {
		return slices.ContainsFunc(p.Routines, func(t *catalog.Table) bool { return t.Routine.Volatility == volatility })
	}
	if c.view != nil {
		return c.view.statement == nil && has(expr.Volatile)
	}
	calls := 0
	return has(expr.Stable) && p.expression.Contains(func(e *expr.Expr) bool {
		if e.Op == expr.Call && e.Func.Routine != 0 {
			calls++
		}
		return calls > 1
	})
}

// mayUndoCaller reports whether a nested statement may change the rows of a table that its caller writes.
func (s *Session) mayUndoCaller(nested *genericPlan) bool {
	if nested == nil || nested.needs.runsRoutines {
		return true
	}
	return slices.ContainsFunc(nested.needs.locks, func(l tablelock.Lock) bool { return l.Mode == tablelock.RowExclusive && s.isWriting(l.Table) })
}

// isWriting reports whether a running statement writes a table.
func (s *Session) isWriting(id catalog.TableID) bool {
	return slices.ContainsFunc(s.running, func(p *Portal) bool {
		return p.target.plan != nil && p.target.plan.needs.writes(id)
	})
}

// dispatchNested fails a DROP that has cascaded to a constraint by which a running statement goes on judging its rows.
// checkNestable has refused those that name the table.
func (s *Session) dispatchNested(ctx context.Context, p *Portal) (Tag, error) {
	if p.target.query.tree.GetDropStmt().GetBehavior() != pg.DropBehavior_DROP_CASCADE {
		return s.dispatch(ctx, p, 0)
	}
	before, err := s.planner.schema(ctx)
	if err != nil {
		return Tag{}, err
	}
	tag, err := s.dispatch(ctx, p, 0)
	if err != nil {
		return tag, err
	}
	after, err := s.planner.schema(ctx)
	if err != nil {
		return tag, err
	}
	for _, was := range before.Tables() {
		if is := after.TableByID(was.ID); is != nil && is != was && s.isWriting(was.ID) && countConstraints(is) < countConstraints(was) {
			return tag, pgerr.Unsupported("dropping a constraint of %q in a function, while its caller writes that table,", was.Name)
		}
	}
	return tag, nil
}

func countConstraints(t *catalog.Table) int {
	count := len(t.Checks) + len(t.ForeignKeys) + len(t.Indexes)
	for _, column := range t.Columns {
		if column.NotNull && !column.Dropped {
			count++
		}
	}
	return count
}

func (s *Session) runNested(ctx context.Context, statement *Statement, args []datum.Datum, visit plpgsql.Visitor) (plpgsql.Outcome, error) {
	if err := cmp.Or(s.block.advisory.Check(), s.checkNestable(ctx, statement)); err != nil {
		return plpgsql.Outcome{}, err
	}
	switch tree := statement.query.tree.Node.(type) {
	case *pg.Node_PrepareStmt, *pg.Node_DeallocateStmt:
		s.variables.NoteEffect()
	case *pg.Node_FetchStmt:
		s.noteUseOf(s.portals.get(tree.FetchStmt.Portalname))
	case *pg.Node_ClosePortalStmt:
		s.noteUseOf(s.portals.get(tree.ClosePortalStmt.Portalname))
	}
	txn, outer, client := s.block.transaction(false), s.block.statement, s.client
	if outer != nil {
		if s.mayUndoCaller(statement.plan) {
			if err := outer.CheckInserted(ctx); err != nil {
				return plpgsql.Outcome{}, err
			}
		}
		defer outer.Interrupt()()
	}
	var p Portal
	p.bind(statement, args, nil)
	results := &resultVisitor{Client: client, visit: visit, fetches: statement.query.tree.GetFetchStmt() != nil}
	statement.adHoc, p.needsHeader, s.client = true, true, results
	s.running = append(s.running, &p)
	defer func() {
		p.close()
		s.block.statement, s.client, s.running = outer, client, s.running[:len(s.running)-1]
	}()
	tag, err := s.dispatchNested(ctx, &p)
	if errors.Is(err, errEnough) {
		err = results.failure
		if err == nil && p.run.Statement != nil {
			err = p.run.Statement.ConfirmLocks(ctx)
		}
	}
	if planned := p.target.plan; planned != nil {
		results.Counted = tagOf(planned.Plan, 0).Counted
		results.Wrote = results.Counted && planned.Command != "SELECT"
		if results.Wrote {
			results.Rows = p.written
		}
	} else if tag.Counted {
		results.Rows = tag.Rows
	}
	// The caller will read on, which it cannot with commit dependencies.
	return results.Outcome, cmp.Or(err, txn.AwaitDependencies(ctx))
}

// checkNestable refuses what a routine must not do.
func (s *Session) checkNestable(ctx context.Context, statement *Statement) error {
	tree := statement.query.tree
	if s.calls.isConfined && changesSession(tree) {
		return errConfined
	}
	switch tree.Node.(type) {
	case *pg.Node_TransactionStmt:
		return plpgsql.ErrTransactionControl
	case *pg.Node_CopyStmt, *pg.Node_DiscardStmt:
		return pgerr.Unsupported("COPY or DISCARD in a function")
	case *pg.Node_FetchStmt, *pg.Node_ClosePortalStmt:
		name := tree.GetFetchStmt().GetPortalname() + tree.GetClosePortalStmt().GetPortalname()
		if p := s.portals.get(name); name == "" || p != nil && p.run.Statement != nil && (p.run.Statement == s.block.statement || p.run.Statement.IsInterrupted()) {
			return pgerr.New(pgerr.ObjectInUse, "a function cannot use or close a cursor that may be running")
		}
		return nil
	case *pg.Node_DeclareCursorStmt:
		return nil
	}
	if s.calls.view != nil && (statement.plan == nil || statement.plan.Writes != "") {
		return pgerr.New(pgerr.FeatureNotSupported, "only a query is allowed in a non-volatile function")
	}
	if statement.plan != nil {
		return nil
	}
	schema, err := s.planner.schema(ctx)
	if err != nil {
		return err
	}
	for _, wanted := range ddl.Locks(tree, schema, s.settings.Planner) {
		for _, p := range s.running {
			if planned := p.target.plan; planned != nil && slices.ContainsFunc(planned.needs.locks, func(l tablelock.Lock) bool {
				return l.Table == wanted.Table && (wanted.Mode == tablelock.AccessExclusive || l.Mode == tablelock.RowExclusive)
			}) {
				return pgerr.New(pgerr.ObjectInUse, "cannot change %q because it is being used by active queries in this session", schema.ObjectByID(wanted.Table).Name)
			}
		}
	}
	return nil
}

// changesSession reports whether a statement leaves something in its session, other than a setting or a temporary table.
func changesSession(tree *pg.Node) bool {
	switch tree.Node.(type) {
	case *pg.Node_PrepareStmt, *pg.Node_DeallocateStmt, *pg.Node_ListenStmt, *pg.Node_UnlistenStmt:
		return true
	}
	return tree.GetDeclareCursorStmt().GetOptions()&declaredHold != 0
}

// statements returns what starts a statement that has the view.
func (v *view) statements(txn *table.Txn) func(context.Context) (*table.Statement, error) {
	return func(ctx context.Context) (*table.Statement, error) {
		if v.statement == nil {
			first, err := txn.Statement(ctx)
			if err != nil {
				return nil, err
			}
			if v.writes > 0 {
				first.HideWritesFrom(v.writes)
			}
			v.statement, v.release = first, first.KeepSnapshot()
		}
		return v.statement.Sibling(ctx)
	}
}

// errEnough ends a statement whose other rows are not wanted.
var errEnough = errors.New("sql: the routine has had enough rows")

// A resultVisitor stands in for the client of a nested statement.
type resultVisitor struct {
	Client
	plpgsql.Outcome
	visit   plpgsql.Visitor
	failure error // of visit
	fetches bool  // the statement must run to its end, or its cursor would fail
	sated   bool  // visit wants no more rows
}

func (r *resultVisitor) Columns(columns []plan.Column, _ []plan.Origin) error {
	r.Outcome.Columns = columns
	return nil
}

func (r *resultVisitor) Row(row []datum.Datum) (err error) {
	r.Rows++
	if r.sated {
		return nil
	}
	var more bool
	more, r.failure = r.visit(r.Outcome.Columns, row)
	r.sated = !more
	if r.sated && !r.fetches || r.failure != nil {
		return errEnough
	}
	return nil
}
