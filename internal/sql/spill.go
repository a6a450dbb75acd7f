package sql

import (
	"context"
	"errors"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/ddl"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/tablelock"
	"ledgerline/internal/table"
)

// This file decides whether a statement spills (table/spill.go), and takes the locks for that. All of a table's rows
// are the transaction's own if it has made or emptied the table, or if the table is empty and its writers are kept out.
//
// A spill checks no foreign key as it goes. At its end, or at the commit if a key is deferred, it keeps the writers of the parents out, and validates the table.

// A spiller implements table.Spiller.
type spiller struct {
	*Session
	callsRoutines bool // the statement does
}

// onlyInserts reports whether a plan's one write is an INSERT without ON CONFLICT, or a COPY.
func onlyInserts(p *plan.Plan) bool {
	root, writes := withoutProjects(p.Root), 0
	if with, ok := root.(*plan.With); ok {
		root = withoutProjects(with.Input)
	}
	for i := range p.Uses {
		if p.Uses[i].Access&^logical.Selects != 0 {
			writes++
		}
	}
	insert, ok := root.(*plan.Insert)
	return ok && insert.Conflict == nil && writes == 1
}

// BeginSpill implements table.Spiller.
func (s spiller) BeginSpill(ctx context.Context, r table.SpillRequest) (*catalog.Schema, error) {
	b, t := &s.block, r.Table
	if err := b.txn.SettleConfirmation(ctx); err != nil { // a statement that has spilled cannot run again
		return nil, err
	}
	schema, err := s.planner.schema(ctx)
	if err != nil || !s.maySpill(schema, t, r.Pressure) {
		return nil, err
	}
	spilled, isShared := schema.Spilled(t.ID), !schema.HasOnlyOwnRows(t.ID)
	appends := spilled && r.Untouched && b.spills.Has(t.Primary().ID) &&
		(len(b.savepoints) == 0 || !b.savepoints[len(b.savepoints)-1].writes.Knows(t.Primary().ID))
	// A small statement must not lock others out, nor cause a pass over all the rows so far.
	isCostly := isShared || spilled && (!appends || len(t.ForeignKeys) > 0 && !r.Checked) ||
		!spilled && slices.ContainsFunc(t.ForeignKeys, func(fk catalog.ForeignKey) bool { return schema.OthersCanWrite(fk.Parent) })
	switch {
	case isCostly && r.Pressure < table.Heavy:
		return nil, nil
	case !spilled && r.Pressure < table.Brimming:
		if waits, err := s.spillsLate(ctx, schema, t); waits || err != nil {
			return nil, err
		}
	case !s.isLast() && b.txn.DefersUnique(t) && r.Pressure == table.Full:
		return nil, pgerr.New(pgerr.ProgramLimitExceeded, "transaction is too large for the deferred unique constraint of relation %q", t.Name).
			WithHint("Run SET CONSTRAINTS ALL IMMEDIATE before filling an empty table.")
	}
	if !s.isLast() && b.txn.DefersUnique(t) {
		return nil, nil
	}
	if appends {
		s.variables.NoteEffect()
		return schema, nil
	}
	if err := b.txn.AwaitDependencies(ctx); err != nil {
		return nil, err
	}
	private, err := s.renewIndexes(ctx, t, r.Pressure, isShared)
	if private == nil {
		return nil, err
	}
	s.variables.NoteEffect()
	b.txn.AllowNesting()
	if err := b.txn.BeforeSpill(ctx, t.ID); err != nil {
		return nil, err
	}
	b.noteDDL("fill " + t.Name)
	return private, b.recordSpill(ctx, t, private.TableByID(t.ID))
}

// spillsLate reports whether a spill could refuse something that the transaction may do while its rows fit: a routine's
// read of the table, or what the change feed could then not send.
func (s spiller) spillsLate(ctx context.Context, schema *catalog.Schema, t *catalog.Table) (bool, error) {
	if len(t.Triggers) > 0 || s.callsRoutines {
		return true, nil
	}
	return s.block.txn.IsPublished(ctx, schema, t.ID)
}

