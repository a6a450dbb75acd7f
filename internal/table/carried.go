package table

import (
	"cmp"
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
)

// A job commits its block so far, so a migration's copy and its drop (copied.go) may be in different
// transactions. The later one inherits the reads. The shards cannot validate those, because they would take
// the block's own rows, and the job's, for changes. So the time before the present transaction is divided
// into intervals, and the gateway compares the table at their ends. It does so only if the table is discarded.

// An interval is a part of a block's past in which nobody else may have written a table.
type interval struct {
	table    *catalog.Table
	from, to base.Timestamp
	own      ownWrites
	filled   bool // a job has written the rows again, so only their values can be compared
}

// ownWrites counts the rows that a block's commit has stored in a table, and by how many it has grown.
type ownWrites struct {
	stored, growth int
	at             base.Timestamp
	overNewer      bool // it has updated a row that may be another's, whose values are now in a version of its own
}

// ReadAtCommit has a table count as read from the transaction's commit on, if the block goes on after that and has not read it.
// schema is the one that a DDL statement has seen.
func (t *Txn) ReadAtCommit(schema *catalog.Schema, id catalog.TableID) {
	if t.readAtCommit == nil {
		t.readAtCommit = map[catalog.TableID]*catalog.Table{}
	}
	t.readAtCommit[id] = schema.Published().TableByID(id)
}

// Inherit has a new transaction take over the reads of one that is about to commit, and reports whether
// there are any. Checkpoint must follow that commit.
func (t *Txn) Inherit(from *Txn) bool {
	now, err := t.db.clock.Now()
	if err == nil {
		for i := range from.privateReads {
			from.privateReads[i].at = now.Earliest // nothing is stored before the commit, and the read's own snapshot may be gone
		}
	}
	for _, r := range slices.Concat(from.firstReads, from.privateReads) {
		if from.ddl != nil && from.ddl.schema.Drafts(r.table.ID) {
			kept, _ := from.ddl.schema.IndexByID(r.primary())
			if kept == nil { // it is dropped, or it goes on in another primary index
				from.ReadAtCommit(from.ddl.schema, r.table.ID)
				continue
			}
			r.name = kept.Name
		} else if slices.ContainsFunc(from.privateReads, func(p firstRead) bool { return p.table == r.table }) {
			continue // a savepoint has undone the table
		}
		r.locked = r.locked || slices.ContainsFunc(from.buffer.tables, func(b *bufferedTable) bool { return b.ID == r.table.ID })
		r.copies = slices.Concat(r.copies, from.wrote(&r).assigned)
		t.firstReads = append(t.firstReads, r)
	}
	for id, table := range from.readAtCommit {
		if from.ddl != nil {
			table = from.ddl.schema.TableByID(id)
		}
		if table != nil && !t.hasRead(id) {
			t.firstReads = append(t.firstReads, firstRead{table: table, name: table.Name, at: now.Earliest, changed: err != nil})
		}
	}
	t.mayCopy, from.heir = from.mayCopy || from.buffer.writes.len > 0, t
	t.keepFirstReads()
	return len(t.firstReads) > 0
}

// noteOwnWrites is given the commit of the transaction whose reads t has inherited.
func (t *Txn) noteOwnWrites(writes []txn.Write, at base.Timestamp) {
	for i := range t.firstReads {
		t.firstReads[i].noteOwnWrites(writes, at)
	}
}

func (r *firstRead) noteOwnWrites(writes []txn.Write, at base.Timestamp) {
	for _, w := range writes {
		if w.Index != r.primary() || w.Op == txn.Check {
			continue
		}
		r.own.at = at
		if w.Op == txn.Put {
			r.own.stored++
			r.own.growth++
		}
		if w.Expect != txn.Absent {
			r.own.growth--
			r.changed = r.changed || isNewer(w.Expect, r.at)
			r.own.overNewer = r.own.overNewer || isNewer(w.Expect, r.since()) && !r.isOwn(w.Expect)
		}
	}
}

