package table

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/gate"
	"ledgerline/internal/table/writeset"
)

// PostgreSQL's ALTER TABLE waits for the table's writers, so the next step of a migration finds all their rows. Ours
// waits for nobody. A straggler, which wrote the table before the change, follows the change and commits later.
// That is right only while no statement has relied on its end, as a backfill of the new column does. Such
// a statement is a sweep. Sweeps and stragglers exclude each other through marks, which are keys on one shard:
//
//  1. A sweep leaves the mark of the column that it assigns, or of the table that it scans. Once every node has the
//     change, which is so when the ALTER TABLE returns, the mark is above the first write of every straggler. A node
//     remembers such a mark, and does not leave it again.
//  2. A straggler's commit checks that no mark of what has changed is newer than its first write, or else gets 40001.
//     So a straggler that commits is below the mark. It leaves a mark too.
//  3. A sweep whose snapshot is below its mark looks for a straggler's mark above the snapshot. If there is one,
//     it runs again, or gets 40001 if it cannot take another snapshot.
//
// A sweep may take these steps before it runs or afterwards. Afterwards, the stragglers whose locks it has waited for can commit.
//
// So a change that no sweep follows fails nobody, but for a straggler that is older than maxStraggling. That bound
// lets later statements do without the marks and their shard. Only the time of a mark matters, and none is deleted.

const (
	maxStraggling = time.Hour
	// sweepWindow is how long after a change sweeps leave marks. It has ample room for the leases of a straggler's first write and commit.
	sweepWindow = 2 * maxStraggling
	// settlePatience is how long a sweep waits to learn that every node has the change. A dead node takes a lease.
	settlePatience = 50 * time.Millisecond
)

// A Sweep says that a statement relies on the end of those who wrote a table before a change to it.
type Sweep struct {
	Table catalog.TableID
	Slot  int    // of the column that it assigns, or one of the constants
	Since uint64 // the schema version of the change
}

// These stand in place of a column's slot.
const (
	WholeTarget   = -1 // it scans the whole table for the rows to update or delete
	WholeSource   = -2 // it does so for any other purpose, and may be copying it
	stragglerSlot = -3
)

// maxMarkAttempts bounds the commits of one set of marks. A second try follows a new leader or a new lease.
const maxMarkAttempts = 8

func (db *DB) sweepMark(table catalog.TableID, slot int) txn.Key {
	return db.gate(base.IndexID(table)).SweepMark(uint16(slot))
}

func (db *DB) leaving(table catalog.TableID, slot int) txn.Write {
	return txn.Write{Key: db.sweepMark(table, slot), Op: txn.Put, Value: []byte{1}}
}

// ErrMissedStraggler says that a sweep's snapshot lacks a straggler's rows. The caller undoes the statement's writes, and
// runs it again as a new statement. After errCannotSeeStraggler that would not help.
var (
	ErrMissedStraggler    error = pgerr.New(pgerr.SerializationFailure, missedStraggler)
	errCannotSeeStraggler error = pgerr.New(pgerr.SerializationFailure, missedStraggler).WithHint("The transaction might succeed if retried.")
)

const missedStraggler = "could not serialize access: a transaction from before a table was altered has committed since this one read the table"

// MarkSweeps takes the steps of a statement's sweeps. followsReads says that it may name rows which an earlier
// statement of its transaction has listed. That counts as its snapshot then.
func (s *Statement) MarkSweeps(ctx context.Context, sweeps []Sweep, followsReads bool) error {
	t := s.txn
	for _, sweep := range sweeps {
		if t.straggles(sweep.Table, s.schema.Published()) { // in PostgreSQL all its statements would precede the change
			continue
		}
		if hasNoStragglers(s.schema.Published().TableByID(sweep.Table), s.snapshot) {
			continue
		}
		marked, err := t.db.markOnce(ctx, sweep, sweeps)
		if err != nil {
			return err
		}
		seen := s.snapshot
		if read := t.used.readOf(sweep.Table); followsReads && read != nil && read.rowsAt != 0 && read.RedefinedIn >= sweep.Since {
			seen = min(seen, read.rowsAt)
		}
		if seen >= marked {
			continue
		}
		switch last, err := t.db.lastStraggler(ctx, sweep.Table); {
		case err != nil:
			return err
		case last > s.snapshot && !t.KeepsSnapshot():
			return cmp.Or(t.db.clock.WaitPast(ctx, marked), ErrMissedStraggler)
		case last > seen:
			return errCannotSeeStraggler
		}
	}
	return nil
}