// renewIndexes returns a private schema in which a table has new indexes, or nil. A statement that cannot do without
// them waits for another's change to the table, which is brief since the table is empty.
func (s spiller) renewIndexes(ctx context.Context, t *catalog.Table, pressure table.Pressure, needsLock bool) (*catalog.Schema, error) {
	b := &s.block
	waiting, cancel := s.withLockTimeout(ctx)
	defer cancel()
	for {
		schema, err := s.planner.schema(ctx)
		if err != nil || !schema.TableByID(t.ID).ActsLike(t) {
			return nil, err
		}
		edit := b.editPrivately(ctx, schema)
		edit.Recopy(schema.TableByID(t.ID).Clone())
		edit.Require(t.ID, catalog.Spilled)
		private, err := edit.Finish()
		isBusy := errors.Is(err, catalog.ErrBusy) || pgerr.Is(err, pgerr.ObjectInUse)
		switch {
		case err != nil && (!isBusy || pressure < table.Full):
			return nil, nil
		case needsLock:
			if empty, err := s.lockIfEmpty(ctx, t, pressure); !empty {
				return nil, err
			}
			needsLock = false
		case isBusy:
			fault.Reach("sql.awaiting-change")
			if err := s.engine.Leases.AwaitVersion(waiting, schema.Version+1); err != nil {
				return nil, err
			}
		default:
			return private, nil
		}
	}
}

// isLast reports whether the commit follows the running statement at once.
func (s spiller) isLast() bool {
	return len(s.running) == 1 && s.running[0].last && s.block.kind == implicit
}

// maySpill makes the checks that need no call. t is the table as the statement knows it.
func (s spiller) maySpill(schema *catalog.Schema, t *catalog.Table, pressure table.Pressure) bool {
	b, outermost, isLast := &s.block, s.running[0], s.isLast()
	// A caller's own writes would go on in the former indexes.
	callerWrites := slices.ContainsFunc(s.running[:len(s.running)-1], func(p *Portal) bool { return p.target.plan != nil && p.target.plan.Writes != "" })
	commitsBatches := s.settings.CopyBatchRows > 0 && isLast && outermost.target.query.tree.GetCopyStmt() != nil
	isExempt := func(fk catalog.ForeignKey) bool { return fk.State != catalog.Valid && schema.Drafts(t.ID) } // as earlier rows may be
	mayNotLock := func(fk catalog.ForeignKey) bool {                                                         // see lockParent
		parent := schema.TableByID(fk.Parent)
		return parent != nil && parent.ID != t.ID && s.variables.user.CheckHas(schema, parent, access.KeepWritersOut) != nil
	}
	switch {
	case slices.ContainsFunc(t.ForeignKeys, mayNotLock):
		return false
	case s.engine.Plane.Version() < wire.V7, callerWrites, commitsBatches, s.portals.anyLocking(t.ID):
		return false
	case !schema.TableByID(t.ID).ActsLike(t), schema.Staging(t.ID) != nil, slices.ContainsFunc(t.ForeignKeys, isExempt):
		return false
	case isLast:
		return true
	}
	return !b.txn.KeepsSnapshot() || pressure == table.Full || schema.Spilled(t.ID)
}

// lockIfEmpty keeps the writers of a table out, if it has no committed row. It waits for them only as a last resort:
// a statement that may still fit must not deadlock with another like it.
func (s spiller) lockIfEmpty(ctx context.Context, t *catalog.Table, pressure table.Pressure) (bool, error) {
	b, patience := &s.block, tablelock.NoWait
	if pressure == table.Full {
		patience = s.settings.LockTimeout
	}
	if empty, err := b.txn.IsEmpty(ctx, t); !empty {
		return false, err
	}
	before := b.locks.mark()
	err := b.locks.Lock(ctx, tablelock.Lock{Table: t.ID, Mode: tablelock.ShareRowExclusive, Kind: tablelock.Explicit}, patience)
	empty := false
	if err == nil {
		empty, err = b.txn.IsEmpty(ctx, t)
	}
	if empty {
		b.locks.Rely()
		return true, nil
	}
	b.locks.releaseTo(before)
	if errors.Is(err, tablelock.ErrNotAvailable) || errors.Is(err, tablelock.ErrDeadlock) {
		return false, nil
	}
	return false, err
}

// recordSpill comes before keys are stored in the indexes that a target has and old lacks.
func (b *txnBlock) recordSpill(ctx context.Context, old, target *catalog.Table) error {
	loads := newIndexes(old, target)
	if len(loads) == 0 {
		return nil
	}
	if b.spills == nil {
		b.spills = b.jobs().NewSpills()
	}
	return b.spills.Record(ctx, target, loads, b.txn.NoteTenure())
}

func newIndexes(old, target *catalog.Table) (ids []base.IndexID) {
	for _, ix := range target.Indexes {
		if old.Index(ix.ID) == nil {
			ids = append(ids, ix.ID)
		}
	}
	return ids
}

// EndSpill implements table.Spiller.
func (s spiller) EndSpill(ctx context.Context, id catalog.TableID, checked bool) error {
	b := &s.block
	for _, fk := range b.txn.PrivateSchema().TableByID(id).ForeignKeys {
		if b.txn.Defers(&fk) && !slices.Contains(b.unvalidated, spilledKey{id, fk.ID}) {
			b.unvalidated = append(b.unvalidated, spilledKey{id, fk.ID})
		}
		if checked || b.txn.Defers(&fk) {
			continue
		}
		if err := b.validateSpilled(ctx, id, fk.ID); err != nil {
			return err
		}
	}
	return s.chargeSchemas()
}

