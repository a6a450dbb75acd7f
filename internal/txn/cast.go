package txn

import (
	"context"
	"slices"

	"ledgerline/internal/fault"
	"ledgerline/internal/shard"
	"ledgerline/internal/store"
)

// Foreseen is the time of an entry that is only a forecast. See Txn.Intend.
const Foreseen = shard.Foreseen

// A forecast is the row that a transaction was told it would find on a shard.
type forecast struct {
	shard store.ShardID
	row   []byte
}

// Intend locks a row, if it exists, for a transaction that will do nothing but
// replace it as the program would, and change index entries to match.
//
// If many such wait, it may return a forecast instead, whose time is Foreseen. Nothing
// that follows from a forecast may be shown to a client unless Commit succeeds.
// If that is refused, the caller starts over with Lock.
func (t *Txn) Intend(ctx context.Context, key Key, program []byte) (Entry, error) {
	if err := t.beginLocking(); err != nil {
		return Entry{}, err
	}
	locked, err := t.lockOnShard(ctx, shard.LockRequest{Shard: key.Shard, Txn: t.id, Locks: []Lock{{Key: key, Existing: true}}, Program: program})
	if err != nil {
		return Entry{}, err
	}
	if locked[0].Time == Foreseen {
		t.forecast = &forecast{key.Shard, locked[0].Value}
	}
	return locked[0].Entry, t.db.reveal(ctx, locked[0].Changed)
}

// attemptCasting is attempt for writes that rest on a forecast. The row's shard is
// asked last, and only if all the others have prepared, so its vote is the outcome.
// The others' votes are counted from then on, and cannot be withdrawn.
func (db *DB) attemptCasting(ctx context.Context, requests []shard.PrepareRequest, f *forecast) *shard.VoteReply {
	fault.Reach("txn.before-prepare")
	i := slices.IndexFunc(requests, func(r shard.PrepareRequest) bool { return r.Shard == f.shard })
	last := shard.CastRequest{PrepareRequest: requests[i], Forecast: f.row}
	last.Participants, requests = nil, slices.Delete(requests, i, i+1)

	replies := db.gather(ctx, requests)
	var reply *shard.VoteReply
	switch others := tally(replies); others.Status {
	case shard.Committed:
		last.NotBefore = others.Time
		reply = db.cast(ctx, &last)
	case shard.Aborted:
		reply = cause(replies)
	default: // whatever the silent have done, the last vote will never be asked for
		reply = explained(&shard.VoteReply{Vote: shard.Vote{Status: shard.Aborted}})
	}
	fault.Reach("txn.after-prepare")
	if reply.Status != shard.Unknown && len(requests) > 0 {
		others := slices.DeleteFunc(slices.Clone(requests[0].Participants), func(id store.ShardID) bool { return id == f.shard })
		db.announce(others, shard.Outcome{ID: last.ID, Vote: reply.Vote})
	}
	if reply.Status == shard.Committed {
		countCommit(len(requests) + 1)
	}
	return reply
}

func (db *DB) cast(ctx context.Context, req *shard.CastRequest) *shard.VoteReply {
	fault.Reach("txn.between-prepares")
	reply, err := route(ctx, db, req.Shard, shard.CastMethod, req, manner{holding: true})
	if err == errLeaderless {
		return leaderless(req.Shard)
	}
	if reply = asVote(reply, err); reply.Status == shard.Unknown {
		return db.inquire(ctx, req.Shard, req.ID)
	}
	return reply
}