// MarkSweeps takes the first step for the sweeps of a job, before that fixes the time from which it passes over new rows.
func (db *DB) MarkSweeps(ctx context.Context, sweeps []Sweep) error {
	for _, sweep := range sweeps {
		if _, err := db.markOnce(ctx, sweep, sweeps); err != nil {
			return err
		}
	}
	return nil
}

func hasNoStragglers(table *catalog.Table, at base.Timestamp) bool {
	return at > table.RedefinedAt.Add(sweepWindow) || fault.On("table.stragglers-expired")
}

// straggles reports whether the transaction has written a table before its last harmful change.
func (t *Txn) straggles(id catalog.TableID, published *catalog.Schema) bool {
	return slices.ContainsFunc(t.used.firstWrites, func(first firstWrite) bool {
		return first.rows.ID == id && first.precedes(published.TableByID(id))
	})
}

func (f firstWrite) precedes(now *catalog.Table) bool {
	return f.shared != nil && f.rows.Rows() > 0 && now != nil && f.shared.RedefinedIn < now.RedefinedIn
}

// markOnce returns the timestamp of a sweep's mark. If the node has left none, it leaves those of the statement's sweeps of that table.
func (db *DB) markOnce(ctx context.Context, sweep Sweep, all []Sweep) (base.Timestamp, error) {
	if at, found := db.sweepMarks.Load(sweep); found {
		return at.(base.Timestamp), nil
	}
	var missing []Sweep
	var since uint64
	for _, other := range all {
		if _, found := db.sweepMarks.Load(other); other == sweep || !found && other.Table == sweep.Table {
			missing, since = append(missing, other), max(since, other.Since)
		}
	}
	waiting, cancel := context.WithTimeout(ctx, settlePatience)
	isSettled := db.leases.AwaitEverywhere(waiting, since) == nil
	cancel()
	at, err := db.leaveMarks(ctx, missing)
	for i := 0; i < len(missing) && err == nil && isSettled; i++ {
		db.sweepMarks.Store(missing[i], at)
	}
	return at, err
}

// leaveMarks commits them in a transaction of their own. They do no harm if the sweep then fails, or if they commit twice.
func (db *DB) leaveMarks(ctx context.Context, sweeps []Sweep) (at base.Timestamp, err error) {
	var writes []txn.Write
	for _, sweep := range sweeps {
		writes = append(writes, db.leaving(sweep.Table, sweep.Slot))
	}
	for range maxMarkAttempts {
		at, err = db.commitMarks(ctx, writes)
		if _, refused := errors.AsType[*txn.Refusal](err); !refused && !pgerr.Is(err, pgerr.CompletionUnknown) {
			fault.Reach("table.sweep-marked")
			return at, err
		}
	}
	return 0, cmp.Or(context.Cause(ctx), errCannotMark(err))
}

// errCannotMark keeps the client from taking an unknown outcome for that of its statement, which has done nothing.
func errCannotMark(cause error) error {
	return pgerr.New(pgerr.CannotConnectNow, "could not shut out the transactions that wrote the table before it was altered").WithDetail("%v", cause)
}

