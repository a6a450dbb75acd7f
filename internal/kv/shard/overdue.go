package shard

import (
	"context"
	"errors"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shard/rowcache"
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

// readPageAroundOverdue is readPage without the keys that overdue commits change. Their old versions could tear
// such a commit, but to leave them out is what SKIP LOCKED does. The row cache must not learn from such a page.
func (l *leader) readPageAroundOverdue(ctx context.Context, at base.Timestamp, scan *shardapi.Scan, answer *shardapi.Answer[shardapi.Page]) error {
	if err := l.markServed(ctx, at); err != nil {
		return err
	}
	spans := []shardapi.Span{scan.Span()}
	var skipped []prefixList
	var awaited []*intent
	for _, in := range l.blockers(at, spans) {
		if in.isOverdue() {
			skipped = append(skipped, in.changes)
		} else {
			awaited = append(awaited, in)
		}
	}
	if err := l.awaitEnds(ctx, awaited); err != nil {
		return err
	}
	l.countRead(scan.Index, at)
	begin := func(p *pageWriter) (bool, error) {
		p.skipped = skipped
		return p.takeHead(new(rowcache.Head))
	}
	return l.runUnlocking(func() error { return l.machine.scan(ctx, at, spans, scan, begin, answer) })
}

func (p *pageWriter) skips(key []byte) bool {
	span := shardapi.PrefixSpan(p.scan.Index, key)
	return slices.ContainsFunc(p.skipped, func(changes prefixList) bool { return changes.overlaps(span) })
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
