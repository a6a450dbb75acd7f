package sql

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/table"
	"ledgerline/internal/value/expr"
)

// Only a transaction's commit can tell whether others have written a table since its block copied it
// (table/copied.go). So a job must not discard what the block may have copied.

func errJobDiscards(command string) *pgerr.Error {
	return pgerr.New(pgerr.ActiveTransaction, "this %s cannot run inside a transaction that may have copied the values which it discards", command).
		WithDetail("It runs as a job, and what others have written since the copy would be lost.")
}

func (b *txnBlock) mayHaveCopied(id catalog.TableID) bool {
	return b.txn != nil && b.txn.MayHaveCopied(id, b.altered)
}

// writeTargets describes what a statement does to each table that it writes.
func writeTargets(p *plan.Plan) (targets []table.Target) {
	tables := 0
	for _, use := range p.Uses {
		if use.Table != nil {
			tables++
		}
	}
	for _, use := range p.Uses {
		if use.Table != nil && use.Access != logical.Selects {
			targets = append(targets, table.Target{
				ID: use.Table.ID, Inserts: use.Access&logical.Inserts != 0, Deletes: use.Access&logical.Deletes != 0,
				Reads: use.Reads, Assigns: use.Assigns, HasValues: use.HasValues, Joined: tables > 1,
			})
		}
	}
	return targets
}

// noteCopiesByDDL follows a statement that leaves a private schema. It concerns two kinds of table that the block has not read, but that others
// must not write unnoticed once a job has committed it: one that had no rows, and in which a has copied a column without a job, and one in which
// a column has taken another's name. What others then write under that name, the block's copy would overwrite. a may be nil.
func (b *txnBlock) noteCopiesByDDL(private *catalog.Schema, a *catalog.Alteration, withoutJob bool) {
	if a != nil && withoutJob && a.Copies() {
		b.transaction(false).ReadAtCommit(private, a.Target.ID)
	}
	for _, id := range private.Altered() {
		if t := private.TableByID(id); t != nil && t.IsTable() && t.HasHeir(b.altered[id]) {
			b.transaction(false).ReadAtCommit(private, id)
		}
	}
}

// tablesNamed returns the tables that a statement alters or indexes. PostgreSQL locks them even if their definitions stay as they are.
func tablesNamed(tree *pg.Node, schema *catalog.Schema) []catalog.TableID {
	name := cmp.Or(tree.GetAlterTableStmt().GetRelation(), tree.GetIndexStmt().GetRelation(), tree.GetReindexStmt().GetRelation()).GetRelname()
	indexed, _ := schema.Index(name)
	if t := cmp.Or(schema.Table(name), indexed); t != nil {
		return []catalog.TableID{t.ID}
	}
	return nil
}

// alterThenDrop runs an ALTER TABLE of t, which is planned as a, as a job that discards nothing, and then drops columns in a commit that is validated.
// Those are the statement's own DROP COLUMNs if they can wait. Otherwise the job keeps the old values in columns that are added for it.
func (s *privateStatement) alterThenDrop(ctx context.Context, env *expr.Env, t *catalog.Table, a *catalog.Alteration) (command string, err error) {
	if s.block.txn.KeepsSnapshot() {
		return "", errJobDiscards("ALTER TABLE").WithHint("Stop the writers and commit first, or use READ COMMITTED.")
	}
	whole := s.portal.target
	defer func() { s.portal.target = whole }()
	var add *pg.Node
	job, drop := splitDrops(whole.query.tree, t)
	if split, result, ok := s.try(env, nil, job, drop); !ok || !canWait(t, a, split, result.TableByID(t.ID)) {
		if add, job, drop, err = keepColumns(whole.query.tree, t, a); err != nil {
			return "", err
		}
		if _, _, ok := s.try(env, add, job, drop); !ok {
			return "", errJobDiscards("ALTER TABLE").WithHint("Add a new column and drop the old one in separate statements, or stop the writers and commit first.")
		}
		if err := s.block.commitEarly(ctx, s.portal, "ALTER TABLE"); err != nil {
			return "", err
		}
		if err := s.runApart(ctx, add); err != nil {
			return "", err
		}
	}
	s.become(job)
	command, err = s.changeSchema(ctx, s.portal, s)
	if err != nil {
		if cause := context.Cause(ctx); add != nil && !pgerr.Is(err, pgerr.CompletionUnknown) && (cause == nil || pgerr.Is(err, pgerr.QueryCanceled)) {
			undoing, cancel := context.WithTimeout(context.WithoutCancel(ctx), rollbackTimeout)
			defer cancel()
			_ = s.runApart(undoing, drop) // the job has failed, so a column that stays is empty
		}
		return "", err
	}
	s.become(drop)
	if _, err := s.runDDL(ctx, s.portal, false); err != nil {
		return "", err
	}
	return command, s.block.commitEarly(ctx, s.portal, command)
}

// canWait reports whether a statement's DROP COLUMNs can follow its job. Without them it is planned as split, and with them after it, it gives result.
// They cannot if the rest of it takes a name that they free, or tests for one, or if it would have to meet a constraint that goes with them.
func canWait(t *catalog.Table, whole, split *catalog.Alteration, result *catalog.Table) bool {
	return len(split.Discarded(t)) == 0 && slices.Equal(namesIn(result), namesIn(whole.Target)) &&
		len(split.Asserts) == len(whole.Asserts) && len(split.References) == len(whole.References) && uniqueBuilds(split, t) == uniqueBuilds(whole, t)
}

