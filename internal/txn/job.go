package txn

import (
	"context"
	"errors"

	"ledgerline/internal/clock"
	"ledgerline/internal/shard"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

// The steps that index jobs take on a shard. Each may be repeated, after an
// error too. See shard.Step.

// ErrPinRefused reports a step that needs a pin which has ended or moved on,
// or MarkIngested of a piece that the shard's leader lacks, or half its voters.
var ErrPinRefused = errors.New("the shard does not accept this step of the build")

// Fence makes a shard refuse writes of versions below the given one. When it
// returns, every write accepted before is resolved, and none is above high.
func (db *DB) Fence(ctx context.Context, id store.ShardID, version uint64) (high clock.Timestamp, err error) {
	return db.step(ctx, &shard.StepRequest{Shard: id, Step: shard.Fence, Version: version})
}

// Pin readies a shard for a build at the snapshot. A later snapshot replaces
// an earlier one. The error is 72000 if the horizon has passed it.
func (db *DB) Pin(ctx context.Context, id store.ShardID, index store.IndexID, snapshot clock.Timestamp) error {
	_, err := db.step(ctx, &shard.StepRequest{Shard: id, Step: shard.Pin, Index: index, Snapshot: snapshot})
	return err
}

// MarkIngested logs that a piece is in, if its holders are a majority of the shard's voters.
func (db *DB) MarkIngested(ctx context.Context, id store.ShardID, index store.IndexID, piece uint32, holders ...transport.NodeID) error {
	_, err := db.step(ctx, &shard.StepRequest{Shard: id, Step: shard.MarkIngested, Index: index, Piece: piece, Holders: holders})
	return err
}

// Unpin ends an index's pin on a shard, for good.
func (db *DB) Unpin(ctx context.Context, id store.ShardID, index store.IndexID) error {
	_, err := db.step(ctx, &shard.StepRequest{Shard: id, Step: shard.Unpin, Index: index})
	return err
}

// Remove ends an index's pin on a shard, and has the replicas delete its keys.
func (db *DB) Remove(ctx context.Context, id store.ShardID, index store.IndexID) error {
	_, err := db.step(ctx, &shard.StepRequest{Shard: id, Step: shard.Remove, Index: index})
	return err
}

func (db *DB) step(ctx context.Context, req *shard.StepRequest) (clock.Timestamp, error) {
	reply, err := ask(ctx, db, req.Shard, shard.StepMethod, req)
	if err != nil {
		return 0, err
	}
	if reply.Refused {
		return 0, ErrPinRefused
	}
	return reply.High, nil
}

// Status asks a shard's leader about the shard and the given indexes.
func (db *DB) Status(ctx context.Context, id store.ShardID, indexes ...store.IndexID) (*shard.Report, error) {
	return ask(ctx, db, id, shard.ReportMethod, &shard.ReportRequest{Shard: id, Indexes: indexes})
}

// Statuses is Status of every shard. A shard that does not answer before ctx
// ends has a nil report.
func (db *DB) Statuses(ctx context.Context, indexes ...store.IndexID) []*shard.Report {
	reports := make([]*shard.Report, db.Shards())
	inParallel(len(reports), func(i int) { reports[i], _ = db.Status(ctx, store.ShardID(i), indexes...) })
	return reports
}