// Checkpoint ends an interval, after a commit or a job of the block. a is the job's Alteration, if it has one.
// A block with one snapshot has stored no rows, so its intervals end only where a job has.
func (t *Txn) Checkpoint(ctx context.Context, a *catalog.Alteration) {
	ends := func(r firstRead) bool {
		return !t.KeepsSnapshot() || a != nil && a.Target.ID == r.table.ID && (a.Fills(r.table) || a.Rewrites(r.table))
	}
	if !slices.ContainsFunc(t.firstReads, ends) {
		return
	}
	hold, err := t.db.leases.Hold(ctx)
	if err == nil {
		hold.Release()
	}
	for i := range t.firstReads {
		switch r := &t.firstReads[i]; {
		case !ends(*r):
		case err != nil:
			r.changed = true // for all that we can tell
		default:
			r.advance(hold.Schema.TableByID(r.table.ID), a, hold.Now)
		}
	}
}

func (r *firstRead) advance(table *catalog.Table, a *catalog.Alteration, now base.Timestamp) {
	now = max(now, r.at)
	altered := a != nil && a.Target.ID == r.table.ID
	next := interval{table: r.table, from: r.at, to: now, own: r.own, filled: altered && a.Fills(r.table)}
	if n := len(r.past) - 1; n >= 0 && !r.inUse && next.own == (ownWrites{}) && !next.filled && !r.past[n].filled {
		r.past[n].to = now // which saves a scan
	} else {
		r.past = append(r.past, next)
	}
	switch {
	case table == nil:
	case table.Primary().ID == r.primary():
		r.table = table
		if filledAt := table.Primary().ReadableAt; next.filled && filledAt > r.at { // from then on, a new version is another's
			r.past = append(r.past, interval{table: table, from: min(filledAt, now), to: now})
		}
	case altered && table.Primary().ID == a.Target.Primary().ID: // both indexes had every write until the new one was installed
		r.table = table
		r.past = append(r.past, interval{table: table, from: min(table.Primary().ReadableAt, now), to: now})
	}
	r.at, r.own, r.inUse = now, ownWrites{}, false
}

// NoteCopy follows a job of the block that has rewritten a table, and has copied one column to another.
// That counts as a read at the job's end, after which writes no longer reach the copy.
func (t *Txn) NoteCopy(ctx context.Context, a *catalog.Alteration) error {
	target := a.Target
	hold, err := t.db.leases.Hold(ctx)
	if err != nil {
		return err
	}
	hold.Release()
	t.mayCopy = true
	if table := hold.Schema.TableByID(target.ID); table != nil && !t.hasRead(table.ID) {
		if table.Primary().ID != target.Primary().ID { // it has been rewritten again, which coverCopies will notice
			table = target
		}
		t.firstReads = append(t.firstReads, firstRead{table: table, name: target.Name, at: min(table.Primary().ReadableAt, hold.Now)})
		t.keepFirstReads()
	}
	if r := t.readOf(target.ID); r != nil {
		for _, c := range a.Conversions {
			r.copies = append(r.copies, c.Slot)
		}
	}
	return nil
}

// MayHaveCopied reports whether the transaction's block has read a table, and has altered it or has run a statement that writes.
// In the first case the client may hold the copy.
func (t *Txn) MayHaveCopied(id catalog.TableID, altered Altered) bool {
	return t.hasRead(id) && (altered.has(id) || t.mayCopy || t.buffer.writes.len > 0)
}

// checkPast fails if another is known to have written a table, or did so between the block's first read of it and the end of its last job.
func (db *DB) checkPast(ctx context.Context, r *firstRead) error {
	if r.changed {
		return errMissedWrite(r)
	}
	for _, in := range r.past {
		if same, err := db.unchangedIn(ctx, in); err != nil {
			return err
		} else if !same {
			return errMissedWrite(r)
		}
	}
	return nil
}

// maxWrittenKeys bounds the memory of checkNoneDeleted.
const maxWrittenKeys = 1 << 18

