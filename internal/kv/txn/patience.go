package txn

import (
	"context"
	"errors"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/net/transport"
)

// A patience says how long a statement that locks rows waits for a commit whose outcome is overdue: see shard/overdue.go.
// The zero value never runs out.
type patience struct {
	wait    Wait
	timeout time.Duration
	began   time.Time
	skips   bool // see SkippingOverdue
}

// check fails if the wait has lasted long enough.
func (p patience) check() error {
	switch {
	case p.skips:
		return ErrOverdue
	case p.wait == NoWait:
		return errRowLocked()
	case p.timeout != 0 && time.Since(p.began) >= p.timeout:
		return errLockTimeout
	}
	return nil
}

func errRowLocked() error { return pgerr.New(pgerr.LockNotAvailable, "could not obtain lock on row") }

// Call is that of shardapi.LockMethod, but fails where the request is not to be repeated.
func (p patience) Call(ctx context.Context, t *transport.Transport, node base.NodeID, req *shardapi.LockRequest) (*shardapi.LockReply, error) {
	reply, err := shardapi.LockMethod.Call(ctx, t, node, req)
	if err == nil && reply.Redirected && reply.Holder != (shardapi.ID{}) {
		err = p.check()
	}
	return reply, err
}

// lockMethod returns the method by which to ask for locks.
func (p patience) lockMethod() method[shardapi.LockRequest, shardapi.LockReply] {
	if p.isEndless() {
		return shardapi.LockMethod
	}
	return p
}

func (p patience) isEndless() bool { return p.wait != NoWait && p.timeout == 0 }

type patienceKey struct{}

// BeforeLocking returns the context for reads of rows that the transaction will go on to lock. They give up as the lock would.
func (t *Txn) BeforeLocking(ctx context.Context, wait Wait) context.Context {
	p := patience{wait: wait, timeout: t.lockTimeout}
	if p.isEndless() {
		return ctx
	}
	p.began = time.Now()
	return context.WithValue(ctx, patienceKey{}, p)
}

func patienceOf(ctx context.Context) patience {
	p, _ := ctx.Value(patienceKey{}).(patience)
	return p
}

// ErrOverdue says that a read under SkippingOverdue has met a commit whose outcome is overdue.
var ErrOverdue = errors.New("txn: the outcome of a commit is overdue")

// SkippingOverdue returns the context for a read that is to fail with ErrOverdue, and not wait.
func SkippingOverdue(ctx context.Context) context.Context {
	return context.WithValue(ctx, patienceKey{}, patience{skips: true})
}

// GetAroundOverdue is Get for SKIP LOCKED: a key that an overdue commit changes is absent. It returns
// only the first entries if those have more than maxBytes. Only a scan can leave keys out, so each key gets one.
func (t *Txn) GetAroundOverdue(ctx context.Context, keys []Key, maxBytes int) (entries []Entry, _ error) {
	for chunk := range slices.Chunk(keys, maxScansPerCall) {
		var pages []Page
		err := t.db.followingSplits(chunk, func(keys []Key) (err error) {
			asked := make([]Scan, len(keys))
			for i, key := range keys {
				asked[i] = Scan{Shard: key.Shard, Index: key.Index, Start: key.Bytes, End: append(slices.Clip(key.Bytes), 0), SkipsOverdue: true}
			}
			pages, err = t.Scan(ctx, asked)
			return err
		})
		if err != nil {
			return nil, err
		}
		for i, page := range pages {
			entry := Entry{Key: chunk[i].Bytes}
			if len(page.Entries) > 0 {
				entry = page.Entries[0]
			}
			entries, maxBytes = append(entries, entry), maxBytes-page.Size()
		}
		if maxBytes < 0 {
			break
		}
	}
	return entries, nil
}
