package sql

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/change"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/ddl"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/tablelock"
	"ledgerline/internal/table"
	"ledgerline/internal/value/expr"
)

// A statement of a block can visit the rows of a table that others can see in two ways. Neither commits anything.
//
//   - Staged: a job does it, beside the writers, and the block holds that job until it ends (catalog/staging.go).
//   - Directly: the block keeps the writers out, and does it itself (table/load.go). That is for a table whose
//     rows it has written, and for whatever else a job could not see.
//
// These rare cases follow from that, and from how a job treats the rows:
//
//   - A block of DDL alone also takes its locks for a foreign key with a table that it rewrites, and for a volatile
//     default after a savepoint or a snapshot. A column with such a default that was rolled back counts toward the limit on columns.
//   - Above READ COMMITTED, if a block uses a table that it has rewritten since its snapshot, all the rows count toward its size.
//   - A block that has altered a table as an empty one may get 40001 if another transaction inserts into it.
//   - A row meets a new check on now() if it does so at the time of the change, or when it is written or scanned.
//   - A constant default is converted from what was written, or from its value if an earlier release or a restore has set it.

// releaseTimeout is how long the end of a block waits for its jobs. They end all the same, and a later change to their tables waits for that.
const releaseTimeout = 3 * time.Second

// alterShared does a statement's Alteration of such a table, which was old, and makes its schema the transaction's.
func (s *privateStatement) alterShared(ctx context.Context, c *ddl.Context, old *catalog.Table) error {
	s.sendNotices()
	text := s.portal.target.query.text
	if s.mayStage(old, c.Alteration) {
		switch work, err := c.Edit.Stage(old, c.Alteration); {
		case errors.Is(err, catalog.ErrCannotStage):
		case err != nil:
			return err
		case work.HasFilled() && (len(s.block.savepoints) > 0 || s.block.txn.KeepsSnapshot()):
			// A job stores volatile defaults in the rows themselves. No savepoint could undo that, and no earlier snapshot would see them.
		default:
			if work.Fills {
				defer s.block.advisory.AwaitsJob(ctx, s.schema.Published().TableByID(old.ID).Primary().ID)()
			}
			return s.block.stage(ctx, c.Edit, old.ID, text, work)
		}
	}
	a := c.Alteration
	if a.Rewrites(old) || a.Fills(old) {
		a.Target = a.Target.Clone() // the edit has the other, under its ids
		c.Edit.Recopy(a.Target)
	}
	loads, err := s.routeLoads(ctx, old, a.Target)
	if err != nil {
		return err
	}
	c.Edit.Put(a.Target)
	if err := s.alterDirectly(ctx, c.Edit, c.Env, text, old, a, loads); err != nil {
		return err
	}
	return s.block.admitEarlierWrites(ctx) // it has taken all the locks that were due
}

// routeLoads returns the indexes that a target has and old lacks. It chooses the routing of those whose values a sample of the published table shows.
func (s *privateStatement) routeLoads(ctx context.Context, old, target *catalog.Table) (loads []base.IndexID, _ error) {
	published := s.schema.Published().TableByID(old.ID)
	for _, ix := range slices.Clone(target.Indexes) {
		if old.Index(ix.ID) != nil {
			continue
		}
		loads = append(loads, ix.ID)
		if target.Primary().ID != published.Primary().ID || slices.ContainsFunc(ix.Columns(), func(slot int) bool { return slot >= len(published.Columns) }) {
			continue
		}
		if _, err := s.jobs().Router.RouteIn(ctx, published, target, *ix, s.notices.notice); err != nil {
			return nil, err
		}
	}
	return loads, nil
}

// mayStage reports whether a job would find the rows that an alteration concerns as the block does, and could write them if it must.
func (s *privateStatement) mayStage(old *catalog.Table, a *catalog.Alteration) bool {
	txn, staging := s.block.txn, s.schema.Staging(old.ID)
	if txn.HasUsed(old.ID) || staging != nil && staging.Direct {
		return false
	}
	return !slices.ContainsFunc(a.Target.ForeignKeys, func(fk catalog.ForeignKey) bool {
		return slices.Contains(a.References, fk.ID) && txn.HasWritten(fk.Parent)
	})
}

// stage has a table's job do some work, and then gives the transaction the edit's schema with the result.
func (b *txnBlock) stage(ctx context.Context, edit *catalog.Edit, id catalog.TableID, text string, work *catalog.StagedWork) error {
	private, err := edit.Finish()
	if err != nil {
		return err
	}
	if b.stages[id] == nil && work.IsEmpty(private.Published().TableByID(id)) {
		edit.SetStaging(id, nil)
		return b.txn.SetSchema(private)
	}
	built, err := b.runStep(ctx, edit, id, text, work)
	if err == nil {
		private, err = b.rebase(ctx, private)
	}
	if err != nil {
		return err
	}
	edit = private.EditPrivately(nil)
	edit.Adopt(work, built.CopiedAt, built.FilledAt)
	return b.txn.SetSchema(edit.Schema())
}

