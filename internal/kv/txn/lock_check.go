package txn

import (
	"context"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/kv/shardapi"
)

// A write may ask for its first lock before the node's time is confirmed, as a query may make its first read (check.go).
// The round then runs beside that call, and usually ends while the request is still in the lock's queue.
//
// What a round before the call gives is a request whose time, At, is above every acknowledged commit. A leader answers
// only within its read lease, and its successor commits only above that. So no commit of a successor can be missing from
// the answer. The same follows afterwards, if the lease's end proves to be at or above the round's floor. A leader that
// was frozen along with the gateway has an older lease, and is asked again at the confirmed time.
//
// The snapshot advances to the floor, which may be above At. The shard has promised nothing between the two, so the
// answer stands only for keys that the transaction now keeps others from changing. If it leaves one unchanged, another may
// yet commit it below the floor. So the statement must not show its snapshot.

// askBesideCheck makes a call for locks. It reports false if the reply must not be used, though its locks may have been granted.
func (t *Txn) askBesideCheck(ctx context.Context, m method[shardapi.LockRequest, shardapi.LockReply], req *shardapi.LockRequest) (_ *shardapi.LockReply, holds bool, _ error) {
	check := &t.check
	if !check.isPending() {
		reply, err := askForTxn(ctx, t.db, req.Shard, m, req)
		return reply, true, err
	}
	req.Unconfirmed = true
	if !check.TakesVoteOf(t.db.leaderOf(req.Shard)) {
		check.AskRaising(t.contended)
	}
	reply, err := askForTxn(ctx, t.db, req.Shard, m, req)
	if err != nil {
		return nil, false, err
	}
	fault.Reach("txn.locked-unconfirmed")
	check.TakeVote(reply.Vote)
	if err := t.SettleSnapshot(ctx); err != nil {
		return nil, false, err
	}
	return reply, holdsAt(check.Floor(), req, reply), nil
}

// holdsAt reports whether a reply is as good as one to a request that was made at a floor.
func holdsAt(floor base.Timestamp, req *shardapi.LockRequest, reply *shardapi.LockReply) bool {
	if floor <= req.At {
		return true
	}
	for i := range reply.Locked {
		lock, entry := &req.Locks[i], &reply.Locked[i]
		if lock.Mode == ForKeyShare || !lock.NeedsConfirming(entry) && !lock.TookFreeKey(entry) {
			return false
		}
	}
	return floor <= reply.LeaseEnd || fault.On("txn.trust-early-lock")
}
