package table

import (
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
)

// A commit finds its tables by id, but clients know them by name. In PostgreSQL a rename waits for whoever has written or locked rows.
// So its client may go on to archive the table, or give the name to a copy whose rows nobody has locked. Here it does not wait, and they fail.

// A sharedName is the name under which others knew a table. It is zero for one that the transaction has made.
type sharedName struct {
	table           catalog.TableID
	namespace, name string
}

func sharedNameOf(schema *catalog.Schema, id catalog.TableID) sharedName {
	table := schema.Published().TableByID(id)
	if table == nil {
		return sharedName{}
	}
	return sharedName{id, schema.Published().ScopeName(table.Namespace), table.Name}
}

func (n sharedName) isOutdatedIn(schema *catalog.Schema) bool {
	now := sharedNameOf(schema, n.table)
	return now != n && now != sharedName{}
}

func (n sharedName) errRenamed() error {
	return pgerr.New(pgerr.SerializationFailure, "could not serialize access: relation %q or its schema has been renamed since the transaction wrote or locked its rows", n.name).
		WithHint("The transaction might succeed if retried.")
}

// addLockedRead is for a row that the statement has come to by its table's name, as a foreign key's check does not.
func (s *Statement) addLockedRead(table *codec.Table, row txn.Entry, mode txn.LockMode) error {
	u := &s.txn.used
	if !s.txn.autocommit && !slices.ContainsFunc(u.lockedUnder, func(n sharedName) bool { return n.table == table.ID }) {
		if name := sharedNameOf(s.schema, table.ID); name != (sharedName{}) {
			u.lockedUnder = append(u.lockedUnder, name)
		}
	}
	return s.txn.buffer.AddLockedRead(table, row, mode)
}

// checkNotRenamed fails if another transaction has taken a table from under the name by which this one has written or locked its rows.
func (t *Txn) checkNotRenamed(schema *catalog.Schema) error {
	for _, first := range t.used.firstWrites {
		if first.rows.Rows() > 0 && first.name.isOutdatedIn(schema) {
			return first.name.errRenamed()
		}
	}
	for _, name := range t.used.lockedUnder {
		if name.isOutdatedIn(schema) && slices.ContainsFunc(t.buffer.LockedReads(), func(r writeset.LockedRead) bool { return r.Table.ID == name.table }) {
			return name.errRenamed()
		}
	}
	return nil
}
