package sql

import (
	"context"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
)

// A snapshot is taken at the upper bound of the node's clock, so it lies a little in the future, and another node may yet
// give a commit an earlier timestamp. That is harmless while the statement runs, since the commit is then concurrent
// with it. But a snapshot that is read again later must not gain a commit that began after the client had its answer.
// So a statement that leaves a snapshot behind returns only once that has passed, as a commit does.

// awaitKeptSnapshots ends a statement. blockGoesOn says that its transaction and its portals outlast it.
func (s *Session) awaitKeptSnapshots(ctx context.Context, blockGoesOn bool) error {
	txn := s.block.txn
	if txn == nil || fault.On("sql.no-snapshot-wait") {
		return nil
	}
	newest := txn.ShownSnapshot()
	if blockGoesOn {
		newest = max(newest, txn.KeptSnapshot(), s.portals.newestSnapshot())
	}
	return txn.AwaitPassed(ctx, newest)
}

// newestSnapshot returns the latest time at which a suspended portal may read a table, or 0.
func (set *portalSet) newestSnapshot() base.Timestamp {
	newest := set.unnamed.keptSnapshot()
	for _, p := range set.named {
		newest = max(newest, p.keptSnapshot())
	}
	return newest
}

func (p *Portal) keptSnapshot() base.Timestamp {
	if p.state != suspended || p.run.Statement == nil || !p.target.plan.NeedsTime {
		return 0
	}
	return p.run.Statement.Snapshot()
}