// deferredKeys returns the foreign keys of the spilled tables that the transaction leaves to its commit.
func deferredKeys(txn *table.Txn) (deferred []catalog.Reference) {
	if !txn.HasDDL() {
		return nil
	}
	for _, id := range txn.PrivateSchema().Spills() {
		if t := txn.PrivateSchema().TableByID(id); t != nil {
			published := txn.PrivateSchema().Published().TableByID(id)
			deferred = append(deferred, slices.DeleteFunc(t.References(), func(r catalog.Reference) bool {
				sparesEarlierRows := r.State == catalog.NotValid && (published == nil || published.ForeignKey(r.ID) == nil)
				return sparesEarlierRows || !txn.Defers(r.ForeignKey)
			})...)
		}
	}
	return deferred
}

// A spilledKey is a foreign key of a table that has spilled.
type spilledKey struct {
	table catalog.TableID
	key   base.IndexID
}

// validateDeferred comes before the commit. It includes the keys that were deferred at a spill, since ALTER CONSTRAINT
// can have made them immediate without a check.
func (b *txnBlock) validateDeferred(ctx context.Context) error {
	keys := slices.Clone(b.unvalidated)
	for _, r := range deferredKeys(b.txn) {
		if !slices.Contains(keys, spilledKey{r.Child.ID, r.ID}) {
			keys = append(keys, spilledKey{r.Child.ID, r.ID})
		}
	}
	for _, k := range keys {
		if err := b.validateSpilled(ctx, k.table, k.key); err != nil {
			return err
		}
	}
	return nil
}

// setConstraints is table.Txn.SetConstraints, and also validates the spilled tables for the keys that become immediate.
func (b *txnBlock) setConstraints(ctx context.Context, constraints []table.Deferrable, deferred bool) error {
	txn := b.transaction(false)
	wereDeferred := deferredKeys(txn)
	err := txn.SetConstraints(ctx, constraints, deferred)
	for _, r := range wereDeferred {
		if err == nil && !txn.Defers(r.ForeignKey) {
			err = b.validateSpilled(ctx, r.Child.ID, r.ID)
		}
	}
	return err
}

// validateSpilled checks one of a table's foreign keys, unless the key or the spill has since been undone.
func (b *txnBlock) validateSpilled(ctx context.Context, id catalog.TableID, key base.IndexID) error {
	schema := b.txn.PrivateSchema()
	t := schema.TableByID(id)
	if t == nil || !schema.Spilled(id) || t.ForeignKey(key) == nil {
		return nil
	}
	if err := b.lockParent(ctx, schema, t.ForeignKey(key)); err != nil {
		return err
	}
	return b.txn.ValidateReference(ctx, t, key)
}

// lockParent keeps the writers of a key's parent out. They could not find the spilled children.
func (b *txnBlock) lockParent(ctx context.Context, schema *catalog.Schema, fk *catalog.ForeignKey) error {
	if !schema.OthersCanWrite(fk.Parent) || slices.Contains(b.locks.Fenced(), fk.Parent) {
		return nil
	}
	b.notices.notice(pgerr.New(pgerr.SuccessfulCompletion, "this transaction validates foreign key %q for many rows, so writes to %q wait until it ends",
		fk.Name, schema.Published().TableByID(fk.Parent).Name))
	err := b.locks.Lock(ctx, tablelock.Lock{Table: fk.Parent, Mode: tablelock.Share, Kind: tablelock.Explicit}, b.settings.LockTimeout)
	b.locks.Rely()
	return err
}

// alterSpilled does a statement's Alteration of a table that has spilled, which was old, and makes its schema the transaction's.
func (s *privateStatement) alterSpilled(ctx context.Context, c *ddl.Context, old *catalog.Table) error {
	b, a := &s.block, c.Alteration
	if a.Rewrites(old) || a.Fills(old) {
		a.Target = a.Target.Clone() // the edit has the other, under its ids
		c.Edit.Recopy(a.Target)
		if err := b.txn.BeforeRewrite(ctx, old.ID); err != nil {
			return err
		}
	}
	private, err := c.Edit.Finish()
	for i := 0; i < len(a.References) && err == nil; i++ {
		err = b.lockParent(ctx, private, a.Target.ForeignKey(a.References[i]))
	}
	if err == nil {
		err = b.recordSpill(ctx, old, a.Target)
	}
	if err == nil {
		err = b.txn.SetSchema(private)
	}
	if err != nil {
		return err
	}
	return alterStored(ctx, b.txn, c.Env, old, a, newIndexes(old, a.Target))
}
