package table

import (
	"cmp"
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
)

// A migration copies a table or a column, and then discards the original. DDL takes no lock, so another's
// write could miss the copy and be lost. At every isolation level, therefore:
//
//   - A transaction that has read a table and discards some of it (catalog.Schema.Discards) commits only
//     if nobody has written the table since that read. The table is offline from before that check.
//   - A transaction that has written the table under its old definition cannot commit afterwards.
//   - A block that has altered a table cannot change one of a row's old columns, if another has written
//     that row since the block read the table for anything but that write. Nor can it then delete that row,
//     or any at all if another has deleted one, which the copy may still have, or insert that one again.
//   - Nor can it insert tainted rows (tainted.go), if another has updated or deleted any row that it could have read.
//   - For a tainted update, every column that the row has stored counts as an old one, and all do in a row that is new under its key.
//   - A tainted statement cannot commit if a row may have stopped matching what the block has read of it (matched.go).

// Altered has the tables that a block's DDL would have locked against writes in PostgreSQL, as they were before it. One that it has made is nil.
type Altered map[catalog.TableID]*catalog.Table

// Note adds tables, as they were in a published schema.
func (a *Altered) Note(before *catalog.Schema, tables []catalog.TableID) {
	if *a == nil {
		*a = Altered{}
	}
	for _, id := range tables {
		if !a.has(id) {
			(*a)[id] = before.TableByID(id)
		}
	}
}

func (a *Altered) has(id catalog.TableID) bool {
	_, found := (*a)[id]
	return found
}

// A firstRead says at which snapshot a transaction first read a table.
type firstRead struct {
	table *catalog.Table
	name  string // as others knew it then
	at    base.Timestamp

	reread  bool // it has been read other than by one statement, as its target
	changed bool // another is known to have written it since
	shown   bool // the client has been sent rows of any table since
	hinted  bool // see Hint

	// These concern a block that has run a job. See carried.go.
	past   []interval // from the block's first read until at
	own    ownWrites  // since at
	inUse  bool       // it has been read since at
	locked bool       // the block has given up locks on its rows, for a job
	copies []int      // the slots of the columns that its commits and jobs have assigned
}

func (r *firstRead) primary() base.IndexID { return r.table.Primary().ID }

func (r *firstRead) wouldBeLocked(altered Altered) bool { return r.locked || altered.has(r.table.ID) }

// original returns the table as others knew it at the block's first read.
func (r *firstRead) original() *catalog.Table {
	if len(r.past) > 0 {
		return r.past[0].table
	}
	return r.table
}

// oldColumns returns how many columns the table had before the block read or altered it.
func (r *firstRead) oldColumns(altered Altered) int {
	return min(len(r.original().Columns), len(cmp.Or(altered[r.table.ID], r.original()).Columns))
}

// since returns the time of the block's first read.
func (r *firstRead) since() base.Timestamp {
	if len(r.past) > 0 {
		return r.past[0].from
	}
	return r.at
}

// isOwn reports whether a version is from a commit of the block, and holds nothing that another has written since the first read.
func (r *firstRead) isOwn(version base.Timestamp) bool {
	return slices.ContainsFunc(r.past, func(in interval) bool { return in.own.at == version && !in.own.overNewer })
}

func isNewer(version, than base.Timestamp) bool { return version > than || version == txn.Tentative }

func findRead(reads []firstRead, primary base.IndexID) *firstRead {
	for i := range reads {
		if reads[i].primary() == primary {
			return &reads[i]
		}
	}
	return nil
}

// noteFirstRead returns the time of the first read, or 0 if it does not matter.
func (s *Statement) noteFirstRead(table *catalog.Table) base.Timestamp {
	t, primary := s.txn, table.Primary().ID
	if t.autocommit {
		return 0
	}
	at := s.snapshot
	if r := findRead(t.firstReads, primary); r != nil {
		r.reread, r.inUse = r.reread || r.at != at, true
		r.at = min(r.at, at) // a cursor may have an earlier one
		at = r.at
	} else if shared, _ := s.schema.Published().IndexByID(primary); shared != nil {
		t.firstReads = append(t.firstReads, firstRead{table: shared, name: shared.Name, at: at, reread: slices.Contains(s.sources, table.ID)})
	} else if findRead(t.privateReads, primary) == nil {
		t.privateReads = append(t.privateReads, firstRead{table: table, at: at})
	}
	for i := 0; s.returnsRows && i < len(t.firstReads); i++ {
		t.firstReads[i].shown = true
	}
	if s.mayHint {
		t.Hint()
	}
	if t.ddl != nil || t.readsKeeper != nil {
		t.keepFirstReads()
	}
	return at
}

