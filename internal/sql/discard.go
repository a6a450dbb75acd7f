package sql

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/expr"
)

// Only a transaction's commit can tell whether others have written a table since its block copied it
// (table/copied.go). So a job must not discard what the block may have copied.

func errJobDiscards(command string) *pgerr.Error {
	return pgerr.New(pgerr.ActiveTransaction, "this %s cannot run inside a transaction that may have copied the values which it discards", command).
		WithDetail("It runs as a job, and what others have written since the copy would be lost.")
}

// alterThenDrop runs an ALTER TABLE of t as two statements: a job, and then its DROP COLUMNs as part of the transaction.
func (s *privateStatement) alterThenDrop(ctx context.Context, env *expr.Env, t *catalog.Table) (command string, err error) {
	whole := s.portal.target
	defer func() { s.portal.target = whole }()
	var parts []*Statement
	schema := s.schema
	for i, tree := range splitDrops(whole.query.tree, t) {
		s.portal.target = &Statement{query: &query{text: whole.query.text, tree: tree}}
		c, _, err := s.applyDDL(env, schema, func(*pgerr.Error) {})
		if err == nil && c.Alteration != nil {
			c.Edit.Put(c.Alteration.Target)
		}
		if err == nil {
			schema, err = c.Edit.Finish()
		}
		if err != nil || s.settings.Detach || c.Alteration != nil && (i > 0 || c.Alteration.Discards(t)) {
			return "", errJobDiscards("ALTER TABLE").WithHint("Add a new column and drop the old one in separate statements, or stop the writers and commit first.")
		}
		parts = append(parts, s.portal.target)
	}
	for i := 0; i < len(parts) && err == nil; i++ {
		s.portal.target = parts[i]
		command, err = s.runDDL(ctx, s.portal, false)
	}
	return command, err
}

// splitDrops returns an ALTER TABLE of t without its DROP COLUMNs, and one with only those. If they would take the primary key
// with them, the first drops that.
func splitDrops(tree *pg.Node, t *catalog.Table) [2]*pg.Node {
	parts := [2]*pg.Node{proto.CloneOf(tree), proto.CloneOf(tree)}
	rest, drops := parts[0].GetAlterTableStmt(), parts[1].GetAlterTableStmt()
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
	return parts
}