// checkNoneDeleted fails if a row that the transaction's first read could see is gone, or has been updated and norUpdated is set,
// or is among more updated rows than it can remember.
func (db *DB) checkNoneDeleted(ctx context.Context, r *firstRead, norUpdated bool) error {
	written, untouched := map[uint64]bool{}, 0
	err := db.eachRow(ctx, r.table, 0, func(row *Row) {
		if row.Ref.entry.Time <= r.at {
			untouched++
		} else if !norUpdated && len(written) < maxWrittenKeys {
			written[xxhash.Sum64(row.Ref.entry.Key)] = true
		}
	})
	if err != nil {
		return err
	}
	err = db.eachRow(ctx, r.table, r.at, func(row *Row) {
		if !written[xxhash.Sum64(row.Ref.entry.Key)] {
			untouched--
		}
	})
	if err == nil && untouched != 0 {
		return errMissedWrite(r)
	}
	return err
}

func errMissedWrite(r *firstRead) error {
	return pgerr.New(pgerr.SerializationFailure, "could not serialize access: another transaction has written relation %q since this one read it", r.name).
		WithHint("A copy may lack that write, so the original was kept. Stop the writers, copy again, and then remove the original.")
}

func (db *DB) unchangedIn(ctx context.Context, in interval) (bool, error) {
	before, err := db.summarize(ctx, in, in.from)
	if err != nil {
		return false, err
	}
	after, err := db.summarize(ctx, in, in.to)
	if in.filled {
		return after.rows == before.rows && after.checksum == before.checksum, err
	}
	return after.rows == before.rows+in.own.growth && after.own == in.own.stored && after.others == 0, err
}

// A summary describes a table at one end of an interval.
type summary struct {
	rows        int
	own, others int // the rows that have been written in the interval
	checksum    uint64
}

func (db *DB) summarize(ctx context.Context, in interval, at base.Timestamp) (summary, error) {
	var sum summary
	var encoded []byte
	err := db.eachRow(ctx, in.table, at, func(row *Row) {
		sum.rows++
		if written := row.Ref.entry.Time; written == in.own.at {
			sum.own++
		} else if written > in.from {
			sum.others++
		}
		encoded = encoded[:0]
		for slot, column := range in.table.Columns {
			if in.filled && !column.Dropped {
				encoded = datum.AppendValues(encoded, row.Values[slot:slot+1])
			}
		}
		sum.checksum += xxhash.Sum64(encoded)
	})
	return sum, err
}

// hadAny reports whether a table had a row with any of some primary keys, at a time.
func (db *DB) hadAny(ctx context.Context, table *catalog.Table, at base.Timestamp, keys []txn.Key) (bool, error) {
	for i := range keys {
		keys[i].Index = table.Primary().ID // which a job may have replaced since
	}
	return db.anyRowAt(ctx, at, keys, func(_ int, e txn.Entry) bool { return !absent(e) })
}

// anyRowAt reports whether what one of some keys held at a time passes a test, which is also given the key's position.
func (db *DB) anyRowAt(ctx context.Context, at base.Timestamp, keys []txn.Key, test func(int, txn.Entry) bool) (bool, error) {
	if len(keys) == 0 {
		return false, nil
	}
	t := db.Begin(txn.ReadCommitted, true)
	defer t.Rollback()
	s, err := t.Statement(ctx)
	if err != nil {
		return false, err
	}
	s.snapshot = at
	for done := 0; done < len(keys); {
		rows, err := s.getWithin(ctx, nil, keys[done:min(len(keys), done+maxBatch)], maxRoundBytes)
		if err != nil {
			return false, err
		}
		for _, row := range rows {
			if test(done, row) {
				return true, nil
			}
			done++
		}
	}
	return false, nil
}

// eachRow visits a table's committed rows at a time, or at present if that is 0.
func (db *DB) eachRow(ctx context.Context, table *catalog.Table, at base.Timestamp, visit func(*Row)) error {
	t := db.Begin(txn.ReadCommitted, true)
	defer t.Rollback()
	s, err := t.Statement(ctx)
	if err != nil {
		return err
	}
	s.snapshot = cmp.Or(at, s.snapshot)
	rows, err := s.Scan(&Scan{Table: table, Index: table.Primary(), Ranges: []Range{{}}, Whole: true})
	if err != nil {
		return err
	}
	for {
		row, err := rows.Next(ctx)
		if row == nil {
			return err
		}
		visit(row)
	}
}