// runStep has a table's job do some work, and notes that in the edit. It begins the job if the block has none.
func (b *txnBlock) runStep(ctx context.Context, edit *catalog.Edit, id catalog.TableID, text string, work *catalog.StagedWork) (built change.Built, err error) {
	stage := b.stages[id]
	if stage == nil {
		stage = b.jobs().NewStage()
		if b.stages == nil {
			b.stages = map[catalog.TableID]*change.Stage{}
		}
		b.stages[id] = stage
	}
	if built, err = stage.Run(ctx, text, edit.Schema().Published().TableByID(id), work, b.notices.notice); err == nil {
		edit.SetStaging(id, &work.Staging)
		return built, nil
	}
	rollingBack, stop := context.WithTimeout(context.WithoutCancel(ctx), rollbackTimeout)
	defer stop()
	if ctx.Err() != nil && !pgerr.Is(context.Cause(ctx), pgerr.QueryCanceled) { // there is no client left to wait
		return built, err
	}
	b.release(rollingBack, []catalog.TableID{id}, false)
	return built, errStageFailed(err)
}

// errStageFailed returns the error for a step of a job, which has certainly committed nothing.
func errStageFailed(err error) error {
	if pgerr.Is(err, pgerr.CompletionUnknown) || err.Error() == change.ErrRolledBack.Error() {
		return pgerr.New(pgerr.SerializationFailure, "the transaction has lost touch with one of its jobs")
	}
	return err
}

func (b *txnBlock) rebase(ctx context.Context, private *catalog.Schema) (*catalog.Schema, error) {
	published, err := planner{engine: b.engine}.schema(ctx)
	if err != nil {
		return nil, err
	}
	return private.Rebase(published, 0)
}

// alterDirectly is alterShared without a job, but for one that removes the loaded indexes if the block does not commit.
func (s *Session) alterDirectly(ctx context.Context, edit *catalog.Edit, env *expr.Env, text string, old *catalog.Table, a *catalog.Alteration, loads []base.IndexID) error {
	b := &s.block
	if err := s.keepWritersOut(ctx, old); err != nil {
		return err
	}
	if a.Rewrites(old) {
		if err := b.txn.BeforeRewrite(ctx, old.ID); err != nil {
			return err
		}
	}
	work := edit.StageLoads(old.ID, loads)
	edit.SetStaging(old.ID, &work.Staging)
	private, err := edit.Finish()
	if err == nil && len(loads) > 0 {
		_, err = b.runStep(ctx, edit, old.ID, text, work)
	}
	if err == nil {
		private, err = b.rebase(ctx, private)
	}
	if err == nil {
		err = b.txn.SetSchema(private)
	}
	if err != nil {
		return err
	}
	return alterStored(ctx, b.txn, env, old, a, loads)
}

// alterStored is alterRows for a table with stored rows that nobody else can write.
func alterStored(ctx context.Context, txn *table.Txn, env *expr.Env, old *catalog.Table, a *catalog.Alteration, loads []base.IndexID) error {
	return alterRows(ctx, txn, env, a, func(at *table.Statement) error {
		if err := at.AlterStored(ctx, old, a, loads); err != nil {
			return err
		}
		return at.EndLoad(ctx, old.ID, loads)
	})
}

// takeOverCopy comes before a statement of a block that keeps its snapshot. If it uses a table that the block has since rewritten, it would find
// no rows there. So they become the block's own, and the statement must start again. The table's lock has shown that the snapshot has the same ones.
func (s *Session) takeOverCopy(ctx context.Context, planned *plan.Plan, needs *statementLocks, at *table.Statement) (again bool, _ error) {
	if !s.block.txn.HasStaged() || !s.block.txn.KeepsSnapshot() {
		return false, nil
	}
	var used []*catalog.Table
	for _, use := range planned.Uses {
		used = append(used, use.Table)
	}
	for _, l := range needs.locks {
		if l.Mode == tablelock.RowExclusive { // as are the tables that a foreign key's action may reach
			used = append(used, at.Schema().TableByID(l.Table))
		}
	}
	for _, t := range used {
		if t == nil || at.Schema().Staging(t.ID) == nil || t.Primary().UsableAt(at.Snapshot()) {
			continue
		}
		old, env := at.Schema().TableByID(t.ID), s.ddlEnv(ctx)
		defer env.Memory.Close()
		edit, a := s.block.editPrivately(ctx, at.Schema()), &catalog.Alteration{Target: old.Clone()}
		edit.Recopy(a.Target)
		return true, s.alterDirectly(ctx, edit, env, "", old, a, nil)
	}
	return false, nil
}

