package table

import (
	"cmp"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
)

// usedDefinitions is the definitions under which a transaction has read and written. It takes no lock on them, so it
// must notice when another has changed one.
type usedDefinitions struct {
	scanned           []scanned        // see serial.go
	tablesRead        []tableRead      // see noteRead
	fences            []fence          // see copied.go
	firstWrittenUnder *catalog.Schema  // that of the last statement that began before any write: see newer.go
	followed          []base.IndexID   // the primary indexes that its rows have left for rewritten ones: see rewritten.go
	lackedTriggers    []*catalog.Table // see openToWrite
	laterWrites       []laterWrite     // see first_write.go
	lockedUnder       []sharedName     // see names.go
	meanings          meanings         // see meaning.go
	firstWrites       []firstWrite     // see first_write.go
	oneFirstWrite     [1]firstWrite    // storage for that, which saves most transactions an allocation
}

// A tableRead is a table as others knew it when a block first read it, and the oldest snapshot at which it has.
type tableRead struct {
	*catalog.Table
	at     base.Timestamp
	rowsAt base.Timestamp // the oldest at which it has asked for rows, and not just opened a scan; or 0
}

func (u *usedDefinitions) readOf(id catalog.TableID) *tableRead {
	if i := slices.IndexFunc(u.tablesRead, func(read tableRead) bool { return read.ID == id }); i >= 0 {
		return &u.tablesRead[i]
	}
	return nil
}

func (u *usedDefinitions) noteRead(schema *catalog.Schema, id catalog.TableID, at base.Timestamp) {
	if read := u.readOf(id); read != nil {
		read.at = min(read.at, at) // a cursor may have an earlier one
	} else if shared := schema.Published().TableByID(id); shared != nil {
		u.tablesRead = append(u.tablesRead, tableRead{Table: shared, at: at})
	}
}

// checkNotReplaced fails if a private schema changes a table that has taken the name of one that the block has read. No reader's
// lock keeps another's DDL out. The transaction must not copy one table, and then give up the one that has replaced it.
func (u *usedDefinitions) checkNotReplaced(private *catalog.Schema) error {
	for _, read := range u.tablesRead {
		if heir := private.Published().Object(read.FullName()); heir != nil && heir.ID != read.ID && private.Drafts(heir.ID) {
			return catalog.ErrConflict(read.Name)
		}
	}
	return nil
}

// checkNotConverted fails a write once another has changed the values of a table that the transaction has read. What it writes may
// have been computed from those. An old value would then never be converted, and a new one, in a statement that is older, twice.
func (s *Statement) checkNotConverted() error {
	for _, read := range s.txn.used.tablesRead {
		newest := s.txn.hold.Schema.TableByID(read.ID)
		if newest.HasOtherValues(read.Table) || s.interrupted && newest.HasOtherValues(s.schema.Published().TableByID(read.ID)) {
			return pgerr.New(pgerr.SerializationFailure, "could not serialize access: the rows of relation %q were converted while the transaction was using them", read.Name).
				WithHint("The transaction might succeed if retried.")
		}
	}
	return nil
}

// checkNotFollowed refuses a read by a cursor or a portal that began before its transaction followed a rewrite.
// It would miss the transaction's own rows, or read them with the wrong types. start is the number of writes that it sees.
func (u *usedDefinitions) checkNotFollowed(table *catalog.Table, start int) error {
	if start > 0 && len(u.followed) > 0 && slices.Contains(u.followed, table.Primary().ID) {
		return pgerr.New(pgerr.SerializationFailure, "relation %q was rewritten while a cursor was reading it", table.Name)
	}
	return nil
}

// openToWrite returns a table's part of the write set. That knows only the first definition, so a later one is noted if it fires less.
func (s *Statement) openToWrite(format *codec.Table) *writeset.Table {
	t, u := s.txn.buffer.Open(format), &s.txn.used
	t.NoteStatement(s.start)
	if t.Rows() == 0 {
		u.noteFirstWrite(t, s.schema.Published(), cmp.Or(s.advancedFrom, s.snapshot)) // no later than its first call for locks
	} else if !s.txn.autocommit {
		u.noteLaterWrite(t, s.schema.Published().TableByID(t.ID), s.txn.buffer.Len())
	}
	if t.Table != format && t.GainsTriggers(format.Table) && !s.schema.Drafts(t.ID) && !slices.Contains(u.lackedTriggers, format.Table) {
		u.lackedTriggers = append(u.lackedTriggers, format.Table)
	}
	if !s.txn.autocommit && (s.returnsRows || s.Fires(format.Table)) {
		u.noteRead(s.schema, t.ID, s.snapshot)
		u.noteRowsRead(t.ID, s.snapshot)
	}
	return t
}

// checkFiredAll fails if another transaction has added or enabled a trigger since one of this one's writes to a table. Whoever
// sees a trigger may copy the rows that are there, and rely on it for all later commits. But it cannot fire for a statement that has ended.
func (t *Txn) checkFiredAll(schema *catalog.Schema, written *writeset.Table) error {
	shared := schema.Published().TableByID(written.ID)
	missed := func(under *catalog.Table) bool { return under.ID == written.ID && shared.GainsTriggers(under) }
	if written.Rows() == 0 || !missed(written.Table.Table) && !slices.ContainsFunc(t.used.lackedTriggers, missed) {
		return nil
	}
	if schema.Drafts(written.ID) { // it may itself have dropped or disabled the trigger
		if before := t.used.firstWrittenUnder.Published().TableByID(written.ID); before != nil && !shared.GainsTriggers(before) {
			return nil
		}
	}
	return pgerr.New(pgerr.SerializationFailure, "could not serialize access: relation %q has got a trigger since the transaction wrote to it", written.Name).
		WithHint("The transaction might succeed if retried.")
}
