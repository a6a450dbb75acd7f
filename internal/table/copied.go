package table

import (
	"context"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
)

// GuardCopies comes before the commit of DDL. A transaction that has read a table and discards some of it may have copied
// that. If it has no lock on the table, as during an upgrade or at SERIALIZABLE, another's write could miss the copy. So the table
// goes offline, the commit point checks that nobody has written it since the read, and open writers cannot commit afterwards.
func (t *Txn) GuardCopies(locked []catalog.TableID) {
	for _, read := range t.used.tablesRead {
		if slices.Contains(locked, read.ID) || !t.ddl.schema.Discards(read.ID) {
			continue
		}
		edit := t.ddl.schema.EditPrivately(nil)
		edit.Require(read.ID, catalog.Offline|catalog.Copied)
		t.ddl.schema = edit.Schema()
		if t.isolation != txn.Serializable { // where the shards validate the read
			t.ddl.copies = append(t.ddl.copies, read)
		}
	}
}

// checkCopies is that check. The tables must be offline on every node.
func (t *Txn) checkCopies(ctx context.Context) error {
	for _, read := range t.ddl.copies {
		if err := t.checkCopy(ctx, read); err != nil {
			return err
		}
	}
	return nil
}

// CheckCopiesOf makes the same check at once, for tables that a transaction with DDL has just locked.
// A read that is older than the retention does not fail it, although only inserts and updates can then be seen.
func (t *Txn) CheckCopiesOf(ctx context.Context, locked []catalog.TableID) error {
	for _, read := range t.used.tablesRead {
		if t.KeepsSnapshot() || !slices.Contains(locked, read.ID) || !t.ddl.schema.Discards(read.ID) { // CheckUnwritten serves a snapshot
			continue
		}
		if staging := t.Staging(read.ID); staging != nil && staging.HasFilled() { // its own job has written every row
			continue
		}
		if err := t.checkCopy(ctx, read); err != nil && !pgerr.Is(err, pgerr.SnapshotTooOld) {
			return err
		}
	}
	return nil
}

func (t *Txn) checkCopy(ctx context.Context, read tableRead) error {
	table := t.ddl.schema.Published().TableByID(read.ID)
	if table.Primary().ID != read.Primary().ID {
		return catalog.ErrConflict(read.Name)
	}
	if written, err := t.db.isWrittenSince(ctx, table, read.at); !written || err != nil {
		return err
	}
	return pgerr.New(pgerr.SerializationFailure, "could not serialize access: relation %q has been written since the transaction read it", read.Name).
		WithDetail("The transaction discards values that it may have copied.").WithHint("Begin the transaction with LOCK TABLE, or stop the writers.")
}