// noteNewerRow records that a scan has met a row which is newer than the first read. It may be gone again before a job,
// and the ends of an interval would then not show it.
func (t *Txn) noteNewerRow(table *catalog.Table) {
	if r := findRead(t.firstReads, table.Primary().ID); r != nil {
		r.changed = true
	}
}

func (t *Txn) hasRead(id catalog.TableID) bool { return t.readOf(id) != nil }

func (t *Txn) readOf(id catalog.TableID) *firstRead {
	for i := range t.firstReads {
		if t.firstReads[i].table.ID == id {
			return &t.firstReads[i]
		}
	}
	return nil
}

func (t *Txn) discards(r *firstRead) bool { return t.ddl != nil && t.ddl.schema.Discards(r.table.ID) }

// destroysNewer reports whether the transaction deletes or overwrites a row that is newer than a time, in a table where PostgreSQL
// would have the block's locks keep that row out. The block may take it for one that it has copied.
func (t *Txn) destroysNewer(r *firstRead, altered Altered, than base.Timestamp) bool {
	if !r.wouldBeLocked(altered) {
		return false
	}
	was, columns := cmp.Or(altered[r.table.ID], r.original()), r.oldColumns(altered)
	return t.replacesAny(r, func(w *write) bool {
		if w.superseded || !isNewer(w.baseTime, than) || r.isOwn(w.baseTime) {
			return false
		}
		if t.wrote(r).tainted {
			return w.row == nil || changesColumns(w.table.Table, w, max(columns, writtenColumns(w, than)), was)
		}
		return w.row == nil || changesColumns(w.table.Table, w, columns, was)
	})
}

// clears reports whether the transaction deletes from such a table, by a statement that may have found no row, or by a foreign key's action.
// To insert tainted rows counts too.
func (t *Txn) clears(r *firstRead, altered Altered) bool {
	if !r.wouldBeLocked(altered) {
		return false
	}
	wrote := t.wrote(r)
	if r.reread && wrote.refilled {
		return true
	}
	// At one snapshot, a deletion conflicts with another's by itself.
	return !t.KeepsSnapshot() && (r.reread && wrote.deleted || t.replacesAny(r, func(w *write) bool { return w.row == nil }))
}

// bringsBack reports whether the transaction inserts a row under a key that a read could see. The block or another has deleted it since.
func (t *Txn) bringsBack(ctx context.Context, r *firstRead) (bool, error) {
	var keys []txn.Key
	for i := range t.buffer.writes.len {
		if w := t.buffer.writes.at(i); w.table.Primary.ID == r.primary() && w.base == nil && w.row != nil && !w.superseded {
			key, err := t.db.locate(w.table.Primary, w.key)
			if err != nil {
				return false, err
			}
			keys = append(keys, key)
		}
	}
	found, err := t.db.hadAny(ctx, r.original(), r.since(), keys)
	if pgerr.Is(err, pgerr.SnapshotTooOld) { // the read came long before the DDL, so no lock would have protected it
		return false, nil
	}
	return found, err
}

// replacesAny reports whether a table has been read again, and one of the transaction's updates or deletions of its stored rows passes a test.
func (t *Txn) replacesAny(r *firstRead, test func(*write) bool) bool {
	for i := range t.buffer.writes.len {
		w := t.buffer.writes.at(i)
		if w.table.ID == r.table.ID && (r.reread || w.table.Primary.ID != r.primary()) && w.base != nil && test(w) {
			return true
		}
	}
	return false
}

// changesColumns reports whether an update changes one of its table's first n columns, or one that has taken a name from the table as it was.
func changesColumns(table *codec.Table, w *write, n int, was *catalog.Table) bool {
	before, after := make([]datum.Datum, len(table.Columns)), make([]datum.Datum, len(table.Columns))
	if table.Decode(w.base, before) != nil || table.Decode(w.row, after) != nil {
		return true
	}
	for slot, column := range table.Columns {
		_, heir := was.Column(column.Name)
		if (slot < n || heir) && !column.Dropped && !sameValue(before[slot], after[slot]) {
			return true
		}
	}
	return false
}

