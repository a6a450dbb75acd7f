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
		t.firstReads = append(t.firstReads, firstRead{table.ID, primary, s.snapshot})
	}
	t.keepFirstReads()
}

func (t *Txn) hasRead(id catalog.TableID) bool {
	return slices.ContainsFunc(t.firstReads, func(r firstRead) bool { return r.table == id })
}

// keepFirstReads holds garbage collection back for a transaction with DDL, so that its commit can tell what has changed.
func (t *Txn) keepFirstReads() {
	if t.ddl == nil || len(t.firstReads) == 0 {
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
