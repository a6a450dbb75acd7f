package sql

import (
	"cmp"
	"context"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/replication"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/sql/system"
	"ledgerline/internal/table"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// runUtility runs a statement that has no plan, and returns its command tag.
func (s *Session) runUtility(ctx context.Context, p *Portal, last bool) (command string, err error) {
	if err := s.authorizeUtility(ctx, p.target.query); err != nil {
		return "", err
	}
	alone := last && s.block.kind == implicit && s.block.statements == 1 // in its transaction
	// A cursor takes the snapshot itself, after its table locks.
	tree, endsBlock := p.target.query.tree, last && s.block.kind == implicit
	if !endsBlock && s.calls.env == nil && !precedesSnapshot(tree) && tree.GetDeclareCursorStmt() == nil {
		if err := s.fixSnapshot(ctx); err != nil {
			return "", err
		}
	}
	switch statement := p.target.query.tree.Node.(type) {
	case *pg.Node_TransactionStmt:
		return s.block.control(ctx, statement.TransactionStmt)
	case *pg.Node_VariableSetStmt:
		return s.variables.runSet(ctx, statement.VariableSetStmt, alone)
	case *pg.Node_ConstraintsSetStmt:
		return "SET CONSTRAINTS", s.setConstraints(ctx, statement.ConstraintsSetStmt, alone)
	case *pg.Node_VariableShowStmt:
		return "SHOW", s.variables.show(statement.VariableShowStmt.Name, func(row ...datum.Datum) error { return p.sendRow(s.client, row) })
	case *pg.Node_PrepareStmt:
		return "PREPARE", s.runPrepare(ctx, p.target.query.text, statement.PrepareStmt)
	case *pg.Node_DeallocateStmt:
		return deallocate(&s.statements, statement.DeallocateStmt)
	case *pg.Node_DeclareCursorStmt:
		return "DECLARE CURSOR", s.declare(ctx, p, statement.DeclareCursorStmt, alone)
	case *pg.Node_ClosePortalStmt:
		return s.portals.closeCursor(statement.ClosePortalStmt.Portalname, p)
	case *pg.Node_DiscardStmt:
		return s.discard(ctx, p, statement.DiscardStmt.Target, alone)
	case *pg.Node_ListenStmt:
		return "LISTEN", s.listen(ctx, statement.ListenStmt.Conditionname)
	case *pg.Node_UnlistenStmt:
		return "UNLISTEN", s.unlisten(ctx, statement.UnlistenStmt.Conditionname)
	case *pg.Node_NotifyStmt:
		return "NOTIFY", s.variables.Notify(ctx, statement.NotifyStmt.Conditionname, statement.NotifyStmt.Payload)
	case *pg.Node_LockStmt:
		return "LOCK TABLE", s.lockTable(ctx, p.target.query, alone)
	case *pg.Node_DoStmt:
		return "DO", s.runDo(ctx, statement.DoStmt)
	case *pg.Node_VacuumStmt:
		return vacuum(ctx, s.planner, statement.VacuumStmt)
	}
	if replication.EditOf(p.target.query.tree, 0, nil) != nil {
		return s.editPublications(ctx, p.target.query.tree)
	}
	if err := s.beforeDatabaseChange(ctx, p.target.query.tree, alone); err != nil {
		return "", err
	}
	s.block.period++
	run := s.runLockedDDL
	if p.target.query.tree.GetTruncateStmt() != nil {
		run = s.truncate
	}
	return run(ctx, p, last && s.block.kind == implicit && s.block.txn == nil)
}

// utilityColumns returns the columns of a statement that has no plan.
func (s *Session) utilityColumns(ctx context.Context, tree *pg.Node) ([]plan.Column, error) {
	switch execute := executed(tree); {
	case tree.GetVariableShowStmt() != nil:
		return showColumns(tree.GetVariableShowStmt().Name), nil
	case tree.GetExplainStmt() != nil:
		return plan.ExplainColumns(tree.GetExplainStmt())
	case tree.GetFetchStmt() != nil:
		return s.portals.fetchColumns(tree.GetFetchStmt()), nil
	case execute != nil:
		target, err := s.Statement(ctx, execute.Name)
		if err != nil {
			return nil, err
		}
		return target.Columns, nil
	case s.settings.Detach && isDetachable(tree):
		return jobColumns, nil
	}
	return nil, nil
}

func (s *Session) runPrepare(ctx context.Context, text string, statement *pg.PrepareStmt) (err error) {
	q := &query{text: text, tree: statement.Query, declared: make([]datum.Type, len(statement.Argtypes))}
	env := s.planner.newEnv(ctx)
	defer env.Memory.Close()
	binder, err := s.planner.newBinder(env)
	if err != nil {
		return err
	}
	for i, name := range statement.Argtypes {
		if q.declared[i], err = binder.TypeName(name.GetTypeName()); err != nil {
			return err
		}
		q.declared[i] = q.declared[i].Base()
	}
	parts, err := syntax.Split(nil, text)
	if err != nil {
		return err
	}
	if err := s.addStatement(ctx, statement.Name, q, parts[0].Footprint()); err != nil {
		return err
	}
	s.statements.byName[statement.Name].fromSQL = true
	return nil
}

// executed returns the EXECUTE in a statement that is EXECUTE or EXPLAIN EXECUTE, and otherwise nil.
func executed(tree *pg.Node) *pg.ExecuteStmt {
	if explain := tree.GetExplainStmt(); explain != nil {
		tree = explain.Query
	}
	return tree.GetExecuteStmt()
}

// resolveExecute points the portal of an EXECUTE at the statement that it names.
func (s *Session) resolveExecute(ctx context.Context, p *Portal) error {
	tree := p.target.query.tree
	execute := executed(tree)
	target, err := s.Statement(ctx, execute.Name)
	if err == nil {
		target, err = s.reload(ctx, target, false)
	}
	switch {
	case err != nil:
		return err
	case target.query.tree == nil || executed(target.query.tree) != nil:
		return pgerr.Unsupported("EXECUTE of an empty statement or of another EXECUTE")
	case len(execute.Params) != len(target.Parameters):
		return pgerr.New(pgerr.SyntaxError, "wrong number of parameters for prepared statement %q", execute.Name).
			WithDetail("Expected %d parameters but got %d.", len(target.Parameters), len(execute.Params))
	}
	var before table.Savepoint
	if s.block.txn != nil {
		before = s.block.txn.Savepoint()
	}
	if p.args, err = s.evalArguments(ctx, execute.Params, target.Parameters); err != nil {
		return err
	}
	// In PostgreSQL the statement's snapshot is older than those writes.
	if s.block.txn != nil && s.block.txn.WroteSince(before) && target.plan != nil && len(target.plan.Sources())+len(target.plan.Routines) > 0 {
		return pgerr.Unsupported("a function that writes, in an argument of an EXECUTE that reads,").WithHint("Call it in a statement of its own.")
	}
	if p.argumentBytes() > preparedAllowance { // they were computed, so no message's memory covers them
		if err := s.portals.charge(p); err != nil {
			return err
		}
	}
	if explain := tree.GetExplainStmt(); explain != nil {
		explained := &pg.ExplainStmt{Query: target.query.tree, Options: explain.Options}
		q := &query{tree: &pg.Node{Node: &pg.Node_ExplainStmt{ExplainStmt: explained}}, declared: target.Parameters, explains: target.query}
		zone, now, labels := target.zone, target.now, target.labels
		if target, err = s.describe(ctx, q); err != nil {
			return err
		}
		target.zone, target.now, target.labels = zone, now, labels
	}
	p.target = target
	if !sameColumns(target.Columns, p.Statement.Columns) {
		return pgerr.ErrResultChanged
	}
	return nil
}

func (s *Session) evalArguments(ctx context.Context, list []*pg.Node, types []datum.Type) (_ []datum.Datum, err error) {
	env := s.planner.newEnv(ctx)
	defer env.Memory.Close()
	s.setTimes(env)
	binder, err := s.planner.newBinder(env)
	if err != nil {
		return nil, err
	}
	exprs, err := s.bindArguments(env, binder, list)
	if err != nil {
		return nil, err
	}
	args := make([]datum.Datum, len(list))
	for i, t := range types {
		if t.Kind.IsReg() { // the statement looks the name up, as it does one that a client has sent
			t.Kind = datum.Text
		}
		if exprs[i], err = binder.AssignExpr(exprs[i], "$"+strconv.Itoa(i+1), t); err != nil {
			return nil, err
		}
		if t != types[i] {
			exprs[i] = &expr.Expr{Op: expr.Cast, Type: types[i], Args: []*expr.Expr{exprs[i]}}
		}
	}
	return args, env.EvalRow(args, exprs, nil, new(int))
}

// bindArguments binds those of EXECUTE. Those that may call a routine are computed at once, by one query, so that they share a snapshot.
func (s *Session) bindArguments(env *expr.Env, binder *bind.Binder, list []*pg.Node) ([]*expr.Expr, error) {
	schema, err := s.planner.schema(env.Context)
	if err != nil {
		return nil, err
	}
	isRoutine := func(call *pg.FuncCall) bool {
		return len(s.settings.Planner.Routines(schema).Find(bind.RelationName(call.Funcname))) > 0
	}
	exprs := make([]*expr.Expr, len(list))
	var calls []*pg.Node
	var places []int // of those, in the list
	for i, n := range list {
		if n.GetAConst() == nil && syntax.Contains(n, isRoutine) && !syntax.Contains(n, func(*pg.SubLink) bool { return true }) {
			calls, places = append(calls, n), append(places, i)
		} else if exprs[i], err = binder.Untyped(n, nil, bind.Clause{Name: "EXECUTE parameters"}); err != nil {
			return nil, err
		}
	}
	if calls == nil {
		return exprs, nil
	}
	values := syntax.Select(calls[0]) // as VALUES it can have no aggregate and no set
	values.GetSelectStmt().TargetList, values.GetSelectStmt().ValuesLists = nil, []*pg.Node{pg.MakeListNode(calls)}
	statement, err := s.describe(env.Context, &query{tree: values})
	if err != nil {
		return nil, err
	} else if len(statement.Parameters) > 0 {
		return nil, pgerr.New(pgerr.UndefinedParameter, "there is no parameter $%d", len(statement.Parameters))
	}
	if s.calls.env == nil {
		s.block.statement = nil // it has ended
	}
	restrictedBy, countsAs := s.restrictedBy, s.countsAs
	defer func() { s.restrictedBy, s.countsAs = restrictedBy, countsAs }()
	_, err = s.runNested(env.Context, statement, nil, func(_ []expr.Field, row []datum.Datum) (bool, error) {
		for column, i := range places {
			exprs[i] = expr.NewConst(row[column].Clone(), statement.Columns[column].Type)
			if err := env.Reserve(row[column].Size()); err != nil {
				return false, err
			}
		}
		return true, nil
	})
	return exprs, err
}

func deallocate(statements *statementSet, statement *pg.DeallocateStmt) (command string, err error) {
	if statement.Isall {
		statements.closeAll()
		return "DEALLOCATE ALL", nil
	}
	_, err = statements.get(statement.Name)
	statements.close(statement.Name)
	return "DEALLOCATE", err
}

func (s *Session) discard(ctx context.Context, p *Portal, what pg.DiscardMode, alone bool) (command string, err error) {
	if what == pg.DiscardMode_DISCARD_SEQUENCES || what == pg.DiscardMode_DISCARD_ALL && s.block.kind != explicit {
		s.variables.drawn = system.Drawn{}
	}
	switch {
	case what == pg.DiscardMode_DISCARD_TEMP:
		return "DISCARD TEMP", s.discardTemporary(ctx, alone)
	case what != pg.DiscardMode_DISCARD_ALL: // a session has no plans of its own
		return strings.ReplaceAll(what.String(), "_", " "), nil
	case s.block.kind == explicit:
		return "", pgerr.New(pgerr.ActiveTransaction, "DISCARD ALL cannot run inside a transaction block")
	}
	if s.block.statements == 1 && s.block.txn == nil { // as in PostgreSQL it commits at once, so that no later error undoes it
		p.last, alone = true, true
	}
	s.block.discards = s.client.Terminate
	defer func() {
		if err == nil && !p.last {
			s.block.discards = nil
		}
	}()
	s.portals.closeAllBut(p)
	s.statements.closeAll()
	s.settings.ResetAll()
	s.block.advisory.UnlockAll()
	return "DISCARD ALL", cmp.Or(s.discardTemporary(ctx, alone), s.unlisten(ctx, ""))
}