func (db *DB) commitMarks(ctx context.Context, writes []txn.Write) (base.Timestamp, error) {
	now, err := db.clock.Now()
	if err == nil {
		err = db.clock.WaitPast(ctx, now.Latest) // a straggler's snapshot may be that far ahead
	}
	if err != nil {
		return 0, err
	}
	hold, err := db.leases.Hold(ctx)
	if err != nil {
		return 0, err
	}
	defer hold.Release()
	marker := db.txns.Begin(txn.ReadCommitted)
	defer marker.Rollback()
	return marker.Commit(ctx, txn.Batch{Lease: txn.SchemaLease{Version: hold.Schema.Version, End: hold.End}, Writes: writes})
}

// lastStraggler returns when one has last committed rows of a table, or 0.
func (db *DB) lastStraggler(ctx context.Context, table catalog.TableID) (base.Timestamp, error) {
	reader := db.txns.Begin(txn.ReadCommitted)
	defer reader.Rollback()
	found, err := reader.Lock(ctx, []txn.Lock{{Key: db.sweepMark(table, stragglerSlot), Mode: txn.Peek}}, txn.Block)
	if err != nil {
		return 0, err
	}
	return found[0].Time, nil
}

// addStragglerChecks makes the commit of a table's rows depend on the marks of all that has changed since the first of them.
func (d *derivation) addStragglerChecks(rows *writeset.Table) error {
	first, now := d.used.firstWriteTo(rows), d.schema.Published().TableByID(rows.ID)
	if !first.precedes(now) {
		return nil
	}
	if d.hold.Now > first.snapshot.Add(maxStraggling) || fault.On("table.stragglers-expired") {
		return ErrSwept
	}
	check := func(slot int) {
		mark := d.db.sweepMark(now.ID, slot)
		d.addOnce(txn.Write{Key: mark, Op: txn.Check, Expect: cmp.Or(d.passedSweeps[string(mark.Bytes)], txn.Absent)})
	}
	check(WholeSource)
	if d.leavesRows(rows) { // a deletion leaves nothing for an update or another deletion to miss
		check(WholeTarget)
		for slot := range now.Columns {
			if now.Columns[slot].RedefinedIn > first.shared.RedefinedIn {
				check(slot)
			}
		}
	}
	d.addOnce(d.db.leaving(now.ID, stragglerSlot))
	return nil
}

func (t *Txn) leavesRows(rows *writeset.Table) bool {
	for w := range t.buffer.Outcome(rows) {
		if w.Row != nil {
			return true
		}
	}
	return false
}

// ErrSwept is the outcome of a straggler that a sweep may have missed.
var ErrSwept error = pgerr.New(pgerr.SerializationFailure, "could not serialize access: a table was altered after the transaction wrote to it, and a later statement may have missed its rows").
	WithHint("The transaction might succeed if retried.")

// buildsOn reports whether the transaction has only replaced versions that are newer than a mark. Its statement has
// begun before the change, but has come to each row after the sweep. A rewrite's copies do not tell their age.
func (t *Txn) buildsOn(first firstWrite, mark base.Timestamp) bool {
	for w := range t.buffer.Outcome(first.rows) {
		if w.Base == nil || w.BaseTime <= mark {
			return false
		}
	}
	return first.rows.Primary.ID == first.shared.Primary().ID
}

// judgeSweepMark follows the refusal of one of those checks. It returns nil if the mark is no reason to fail, as that of
// an earlier change is not. The next attempt then expects it.
func (c *commit) judgeSweepMark(refusal *txn.Refusal) error {
	for _, first := range c.used.firstWrites {
		isOfMark := base.IndexID(first.rows.ID) == gate.IndexOf(refusal.Key) && first.rows.Rows() > 0 && first.shared != nil
		if isOfMark && refusal.Seen > first.snapshot && !c.buildsOn(first, refusal.Seen) {
			return ErrSwept
		}
	}
	if c.passedSweeps == nil {
		c.passedSweeps = map[string]base.Timestamp{}
	}
	c.passedSweeps[string(refusal.Key.Bytes)] = refusal.Seen
	return nil
}
