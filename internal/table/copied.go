package table

import (
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
)

// A migration copies a table or a column, and then discards the original. DDL takes no lock, so another's
// write could miss the copy and be lost. At every isolation level, therefore:
//
//   - A transaction that has read a table and discards some of it (catalog.Schema.Discards) commits only
//     if nobody has written the table since that read. The table is offline from before that check.
//   - A transaction that has written the table under its old definition cannot commit afterwards.

// A firstRead says at which snapshot a transaction first read a table that others can write.
type firstRead struct {
	table   catalog.TableID
	name    string // as others knew it then
	primary base.IndexID
	at      base.Timestamp
}

func (s *Statement) noteFirstRead(table *catalog.Table) {
	t, primary := s.txn, table.Primary().ID
	if t.autocommit {
		return
	}
	if i := slices.IndexFunc(t.firstReads, func(r firstRead) bool { return r.primary == primary }); i >= 0 {
		t.firstReads[i].at = min(t.firstReads[i].at, s.snapshot) // a cursor may have an earlier one
	} else if shared, _ := s.schema.Published().IndexByID(primary); shared != nil {
		t.firstReads = append(t.firstReads, firstRead{table.ID, shared.Name, primary, s.snapshot})
	}
	if t.ddl != nil || t.readsKeeper != nil {
		t.keepFirstReads()
	}
}

func (t *Txn) hasRead(id catalog.TableID) bool {
	return slices.ContainsFunc(t.firstReads, func(r firstRead) bool { return r.table == id })
}

// checkReplaced fails if a private schema discards a table that has taken the name of one which the transaction has read.
// The transaction would have copied the one, and given up the other.
func (t *Txn) checkReplaced(private *catalog.Schema) error {
	for _, r := range t.firstReads {
		if heir := private.Published().Object(r.name); heir != nil && heir.ID != r.table && private.Discards(heir.ID) {
			return catalog.ErrConflict(r.name)
		}
	}
	return nil
}

// keepFirstReads holds garbage collection back, so that the commit can tell what has changed. It is for a transaction
// with DDL, or with a statement that has written several rows, since that may be a copy whose DDL is still to come.
func (t *Txn) keepFirstReads() {
	if len(t.firstReads) == 0 {
		return
	}
	if t.readsKeeper == nil {
		t.readsKeeper = t.db.txns.Begin(txn.ReadCommitted)
	}
	oldest := t.firstReads[0].at
	for _, r := range t.firstReads {
		oldest = min(oldest, r.at)
	}
	t.readsKeeper.SetSnapshot(oldest)
}

// ddlReliesOnReads reports whether the transaction has DDL, and reads to validate even if it has written no row.
func (t *Txn) ddlReliesOnReads() bool {
	return t.ddl != nil && (len(t.scanned) > 0 || slices.ContainsFunc(t.firstReads, func(r firstRead) bool { return t.ddl.schema.Discards(r.table) }))
}

// coverCopies arranges for the validation of the tables that the transaction has read and discards.
func (c *commit) coverCopies() error {
	for _, r := range c.firstReads {
		if c.ddl == nil || !c.schema.Discards(r.table) {
			continue
		}
		if table := c.schema.Published().TableByID(r.table); table.Primary().ID != r.primary {
			return pgerr.New(pgerr.SerializationFailure, "relation %q was truncated or rewritten after the transaction had read it", table.Name)
		}
		c.kv.RequireUnchanged(r.primary, r.at)
	}
	return nil
}

// missedCopy reports whether a migration has copied a table since the transaction began to write it.
func (b *bufferedTable) missedCopy(current *catalog.Table) bool { return b.Revision < current.CopiedAt }
