package table

import (
	"cmp"
	"context"

	"ledgerline/internal/base/pgerr"
)

var errLossMeanwhile = pgerr.New(pgerr.IndexCorrupted, "an index that this statement has read may not match its table, because a shard has lost writes").
	WithHint("Run the statement again, and rebuild every secondary index with REINDEX.")

// ConfirmIndexes fails if a loss has been noted since the statement began. It must follow each read that relies
// on a secondary index or an occupancy record. A shard that has lost writes serves nothing until every lease
// shows the loss, but a read that was planned earlier may have been waiting for it.
func (s *Statement) ConfirmIndexes(ctx context.Context) error {
	if err := s.txn.db.requireLease(ctx); err != nil {
		return err
	}
	if s.txn.db.leases.Latest().Losses() > s.schema.Losses() {
		return errLossMeanwhile
	}
	return nil
}

// confirmViolation returns what to report for an error, which may rest on a lookup in a unique index.
func (s *Statement) confirmViolation(ctx context.Context, failure error) error {
	if pgerr.Is(failure, pgerr.UniqueViolation) || pgerr.Is(failure, pgerr.ExclusionViolation) || pgerr.Is(failure, pgerr.ForeignKeyViolation) {
		return cmp.Or(s.ConfirmIndexes(ctx), failure)
	}
	return failure
}
