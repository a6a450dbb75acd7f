package table

import (
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
)

// partialRows is the rows of one table that a client has asked for whole, and been sent without a newer column.
// No savepoint makes the client forget one.
type partialRows struct {
	table *catalog.Table
	keys  map[string]bool
}

// NoteSentInPart records that the client is being sent a row that IsPartial, and may take that for the whole row.
func (s *Statement) NoteSentInPart(table *catalog.Table, row Ref) {
	u := &s.txn.used
	if u.sentInPart == nil {
		u.sentInPart = map[catalog.TableID]partialRows{}
	}
	if u.sentInPart[table.ID].keys == nil {
		u.sentInPart[table.ID] = partialRows{table, map[string]bool{}}
	}
	u.sentInPart[table.ID].keys[string(row.entry.Key)] = true
}

// checkSentWhole comes before the deletion of a row, which may be the end of a client's move of it.
func (u *usedDefinitions) checkSentWhole(table *catalog.Table, row Ref) error {
	if u.sentInPart[table.ID].keys[string(row.entry.Key)] {
		return errSentInPart(table)
	}
	return nil
}

// IsWholeTransaction reports whether the client's statement is all of its transaction, so that it is run again after a 40001.
func (s *Statement) IsWholeTransaction() bool { return s.txn.autocommit || s.txn.nesting.wasAutocommit }

// CheckSentWhole follows DDL. It fails if that discards a table, or some of it, of which the client has been sent a part of a row.
func (t *Txn) CheckSentWhole() error {
	for id, rows := range t.used.sentInPart {
		if t.ddl.schema.Discards(id) {
			return errSentInPart(rows.table)
		}
	}
	return nil
}

func errSentInPart(table *catalog.Table) error {
	return pgerr.New(pgerr.SerializationFailure, "could not serialize access: the transaction has read a row of relation %q without a column that was added meanwhile", table.Name).
		WithHint("The transaction might succeed if retried.")
}
