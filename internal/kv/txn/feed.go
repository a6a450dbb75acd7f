package txn

import (
	"context"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shard"
)

// Cover has a shard write its change log up to a time in the future, and returns the period that the log then covers.
func (db *DB) Cover(ctx context.Context, id base.ShardID, through base.Timestamp) (shard.Coverage, error) {
	reply, err := ask(ctx, db, id, shard.CoverMethod, &shard.CoverRequest{Shard: id, Through: through})
	if err != nil {
		return shard.Coverage{}, err
	}
	return reply.Covered, nil
}

// Changes shows visit each page of the answer to a request, whose period must have passed.
func (db *DB) Changes(ctx context.Context, req shard.ChangesRequest, visit func([]shard.Change) error) error {
	for {
		reply, err := ask(ctx, db, req.Shard, shard.ChangesMethod, new(req))
		if err != nil {
			return err
		}
		if err := visit(reply.Changes); err != nil || reply.Next == nil {
			return err
		}
		req.From = *reply.Next
	}
}