func uniqueBuilds(a *catalog.Alteration, t *catalog.Table) int {
	return len(slices.DeleteFunc(a.Builds(t, 0), func(ix *catalog.Index) bool { return !ix.Unique }))
}

// namesIn returns the names of a table's columns, indexes, sequences and constraints.
func namesIn(t *catalog.Table) []string {
	names := t.Names()
	for _, column := range t.Columns {
		if !column.Hidden {
			names = append(names, column.Name)
		}
	}
	return slices.Concat(names, t.ConstraintsIn(catalog.Valid), t.ConstraintsIn(catalog.NotValid))
}

// become makes the portal run another statement, under the same text.
func (s *privateStatement) become(tree *pg.Node) {
	s.portal.target = &Statement{query: &query{text: s.portal.target.query.text, tree: tree}}
}

// runApart runs a statement in a transaction of its own, which is no part of the block.
func (s *privateStatement) runApart(ctx context.Context, tree *pg.Node) error {
	own := s.block.txn
	s.block.txn = nil
	s.become(tree)
	_, err := s.runDDL(ctx, s.portal, true)
	s.block.rollbackWrites()
	s.block.txn = own
	return err
}

// try reports whether three statements can follow one another, with only the second as a job, and returns its Alteration
// and the schema that they leave. add may be nil.
func (s *privateStatement) try(env *expr.Env, add, job, drop *pg.Node) (a *catalog.Alteration, schema *catalog.Schema, ok bool) {
	schema = s.schema
	for _, tree := range []*pg.Node{add, job, drop} {
		if tree == nil {
			continue
		}
		s.become(tree)
		c, _, err := s.applyDDL(env, schema, func(*pgerr.Error) {})
		if err != nil || (c.Alteration != nil) != (tree == job) {
			return nil, nil, false
		}
		if tree == job {
			a = c.Alteration
			c.Edit.Put(a.Target)
			if a.MakeOnline(schema.TableByID(a.Target.ID)) != nil {
				return nil, nil, false
			}
		}
		if schema, err = c.Edit.Finish(); err != nil {
			return nil, nil, false
		}
	}
	return a, schema, !s.settings.Detach
}

// keepColumns returns statements that add a column for each of t's that an ALTER TABLE discards, that also copy those in the course of it, and that drop the copies.
func keepColumns(tree *pg.Node, t *catalog.Table, a *catalog.Alteration) (add, job, drop *pg.Node, _ error) {
	var commands [3][]string
	for _, slot := range a.Discarded(t) {
		column := t.Columns[slot]
		kept := fmt.Sprintf("former_column_%d", slot+1)
		for slices.Contains(namesIn(t), kept) || slices.Contains(namesIn(a.Target), kept) {
			kept += "_"
		}
		commands[0] = append(commands[0], fmt.Sprintf("ADD %s %s", kept, column.Type))
		commands[1] = append(commands[1], fmt.Sprintf("ALTER %s TYPE %s USING %s", kept, column.Type, expr.QuoteIdentifier(column.Name)))
		commands[2] = append(commands[2], "DROP "+kept)
	}
	var trees [3]*pg.Node
	for i := range trees {
		var err error
		if trees[i], err = syntax.Parse("ALTER TABLE public." + expr.QuoteIdentifier(t.Name) + " " + strings.Join(commands[i], ", ")); err != nil {
			return nil, nil, nil, err
		}
	}
	copies := trees[1].GetAlterTableStmt()
	copies.Cmds = append(copies.Cmds, tree.GetAlterTableStmt().Cmds...)
	return trees[0], trees[1], trees[2], nil
}

// splitDrops returns an ALTER TABLE of t without its DROP COLUMNs, and one with only those. If they would take the primary key
// with them, the first drops that.
func splitDrops(tree *pg.Node, t *catalog.Table) (first, second *pg.Node) {
	first, second = proto.CloneOf(tree), proto.CloneOf(tree)
	rest, drops := first.GetAlterTableStmt(), second.GetAlterTableStmt()
	isDrop := func(n *pg.Node) bool { return n.GetAlterTableCmd().Subtype == pg.AlterTableType_AT_DropColumn }
	rest.Cmds = slices.DeleteFunc(rest.Cmds, isDrop)
	drops.Cmds = slices.DeleteFunc(drops.Cmds, func(n *pg.Node) bool { return !isDrop(n) })
	primary := t.Primary()
	dropsKey := func(n *pg.Node) bool {
		return n.GetAlterTableCmd().Subtype == pg.AlterTableType_AT_DropConstraint && n.GetAlterTableCmd().Name == primary.Name
	}
	for _, n := range drops.Cmds {
		drop := n.GetAlterTableCmd()
		slot, found := t.Column(drop.Name)
		if found && slices.ContainsFunc(primary.Keys, func(k catalog.Key) bool { return k.Expr.Index == slot }) && !slices.ContainsFunc(rest.Cmds, dropsKey) {
			command := &pg.AlterTableCmd{Subtype: pg.AlterTableType_AT_DropConstraint, Name: primary.Name, Behavior: drop.Behavior}
			rest.Cmds = append(rest.Cmds, &pg.Node{Node: &pg.Node_AlterTableCmd{AlterTableCmd: command}})
		}
	}
	return first, second
}
