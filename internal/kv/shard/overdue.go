package shard

import (
	"errors"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
)

// A prepared commit has its rows locked until its outcome is known. Yet even NOWAIT waits for that, since the commit may have been
// acknowledged, to the very client that now asks. If a request has waited for maxWait in vain, the outcome is overdue, as when
// another of the commit's shards is down. The leader then says so with its redirects, and the gateway may give up.

var errOverdue = errors.New("the outcome of a commit is overdue")

func (in *intent) isOverdue() bool {
	return in.outwaited && in.prepare != nil && in.committed == 0 && !in.IsSingleShard() && !in.ended
}

// overdueHolder returns the transaction whose overdue commit is in the way of a row's lock or a unique value's.
// It returns the zero ID to a request that would wait anyway.
func (l *leader) overdueHolder(req *shardapi.LockRequest, target shardapi.Lock) shardapi.ID {
	if req.Wait == shardapi.Block && req.Timeout == 0 || target.Unread || !target.Mode.IsOfRows() && target.Mode != shardapi.IfFree {
		return shardapi.ID{}
	}
	for _, in := range l.intentsUnder(target) {
		if in.isOverdue() && in.Txn != req.Txn {
			return in.Txn
		}
	}
	return shardapi.ID{}
}

// serveRead is serveAsLeader for a read. It also returns the Answer.Seen that goes with a redirect.
func (h *Host) serveRead(shard base.ShardID, read func(*leader) error) (redirect shardapi.Redirect, seen base.Timestamp, err error) {
	redirect, err = h.serveAsLeader(shard, func(l *leader) error {
		err := read(l)
		if err == errOverdue {
			seen = 1 // which has long passed, so that it does not count in a vote
		}
		return err
	})
	return redirect, seen, err
}
