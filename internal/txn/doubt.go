package txn

import (
	"context"
	"slices"

	"ledgerline/internal/shard"
	"ledgerline/internal/store"
)

// settle fills in the votes that an attempt's outcome still depends on.
//
// A shard that has lost its majority may not answer for hours, and meanwhile
// the attempt blocks its keys on every other shard. So the gateway soon asks one
// of those to take its vote back, which aborts the attempt whatever the silent
// shard has done. Only if none can does it wait.
func (db *DB) settle(ctx context.Context, requests []shard.PrepareRequest, replies []*shard.VoteReply) {
	id := requests[0].ID
	inDoubt := func() bool { return tally(replies).Status == shard.Unknown }
	askMissing := func(ask func(context.Context, store.ShardID, shard.ID) *shard.VoteReply) {
		inParallel(len(replies), func(i int) {
			if replies[i].Status == shard.Unknown {
				replies[i] = ask(ctx, requests[i].Shard, id)
			}
		})
	}
	if len(requests) > 1 {
		askMissing(db.inquireBriefly)
	}
	silent := slices.IndexFunc(replies, func(r *shard.VoteReply) bool { return r.Status == shard.Unknown })
	for i, reply := range replies {
		if reply.Status != shard.Prepared || !inDoubt() {
			continue
		}
		// From here on the first answer counts for nothing, even if no second comes.
		if replies[i] = db.askBriefly(ctx, shard.WithdrawMethod, requests[i].Shard, id); replies[i].Status == shard.Aborted {
			replies[i] = leaderless(requests[silent].Shard)
		}
	}
	if inDoubt() {
		askMissing(db.inquire)
	}
}

// inquireBriefly is inquire for a gateway whose attempt holds keys elsewhere.
func (db *DB) inquireBriefly(ctx context.Context, id store.ShardID, attempt shard.ID) *shard.VoteReply {
	return db.askBriefly(ctx, shard.InquireMethod, id, attempt)
}

// askBriefly returns a shard's vote, or Unknown if it does not soon have a leader.
func (db *DB) askBriefly(ctx context.Context, m method[shard.Reference, shard.VoteReply], id store.ShardID, attempt shard.ID) *shard.VoteReply {
	reply, err := route(ctx, db, id, m, &shard.Reference{Shard: id, ID: attempt}, manner{repeatable: true, holding: true})
	if err != nil {
		return &shard.VoteReply{}
	}
	return explained(reply)
}

// explained gives a reason to a refusal that was learned by asking. The true one
// is lost, and another try will tell.
func explained(reply *shard.VoteReply) *shard.VoteReply {
	if reply.Status == shard.Aborted {
		reply.Refusal = &Refusal{Reason: shard.Busy}
	}
	return reply
}

// leaderless is the vote of an attempt that was given up for want of a shard's leader.
func leaderless(id store.ShardID) *shard.VoteReply {
	return &shard.VoteReply{Vote: shard.Vote{Status: shard.Aborted}, Refusal: &Refusal{Reason: shard.Leaderless, Key: Key{Shard: id}}}
}