func (b *txnBlock) editPrivately(ctx context.Context, schema *catalog.Schema) *catalog.Edit {
	return schema.EditPrivately(func() (uint32, error) { return b.engine.Sequences.NewID(ctx) })
}

// restage comes before whatever relies on the block's jobs. It has their work done again if a failed statement or a ROLLBACK TO has ended one.
func (b *txnBlock) restage(ctx context.Context) error {
	if b.txn == nil || !b.txn.HasStaged() {
		return nil
	}
	schema, err := b.stagedSchema(ctx)
	if err != nil {
		return err
	}
	for _, id := range schema.Staged() {
		staging := schema.Staging(id)
		if staging.Holder == 0 || b.stages[id].Serves(staging) {
			continue
		}
		edit, t := b.editPrivately(ctx, schema), schema.TableByID(id)
		switch {
		case t == nil || t.Primary().ID != staging.Primary:
			edit.SetStaging(id, nil)
			err = b.txn.SetSchema(edit.Schema())
		case staging.Direct || b.txn.HasWritten(id):
			err = catalog.ErrConflict(t.Name)
		default:
			var work *catalog.StagedWork
			if work, err = edit.Restage(id); err == nil {
				err = b.stage(ctx, edit, id, b.ddlText, work)
			}
		}
		if errors.Is(err, catalog.ErrBusy) || errors.Is(err, catalog.ErrCannotStage) {
			err = catalog.ErrConflict(t.Name)
		}
		if err != nil {
			return err
		}
		return b.restage(ctx)
	}
	return nil
}

// admitEarlierWrites follows the taking of the due locks. What others have written until then comes before the block, so its statements must
// see that. But a hidden index lacks each row that has objected to it, and a later statement may rebuild it, and so lose the objection.
func (b *txnBlock) admitEarlierWrites(ctx context.Context) error {
	if err := b.unskip(ctx); err != nil || len(b.stages) == 0 {
		return err
	}
	schema, err := b.stagedSchema(ctx)
	if err != nil {
		return err
	}
	return cmp.Or(b.jobs().Objection(ctx, schema))
}

// unskip stages the tables that the block has altered as empty ones, and that have since got rows. It comes when
// the block has locked them, and before its commit. It fails if it cannot make up for one.
func (b *txnBlock) unskip(ctx context.Context) error {
	if b.txn == nil || !b.txn.HasDDL() {
		return nil
	}
	schema, err := b.stagedSchema(ctx)
	if err != nil {
		return err
	}
	for _, id := range schema.Skipped() {
		published := schema.Published().TableByID(id)
		switch empty, err := b.engine.Tables.IsEmpty(ctx, published); {
		case err != nil:
			return err
		case empty:
			continue
		case !schema.CanUnskip(id) || b.txn.HasUsed(id):
			return catalog.ErrNotEmpty(published.Name)
		}
		edit := b.editPrivately(ctx, schema)
		work, err := edit.Unskip(id)
		if err == nil {
			err = b.stage(ctx, edit, id, b.ddlText, work)
		}
		if errors.Is(err, catalog.ErrBusy) || errors.Is(err, catalog.ErrCannotStage) {
			return catalog.ErrConflict(published.Name)
		}
		if err != nil {
			return err
		}
		return b.unskip(ctx)
	}
	return nil
}

// stagedSchema returns the transaction's schema, or an error if one of the jobs that the block holds has given up its work.
func (b *txnBlock) stagedSchema(ctx context.Context) (*catalog.Schema, error) {
	schema, err := planner{engine: b.engine, block: b}.schema(ctx)
	for _, id := range slices.Sorted(maps.Keys(b.stages)) {
		if err != nil || !schema.IsIntact(id) {
			return nil, cmp.Or(b.stages[id].Failure(ctx), err, errStageFailed(change.ErrRolledBack))
		}
	}
	return schema, err
}

// releaseUndoneStages follows a ROLLBACK TO. It ends the jobs that have done anything since the savepoint.
func (b *txnBlock) releaseUndoneStages(ctx context.Context) {
	served := func(id catalog.TableID) bool { return b.stages[id].Serves(b.txn.Staging(id)) }
	b.release(ctx, slices.DeleteFunc(slices.Collect(maps.Keys(b.stages)), served), false)
}

// releaseStages ends all the block's jobs. installed says that it has committed their work.
func (b *txnBlock) releaseStages(installed bool) {
	b.spills.Release()
	b.spills = nil
	if len(b.stages) > 0 {
		ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
		defer cancel()
		b.release(ctx, slices.Collect(maps.Keys(b.stages)), installed)
	}
}

func (b *txnBlock) release(ctx context.Context, tables []catalog.TableID, installed bool) {
	releasing := contain.NewGroup()
	for _, id := range tables {
		stage := b.stages[id]
		delete(b.stages, id)
		releasing.Go(func() error { stage.Release(ctx, installed); return nil })
	}
	_ = releasing.Wait() // a job that is not released finds out that its holder has gone
}
