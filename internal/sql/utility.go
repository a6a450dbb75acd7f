package sql

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/plan"
)

// utility runs a statement that has no plan, and returns its command tag.
func (s *Session) utility(ctx context.Context, p *Portal, last bool) (command string, err error) {
	alone := last && s.block.kind == implicit && s.block.statements == 1
	switch tree := p.target.query.tree; statement := tree.Node.(type) {
	case *pg.Node_TransactionStmt:
		return s.controlTransaction(ctx, statement.TransactionStmt)
	case *pg.Node_VariableSetStmt:
		return s.runSet(statement.VariableSetStmt, alone)
	case *pg.Node_VariableShowStmt:
		return "SHOW", s.show(p, statement.VariableShowStmt.Name)
	case *pg.Node_PrepareStmt:
		return "PREPARE", s.prepare(ctx, p.target.query.text, statement.PrepareStmt)
	case *pg.Node_DeallocateStmt:
		return s.deallocate(statement.DeallocateStmt)
	case *pg.Node_DiscardStmt:
		return s.discard(statement.DiscardStmt.Target)
	case *pg.Node_VacuumStmt:
		return s.vacuum(ctx, statement.VacuumStmt)
	default:
		return s.changeSchema(ctx, p)
	}
}

// utilityColumns returns the columns of a statement that has no plan.
func (s *Session) utilityColumns(tree *pg.Node) ([]Column, error) {
	switch execute := executed(tree); {
	case tree.GetVariableShowStmt() != nil:
		return showColumns(tree.GetVariableShowStmt().Name), nil
	case tree.GetExplainStmt() != nil:
		return plan.ExplainColumns, nil
	case execute != nil && s.statements[execute.Name] == nil:
		return nil, noSuchStatement(execute.Name)
	case execute != nil:
		return s.statements[execute.Name].Columns, nil
	case s.settings.Detach && isDetachable(tree):
		return jobColumns, nil
	}
	return nil, nil
}

func (s *Session) prepare(ctx context.Context, text string, statement *pg.PrepareStmt) (err error) {
	q := &query{text: text, tree: statement.Query, declared: make([]datum.Type, len(statement.Argtypes))}
	for i, name := range statement.Argtypes {
		if q.declared[i], err = bind.TypeName(name.GetTypeName()); err != nil {
			return err
		}
		q.declared[i] = q.declared[i].Base()
	}
	return s.addStatement(ctx, statement.Name, q)
}

// executed returns the EXECUTE that a statement is, or explains.
func executed(tree *pg.Node) *pg.ExecuteStmt {
	if explain := tree.GetExplainStmt(); explain != nil {
		tree = explain.Query
	}
	return tree.GetExecuteStmt()
}

// redirect points the portal of an EXECUTE at the statement that it names.
func (s *Session) redirect(ctx context.Context, p *Portal) (err error) {
	tree := p.target.query.tree
	execute := executed(tree)
	target := s.statements[execute.Name]
	if target == nil {
		return noSuchStatement(execute.Name)
	}
	if target, err = s.unshelve(ctx, target); err != nil {
		return err
	}
	switch {
	case target.query.tree == nil || executed(target.query.tree) != nil:
		return pgerr.Unsupported("EXECUTE of an empty statement or of another EXECUTE")
	case len(execute.Params) != len(target.Parameters):
		return pgerr.New(pgerr.SyntaxError, "wrong number of parameters for prepared statement %q", execute.Name).
			WithDetail("Expected %d parameters but got %d.", len(target.Parameters), len(execute.Params))
	}
	if p.args, err = s.evalArguments(ctx, execute.Params, target.Parameters); err != nil {
		return err
	}
	if explain := tree.GetExplainStmt(); explain != nil {
		explained := &pg.ExplainStmt{Query: target.query.tree, Options: explain.Options}
		q := &query{tree: &pg.Node{Node: &pg.Node_ExplainStmt{ExplainStmt: explained}}, declared: target.Parameters}
		if target, err = s.describe(ctx, q); err != nil {
			return err
		}
	}
	if p.target = target; !slices.Equal(target.Columns, p.Statement.Columns) {
		return errResultChanged
	}
	return nil
}

func (s *Session) evalArguments(ctx context.Context, list []*pg.Node, types []datum.Type) ([]datum.Datum, error) {
	binder := bind.Binder{NoParams: true, Zone: s.Location()}
	now := time.Now()
	env := &expr.Env{Context: ctx, Zone: s.Location(), TransactionTime: cmp.Or(s.block.began, now), StatementTime: now}
	args := make([]datum.Datum, len(list))
	for i, n := range list {
		e, err := binder.Assign(n, nil, bind.Clause{Name: "EXECUTE parameters"}, "$"+strconv.Itoa(i+1), types[i])
		if err != nil {
			return nil, err
		}
		if args[i], err = e.Eval(env, nil); err != nil {
			return nil, err
		}
	}
	return args, nil
}

func (s *Session) deallocate(statement *pg.DeallocateStmt) (command string, err error) {
	if statement.Isall {
		clear(s.statements)
		return "DEALLOCATE ALL", nil
	}
	if s.statements[statement.Name] == nil {
		return "", noSuchStatement(statement.Name)
	}
	s.CloseStatement(statement.Name)
	return "DEALLOCATE", nil
}

func (s *Session) discard(what pg.DiscardMode) (command string, err error) {
	switch {
	case what != pg.DiscardMode_DISCARD_ALL: // a session has no plans, sequences or tables of its own
		return strings.ReplaceAll(what.String(), "_", " "), nil
	case s.block.kind == explicit:
		return "", pgerr.New(pgerr.ActiveTransaction, "DISCARD ALL cannot run inside a transaction block")
	}
	clear(s.statements)
	s.settings, s.lasting = s.initial, s.initial
	return "DISCARD ALL", nil
}

// vacuum only checks its names: old versions are collected all the time, and the planner keeps no statistics.
func (s *Session) vacuum(ctx context.Context, statement *pg.VacuumStmt) (command string, err error) {
	schema, err := s.schema(ctx)
	if err != nil {
		return "", err
	}
	for _, item := range statement.Rels {
		if _, err := s.settings.Planner.Table(schema, item.GetVacuumRelation().Relation); err != nil {
			return "", err
		}
	}
	if statement.IsVacuumcmd {
		return "VACUUM", nil
	}
	return "ANALYZE", nil
}
