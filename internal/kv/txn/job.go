package txn

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

// The steps that index jobs take on a shard. Each may be repeated, after an
// error too. See shard.IndexOp.

// ErrPinRefused reports a step that needs a pin which has ended or moved to a later
// snapshot, or MarkIngested of an SST set that the shard's leader lacks.
var ErrPinRefused = errors.New("the shard does not accept this step of the build")

// Fence makes a shard refuse writes of schema versions below the given one. When it
// returns, every write accepted before is resolved, at or below the returned timestamp.
func (db *DB) Fence(ctx context.Context, id base.ShardID, version uint64) (highest base.Timestamp, err error) {
	return db.runIndexOp(ctx, &shard.IndexOpRequest{Shard: id, Op: shard.Fence, Version: version})
}

// ExpireSearches makes a shard refuse Unchanged expectations that are older than a timestamp. It returns as Fence does.
func (db *DB) ExpireSearches(ctx context.Context, id base.ShardID, before base.Timestamp) (highest base.Timestamp, err error) {
	return db.runIndexOp(ctx, &shard.IndexOpRequest{Shard: id, Op: shard.ExpireSearches, Snapshot: before})
}

// OpenSideLog makes a shard remember which rows change, until the index's pin ends. Every
// commit above the returned timestamp will be in its side log.
func (db *DB) OpenSideLog(ctx context.Context, id base.ShardID, index base.IndexID) (highest base.Timestamp, err error) {
	return db.runIndexOp(ctx, &shard.IndexOpRequest{Shard: id, Op: shard.OpenSideLog, Index: index})
}

// Pin makes a shard keep its MVCC history from the snapshot on, for an index build. A
// later snapshot replaces an earlier one. The error is 72000 if the GC safe point has
// passed the snapshot.
func (db *DB) Pin(ctx context.Context, id base.ShardID, index base.IndexID, snapshot base.Timestamp) error {
	_, err := db.runIndexOp(ctx, &shard.IndexOpRequest{Shard: id, Op: shard.Pin, Index: index, Snapshot: snapshot})
	return err
}

// MarkIngested logs that the index's SST set is ingested, if the shard's leader has it.
// Followers that lack it must fetch it first, and the shard commits nothing until a
// majority has.
func (db *DB) MarkIngested(ctx context.Context, id base.ShardID, index base.IndexID) error {
	_, err := db.runIndexOp(ctx, &shard.IndexOpRequest{Shard: id, Op: shard.MarkIngested, Index: index})
	return err
}

// Replay gives the replays their IDs, and returns once each is in its shard's log. It makes one
// call to each node that seems to lead some of the shards. It may reorder the replays.
func (db *DB) Replay(ctx context.Context, replays shard.Replays) (err error) {
	for i := range replays {
		if replays[i].ID, err = db.newID(0); err != nil {
			return err
		}
		db.retire(replays[i].ID) // nobody will ask about it
	}
	var calls errgroup.Group
	calls.SetLimit(maxReplayCalls)
	for node, led := range byLeader(db, replays, func(r *shard.Replay) base.ShardID { return r.Shard }) {
		calls.Go(func() error { return db.replayAt(ctx, node, led) })
	}
	return calls.Wait()
}

// maxReplayCalls keeps a node's replays from reaching a large cluster in one burst.
const maxReplayCalls = 32

func (db *DB) replayAt(ctx context.Context, node base.NodeID, replays shard.Replays) error {
	replies, err := whileLeading(replays[0].Shard, shard.ReplayMethod).Call(ctx, db.transport, node, &replays)
	answered := err == nil && len(*replies) == len(replays)
	for i := range replays {
		committed := answered && (*replies)[i].Status == shardapi.Committed
		for !committed { // its leader is elsewhere, or was deposed before the entry committed
			reply, err := askForJob(ctx, db, replays[i].Shard, shard.ReplayMethod, new(replays[i:i+1]))
			if err != nil {
				return err
			}
			committed = (*reply)[0].Status == shardapi.Committed
		}
	}
	return nil
}

// LogPart returns once a part of a parent's versions is in a new shard's log.
func (db *DB) LogPart(ctx context.Context, part *shard.Part) error {
	_, err := askForJob(ctx, db, part.Shard, shard.LogPartMethod, part)
	return err
}

// Activate tells a new shard that it has all of its parent's versions, and gives it the rest of the parent's state.
func (db *DB) Activate(ctx context.Context, child base.ShardID, inherited shard.Inheritance) error {
	_, err := askForJob(ctx, db, child, shard.ActivateMethod, &shard.ActivateRequest{Shard: child, Inheritance: inherited})
	return err
}

// Unpin ends an index's pin on a shard, for good.
func (db *DB) Unpin(ctx context.Context, id base.ShardID, index base.IndexID) error {
	_, err := db.runIndexOp(ctx, &shard.IndexOpRequest{Shard: id, Op: shard.Unpin, Index: index})
	return err
}

// Remove ends an index's pin on a shard, and has the replicas delete its keys.
func (db *DB) Remove(ctx context.Context, id base.ShardID, index base.IndexID) error {
	_, err := db.runIndexOp(ctx, &shard.IndexOpRequest{Shard: id, Op: shard.Remove, Index: index})
	return err
}

func (db *DB) runIndexOp(ctx context.Context, req *shard.IndexOpRequest) (base.Timestamp, error) {
	reply, err := askForJob(ctx, db, req.Shard, shard.IndexOpMethod, req)
	if err != nil {
		return 0, err
	}
	if reply.Refused {
		return 0, ErrPinRefused
	}
	return reply.Highest, nil
}

// Status asks a shard's leader about the shard and the given indexes.
func (db *DB) Status(ctx context.Context, id base.ShardID, indexes ...base.IndexID) (*shard.Report, error) {
	return askForJob(ctx, db, id, shard.ReportMethod, &shard.ReportRequest{Shard: id, Indexes: indexes})
}

// Sample asks a shard's leader for random entries of an index.
func (db *DB) Sample(ctx context.Context, req *shard.SampleRequest) (*shard.Sample, error) {
	now, err := db.clock.Now()
	if err != nil {
		return nil, err
	}
	req.After = now.Latest
	return askForJob(ctx, db, req.Shard, shard.SampleMethod, req)
}

// Statuses is Status of every live shard. A shard that does not answer before ctx
// ends has a nil report.
func (db *DB) Statuses(ctx context.Context, indexes ...base.IndexID) []*shard.Report {
	_, reports := db.StatusesByShard(ctx, indexes...)
	return reports
}

// StatusesByShard is Statuses, and also says which shard each report is of.
func (db *DB) StatusesByShard(ctx context.Context, indexes ...base.IndexID) ([]base.ShardID, []*shard.Report) {
	return askLive(db, func(id base.ShardID) *shard.Report {
		report, _ := db.Status(ctx, id, indexes...)
		return report
	})
}

// Sizes returns the live shards and the bytes of each, or nothing if any does not answer before ctx ends.
func (db *DB) Sizes(ctx context.Context) (shards []base.ShardID, sizes []int64) {
	shards, reports := db.StatusesByShard(ctx, store.GateIndex) // any index, to get sizes
	for _, report := range reports {
		if report == nil {
			return nil, nil
		}
		sizes = append(sizes, int64(report.Bytes))
	}
	return shards, sizes
}

// Self returns the id of this node.
func (db *DB) Self() base.NodeID { return db.transport.Self() }