// CheckCopies comes before the commit of a block's transaction. It does the part of the validation for which no table need be offline.
func (t *Txn) CheckCopies(ctx context.Context, altered Altered) error {
	if t.kv == nil && len(t.firstReads) > 0 { // it has inherited them, and has run only DDL
		t.open()
	}
	// A tentative row looks newer than any read, though it may be from the block's own job, whose outcome has yet to reach the shard.
	if len(altered) > 0 || t.heir != nil {
		if err := t.AwaitDependencies(ctx); err != nil {
			return err
		}
	}
	for i := range t.firstReads {
		r := &t.firstReads[i]
		if err := t.completeSwaps(r, altered); err != nil {
			return err
		}
		if t.destroysNewer(r, altered, r.at) {
			return errMissedWrite(r)
		}
		if err := t.checkMatches(ctx, r, altered); err != nil {
			return err
		}
		clears := t.clears(r, altered)
		if !clears && r.wouldBeLocked(altered) && !t.KeepsSnapshot() {
			var err error
			if clears, err = t.bringsBack(ctx, r); err != nil {
				return err
			}
		}
		if clears || t.discards(r) || len(r.past) > 0 && t.destroysNewer(r, altered, r.since()) {
			if err := t.db.checkPast(ctx, r); err != nil {
				return err
			}
		}
		if clears {
			// An update can free a row's unique values as a deletion does, and a tainted INSERT would then add the row as it was.
			if err := t.db.checkNoneDeleted(ctx, r, t.wrote(r).refilled); err != nil {
				return err
			}
		}
	}
	return nil
}

// completeSwaps has the transaction discard a table, if it gives away a name that was in use before the block altered the table, or at one of its reads.
func (t *Txn) completeSwaps(r *firstRead, altered Altered) error {
	if t.ddl == nil {
		return nil
	}
	definitions := []*catalog.Table{cmp.Or(altered[r.table.ID], r.original())}
	for _, in := range r.past {
		definitions = append(definitions, in.table)
	}
	for _, was := range definitions {
		schema, err := t.ddl.schema.CompleteSwap(was)
		if err != nil {
			return err
		}
		t.ddl.schema = schema
	}
	return nil
}

// checkReplaced fails if a private schema discards a table that has taken the name of one which the transaction has read.
// The transaction would have copied the one, and given up the other.
func (t *Txn) checkReplaced(private *catalog.Schema) error {
	for _, r := range t.firstReads {
		if heir := private.Published().Object(r.name); heir != nil && heir.ID != r.table.ID && private.Discards(heir.ID) {
			return catalog.ErrConflict(r.name)
		}
	}
	return nil
}

// KeepReads has later reads hold garbage collection back. It is for a block whose DDL was not in this transaction, or changed nothing.
func (t *Txn) KeepReads() {
	if t.readsKeeper == nil {
		t.readsKeeper = t.db.txns.Begin(txn.ReadCommitted)
	}
}

// keepFirstReads holds garbage collection back, so that the commit can tell what has changed. It is for a transaction
// with DDL, or with a statement that has written several rows, since that may be a copy whose DDL is still to come.
func (t *Txn) keepFirstReads() {
	if len(t.firstReads) == 0 {
		return
	}
	t.KeepReads()
	oldest := t.firstReads[0].since()
	for i := range t.firstReads {
		oldest = min(oldest, t.firstReads[i].since())
	}
	t.readsKeeper.SetSnapshot(oldest)
}

// ddlReliesOnReads reports whether the transaction has DDL, and reads to validate even if it has written no row.
func (t *Txn) ddlReliesOnReads() bool {
	return t.ddl != nil && (len(t.scanned) > 0 || slices.ContainsFunc(t.firstReads, func(r firstRead) bool { return t.discards(&r) }))
}

// coverCopies arranges for the validation of the tables that the transaction has read and discards.
func (c *commit) coverCopies() error {
	for _, r := range c.firstReads {
		if c.ddl == nil || !c.schema.Discards(r.table.ID) {
			continue
		}
		if table := c.schema.Published().TableByID(r.table.ID); table.Primary().ID != r.primary() {
			return pgerr.New(pgerr.SerializationFailure, "relation %q was truncated or rewritten after the transaction had read it", table.Name)
		}
		c.kv.RequireUnchanged(r.primary(), r.at)
	}
	return nil
}

// missedCopy reports whether a migration has copied a table since the transaction began to write it.
func (b *bufferedTable) missedCopy(current *catalog.Table) bool { return b.Revision < current.CopiedAt }
