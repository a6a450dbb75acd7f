package sql

import (
	"cmp"
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/change"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/table"
)

// Only a transaction's commit can tell whether others have written a table since its block copied it
// (table/copied.go). So a job must not discard what the block may have copied, unless such a commit decides it.

func errJobDiscards(command string) *pgerr.Error {
	return pgerr.New(pgerr.ActiveTransaction, "this %s cannot run inside a transaction that may have added or copied the values which it discards", command).
		WithDetail("It runs as a job, and what others have written since the copy would be lost.")
}

func (b *txnBlock) mayHaveCopied(id catalog.TableID) bool {
	return b.txn != nil && b.txn.MayHaveCopied(id, b.altered)
}

// mustConfirm reports whether a job that discards some columns of a table may take effect only if nobody else writes it:
// the block has added one of them, or may have copied them.
func (b *txnBlock) mustConfirm(schema *catalog.Schema, id catalog.TableID, slots []int) bool {
	return (b.txn != nil || !b.added.IsEmpty()) && b.added.BeforeDiscard(b.transaction(false), schema, id, slots) || b.mayHaveCopied(id)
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

// alterIfUnchanged runs an ALTER TABLE that discards values which the block may have copied. Its job takes effect
// only if the block confirms, with the table offline, that nobody has written it. Otherwise all of it is rolled back.
func (s *privateStatement) alterIfUnchanged(ctx context.Context, private *catalog.Schema, t *catalog.Table, a *catalog.Alteration) (command string, err error) {
	switch {
	case s.block.txn.KeepsSnapshot():
		return "", errJobDiscards("ALTER TABLE").WithHint("Stop the writers and commit first, or use READ COMMITTED.")
	case s.settings.Detach:
		return "", errJobDiscards("ALTER TABLE").WithHint("Stop the writers and commit first, or turn ledgerline.detach off.")
	case addsAction(t, a): // it would act on rows from its validation on, while the job can still fail
		return "", errJobDiscards("ALTER TABLE").WithHint("Add the foreign key in a statement of its own.")
	}
	if err := s.block.txn.CheckUnchanged(ctx, private, t.ID); err != nil { // before anything is committed for it
		return "", s.block.forbidRetry(err)
	}
	s.copied = t.ID
	return s.changeSchema(ctx, s.portal, s)
}

// addsAction reports whether an alteration of t adds a foreign key that can change rows before the job's commit point.
// One that is NOT VALID can if another new key is validated, since they share a gate.
func addsAction(t *catalog.Table, a *catalog.Alteration) bool {
	acts := func(action catalog.Action) bool { return action != catalog.NoAction && action != catalog.Restrict }
	gated := slices.ContainsFunc(a.References, func(key base.IndexID) bool { return t.ForeignKey(key) == nil })
	return gated && slices.ContainsFunc(a.Target.ForeignKeys, func(fk catalog.ForeignKey) bool {
		concernsRows := fk.State == catalog.NotValid || slices.Contains(a.References, fk.ID)
		return t.ForeignKey(fk.ID) == nil && concernsRows && (acts(fk.OnDelete) || acts(fk.OnUpdate))
	})
}

// confirmUnchanged decides the job of alterIfUnchanged.
func (s *privateStatement) confirmUnchanged(ctx context.Context, id change.JobID) {
	s.jobs().Confirm(ctx, id, s.block.transaction(false))
}
