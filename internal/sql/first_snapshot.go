package sql

import (
	"context"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/kv/txn"
	"ledgerline/internal/sql/plan"
)

// Above READ COMMITTED, a block's snapshot is that of its first statement. One with a plan takes it as it runs. This
// file takes it for the others, and for a query that the client has only parsed or bound.

// precedesSnapshot lists the statements without a plan that PostgreSQL runs without a snapshot.
func precedesSnapshot(tree *pg.Node) bool {
	switch tree.Node.(type) {
	case *pg.Node_TransactionStmt, *pg.Node_LockStmt, *pg.Node_VariableSetStmt, *pg.Node_VariableShowStmt, *pg.Node_ConstraintsSetStmt,
		*pg.Node_FetchStmt, *pg.Node_ListenStmt, *pg.Node_NotifyStmt, *pg.Node_UnlistenStmt, *pg.Node_CheckPointStmt:
		return true
	}
	return false
}

// noteParsed follows a Parse or a Bind message. The snapshot is then due before the client is answered. To wait so
// long saves a round for a statement that is executed at once, and lets it take its table locks first.
func (b *txnBlock) noteParsed(tree *pg.Node) {
	if tree == nil || tree.GetCopyStmt() != nil || b.kind != explicit {
		return
	}
	isAnalyzed := plan.Plannable(tree) || tree.GetDeclareCursorStmt() != nil || tree.GetCreateTableAsStmt() != nil || tree.GetSelectStmt() != nil
	b.owesSnapshot = b.owesSnapshot || isAnalyzed
}

// fixSnapshot gives a block its snapshot, unless it has one or keeps none.
func (s *Session) fixSnapshot(ctx context.Context) error {
	b := &s.block
	b.owesSnapshot = false
	if isolationLevel(b.isolation) == txn.ReadCommitted || b.txn != nil && b.txn.KeepsSnapshot() {
		return nil
	}
	for {
		at, err := b.transaction(false).StatementWithoutTables(ctx)
		if err != nil {
			return err
		}
		if !b.keepsCatalogs(at.Schema()) {
			break
		}
		if again, err := s.keepFirstSchema(ctx, false, at.Schema()); err != nil {
			return err
		} else if !again {
			break
		}
	}
	b.txn.ReserveSnapshot()
	return s.awaitKeptSnapshots(ctx, true)
}

// beforeAnswer comes before the client is sent the answers so far.
func (s *Session) beforeAnswer(ctx context.Context) error {
	if err := s.openBound(ctx, nil); err != nil || !s.block.owesSnapshot || s.block.failed {
		return err
	}
	return s.fixSnapshot(ctx)
}
