package table

import (
	"context"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
)

// An ALTER TABLE that needs a job may itself discard what its block has copied (copied.go). Then the block shows in three
// steps that nobody else has written the table: before it commits its work for the job, after that, and at the job's commit point.

// CheckUnchanged fails if another has written a table since the transaction read it, or since the block's last job.
// That spares the block a commit that would be in vain. private has the ALTER TABLE.
func (t *Txn) CheckUnchanged(ctx context.Context, private *catalog.Schema, id catalog.TableID) error {
	if err := t.checkReplaced(private); err != nil {
		return err
	}
	if !t.hasRead(id) { // see ReadAtCommit
		return nil
	}
	hold, err := t.db.leases.Hold(ctx)
	if err != nil {
		return err
	}
	hold.Release()
	r := *t.readOf(id)
	r.past = []interval{{table: r.table, from: r.at, to: max(hold.Now, r.at)}}
	return t.db.checkPastIn(ctx, hold.Schema, &r)
}

// CheckPast fails if another has written a table between the block's first read of it and its last commit or job.
func (t *Txn) CheckPast(ctx context.Context, schema *catalog.Schema, id catalog.TableID) error {
	if r := t.readOf(id); r != nil {
		return t.db.checkPastIn(ctx, schema, r)
	}
	return nil
}

// checkPastIn is checkPast, and also fails if a schema has the table's rows elsewhere than the read found them.
func (db *DB) checkPastIn(ctx context.Context, schema *catalog.Schema, r *firstRead) error {
	if table, _ := schema.IndexByID(r.primary()); table == nil {
		return errMissedWrite(r)
	}
	return db.checkPast(ctx, r)
}

// CommitUnchanged closes the gate of a job that has a table offline, unless another has written that since the time up to which
// CheckPast has looked. filledAt is when the job had written every row again, or 0. The transaction itself goes on.
func (t *Txn) CommitUnchanged(ctx context.Context, id catalog.TableID, filledAt base.Timestamp, job int64, gate base.IndexID) error {
	hold, err := t.db.leases.Hold(ctx)
	if err != nil {
		return err
	}
	hold.Release()
	if !hold.Schema.HasReservation(job) {
		return ErrAbandoned
	}
	table := hold.Schema.TableByID(id)
	r := firstRead{table: table, name: table.Name, at: hold.Now}
	if read := t.readOf(id); read != nil {
		r = firstRead{table: read.table, name: read.name, at: read.at}
	}
	if filledAt > r.at {
		r.past, r.at = []interval{{table: r.table, from: r.at, to: filledAt, filled: true}}, filledAt
		if err := t.db.clock.WaitPast(ctx, filledAt); err != nil {
			return err
		}
		if err := t.db.checkPast(ctx, &r); err != nil {
			return err
		}
	}
	edit := hold.Schema.EditPrivately(nil)
	edit.Require(id, catalog.MustBeUnchanged)
	closing := t.db.Begin(txn.ReadCommitted, false)
	closing.ddl, closing.firstReads, closing.fencing = &privateDDL{schema: edit.Schema()}, []firstRead{r}, t.fencing
	closing.open()
	_, err = closing.CommitClosing(ctx, job, gate)
	return err
}
