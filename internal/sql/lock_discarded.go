package sql

import (
	"context"
	"slices"

	"ledgerline/internal/sql/tablelock"
)

// DDL that is not its whole transaction keeps writers out of what it drops, empties or renames, from that statement on.
// Otherwise the commit would discard a write that PostgreSQL gives to whichever table or column then has the name.
// These locks do not make the block mixed, so its other DDL still keeps nobody waiting.

// lockDiscarded follows each DDL statement of a block.
func (b *txnBlock) lockDiscarded(ctx context.Context) error {
	if b.txn == nil || !b.txn.HasDDL() {
		return nil
	}
	fenced := b.locks.Fenced()
	for _, due := range b.locks.OfDDL() {
		whole, slots := b.txn.PrivateSchema().DiscardedOf(due.Table)
		l := tablelock.Lock{Table: due.Table, Mode: tablelock.ShareRowExclusive, Kind: tablelock.Explicit} // which lets readers go on
		switch {
		case !whole && len(slots) == 0, slices.Contains(fenced, l.Table):
			continue
		case b.txn.HasRead(l.Table) || b.txn.HasUsed(l.Table): // it may have copied the rows, which any write can outdate
			l.Mode = tablelock.AccessExclusive
		case !whole:
			l.Columns = tablelock.ColumnsOf(slots)
		}
		if err := b.lockEarly(ctx, l); err != nil {
			return err
		}
	}
	return b.checkCopies(ctx)
}

// checkCopies fails a block that has discarded some of a table which another has written between the block's read and its lock.
// It runs once more before the commit, since a cursor or a kept snapshot can read the table as it was, even after the DDL.
func (b *txnBlock) checkCopies(ctx context.Context) error {
	for _, id := range b.txn.UncheckedCopies() {
		if !slices.Contains(b.locks.Fenced(), id) {
			if err := b.lockEarly(ctx, tablelock.Lock{Table: id, Mode: tablelock.AccessExclusive, Kind: tablelock.Explicit}); err != nil {
				return err
			}
		}
		if err := b.txn.CheckCopy(ctx, id); err != nil {
			return err
		}
	}
	return nil
}

// lockAhead takes the lock of a block's TRUNCATE before that becomes due. To wait with the due lock
// would deadlock with the next DDL of whoever is waited for.
func (s *Session) lockAhead(ctx context.Context, l tablelock.Lock) error {
	if s.block.locks.phase == mixed {
		return nil
	}
	schema, err := s.planner.schema(ctx)
	if err != nil || !schema.OthersCanWrite(l.Table) {
		return err
	}
	l.Kind = tablelock.Explicit
	return s.block.lockEarly(ctx, l)
}

// lockEarly takes a lock without making the block mixed.
func (b *txnBlock) lockEarly(ctx context.Context, l tablelock.Lock) error {
	locks := &b.locks
	if locks.Holds(l) {
		return nil
	}
	before := len(locks.Fenced())
	err := locks.Lock(ctx, l, b.settings.LockTimeout)
	locks.early = append(locks.early, locks.Fenced()[before:]...)
	return err
}
