package txn

import (
	"context"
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
}

// check fails if the wait has lasted long enough.
func (p patience) check() error {
	switch {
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
