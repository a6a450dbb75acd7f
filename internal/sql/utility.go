package sql

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/sql/system"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// runUtility runs a statement that has no plan, and returns its command tag.
func (s *Session) runUtility(ctx context.Context, p *Portal, last bool) (command string, err error) {
	if err := s.authorizeUtility(ctx, p.target.query); err != nil {
		return "", err
	}
	alone := last && s.block.kind == implicit && s.block.statements == 1 // in its transaction
	switch statement := p.target.query.tree.Node.(type) {
	case *pg.Node_TransactionStmt:
		return s.block.control(ctx, statement.TransactionStmt)
	case *pg.Node_VariableSetStmt:
		return s.variables.runSet(statement.VariableSetStmt, alone)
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
		return s.discard(p, statement.DiscardStmt.Target)
	case *pg.Node_LockStmt:
		return "LOCK TABLE", s.lockTable(ctx, statement.LockStmt)
	case *pg.Node_VacuumStmt:
		return vacuum(ctx, s.planner, statement.VacuumStmt)
	}
	return s.runDDL(ctx, p, last && s.block.kind == implicit && s.block.txn == nil)
}

// utilityColumns returns the columns of a statement that has no plan.
func (s *Session) utilityColumns(ctx context.Context, tree *pg.Node) ([]plan.Column, error) {
	switch execute := executed(tree); {
	case tree.GetVariableShowStmt() != nil:
		return showColumns(tree.GetVariableShowStmt().Name), nil
	case tree.GetExplainStmt() != nil:
		return plan.ExplainColumns, nil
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
	return s.addStatement(ctx, statement.Name, q, parts[0].Footprint())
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
		target, err = s.reload(ctx, target)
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
	if p.args, err = s.evalArguments(ctx, execute.Params, target.Parameters); err != nil {
		return err
	}
	if p.argumentBytes() > preparedAllowance { // they were computed, so no message's memory covers them
		if err := s.portals.charge(p); err != nil {
			return err
		}
	}
	if explain := tree.GetExplainStmt(); explain != nil {
		explained := &pg.ExplainStmt{Query: target.query.tree, Options: explain.Options}
		q := &query{tree: &pg.Node{Node: &pg.Node_ExplainStmt{ExplainStmt: explained}}, declared: target.Parameters}
		if target, err = s.describe(ctx, q); err != nil {
			return err
		}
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
	env.TransactionTime, env.StatementTime = s.TransactionTime(), time.Now()
	binder, err := s.planner.newBinder(env)
	if err != nil {
		return nil, err
	}
	exprs, args := make([]*expr.Expr, len(list)), make([]datum.Datum, len(list))
	for i, n := range list {
		t := types[i]
		if t.Kind.IsReg() { // the statement looks the name up, as it does one that a client has sent
			t.Kind = datum.Text
		}
		if exprs[i], err = binder.Assign(n, nil, bind.Clause{Name: "EXECUTE parameters"}, "$"+strconv.Itoa(i+1), t); err != nil {
			return nil, err
		}
		if t != types[i] {
			exprs[i] = &expr.Expr{Op: expr.Cast, Type: types[i], Args: []*expr.Expr{exprs[i]}}
		}
	}
	return args, env.EvalRow(args, exprs, nil, new(int))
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

func (s *Session) discard(p *Portal, what pg.DiscardMode) (command string, err error) {
	if what == pg.DiscardMode_DISCARD_SEQUENCES || what == pg.DiscardMode_DISCARD_ALL && s.block.kind != explicit {
		s.variables.drawn = system.Drawn{}
	}
	switch {
	case what != pg.DiscardMode_DISCARD_ALL: // a session has no plans or tables of its own
		return strings.ReplaceAll(what.String(), "_", " "), nil
	case s.block.kind == explicit:
		return "", pgerr.New(pgerr.ActiveTransaction, "DISCARD ALL cannot run inside a transaction block")
	}
	s.portals.closeAllBut(p)
	s.statements.closeAll()
	s.settings.ResetAll()
	s.block.advisory.UnlockAll()
	return "DISCARD ALL", nil
}

// vacuum runs VACUUM and ANALYZE. The former has nothing to do, since MVCC garbage collection runs continuously.
func vacuum(ctx context.Context, p planner, statement *pg.VacuumStmt) (command string, err error) {
	schema, err := p.schema(ctx)
	if err != nil {
		return "", err
	}
	tables := make([]*catalog.Table, max(len(statement.Rels), 1)) // nil stands for all
	for i, item := range statement.Rels {
		if tables[i], err = p.settings.Planner.Table(schema, item.GetVacuumRelation().Relation); err != nil {
			return "", err
		}
	}
	command = "ANALYZE"
	if statement.IsVacuumcmd {
		command = "VACUUM"
		if !slices.ContainsFunc(statement.Options, func(option *pg.Node) bool { return option.GetDefElem().Defname == "analyze" }) {
			return command, nil
		}
	}
	for i := 0; i < len(tables) && err == nil; i++ {
		err = p.engine.Statistics.Analyze(ctx, tables[i])
	}
	return command, err
}
