package table

import (
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
)

// NoteSentInPart records that the client is being sent one of a table's rows that IsPartial. It may take that for the whole row.
func (s *Statement) NoteSentInPart(table *catalog.Table) {
	if u := &s.txn.used; !slices.Contains(u.sentInPart, table) {
		u.sentInPart = append(u.sentInPart, table)
	}
}

// SentInPart returns those tables for the whole transaction. No savepoint makes the client forget a row.
func (s *Statement) SentInPart() []*catalog.Table { return s.txn.used.sentInPart }

// IsWholeTransaction reports whether the client's statement is all of its transaction, so that it is run again after a 40001.
func (s *Statement) IsWholeTransaction() bool { return s.txn.autocommit || s.txn.nesting.wasAutocommit }

// CheckSentWhole follows DDL. It fails if that discards a table, or some of it, of which the client has been sent a part of a row.
func (t *Txn) CheckSentWhole() error {
	for _, table := range t.used.sentInPart {
		if t.ddl.schema.Discards(table.ID) {
			return ErrSentInPart(table)
		}
	}
	return nil
}

// ErrSentInPart refuses what may be the rest of a client's move of such a row.
func ErrSentInPart(table *catalog.Table) error {
	return pgerr.New(pgerr.SerializationFailure, "could not serialize access: the transaction has read a row of relation %q without a column that was added meanwhile", table.Name).
		WithHint("The transaction might succeed if retried.")
}
