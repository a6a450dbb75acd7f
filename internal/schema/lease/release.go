package lease

import (
	"context"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/net/relay"
)

// A node releases a lease as soon as the rule allows (Releasable). Whoever waits for that can learn of it in two ways:
//
//   - The node erases the lease's record.
//   - Asked, the node says that it has released all its leases below a version. That stays true, because a
//     process never goes back to an earlier version. The answer names the process, so it says nothing of a
//     predecessor's leases, nor of a commit's own.
//
// An answer takes one round trip. An erasure is a write to etcd by every node, and then a read. So a node leaves its
// record for its next grant to erase, and makes a write of its own only if none comes within eraseDelay.
const (
	eraseDelay = 100 * time.Millisecond
	// askTimeout is short, since the erasures soon tell the same.
	askTimeout = 2 * eraseDelay
	// maxErasures bounds those that one grant carries.
	maxErasures = 16
)

// releasedMethod is called only since wire.V7.
var releasedMethod = relay.NewMethod[releasedRequest, releasedReply](124, "lease.released")

// A releasedRequest is answered once the node has no lease below Version.
type releasedRequest struct{ Version uint64 }

func (r *releasedRequest) Wire(c *wire.Codec) { wire.Uint(c, &r.Version) }

type releasedReply struct{ Process uint64 }

func (r *releasedReply) Wire(c *wire.Codec) { wire.Uint(c, &r.Process) }

// A ledger lists the node's own grants, from before it asks etcd for each until the record is erased.
type ledger struct {
	mu       sync.Mutex
	open     []*grant // the node may use them
	released []*grant
	changed  broadcast
}

func (l *ledger) add(g *grant) *grant {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open = append(l.open, g)
	return g
}

// release reports whether the ledger has the grant. It has neither a commit's own nor a placeholder.
func (l *ledger) release(g *grant) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.Index(l.open, g); i >= 0 {
		l.open, l.released = slices.Delete(l.open, i, i+1), append(l.released, g)
		l.changed.Notify()
	}
	return slices.Contains(l.released, g)
}

// unerased returns some of the released grants below a version.
func (l *ledger) unerased(version uint64) []*grant {
	l.mu.Lock()
	defer l.mu.Unlock()
	some := slices.Clone(l.released[:min(len(l.released), maxErasures)])
	return slices.DeleteFunc(some, func(g *grant) bool { return g.schema.Version >= version })
}

func (l *ledger) noteErased(grants ...*grant) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, g := range grants {
		signal(g.erased)
	}
	l.released = slices.DeleteFunc(l.released, func(g *grant) bool { return slices.Contains(grants, g) })
}

func (l *ledger) isOpenBelow(version uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.open, func(g *grant) bool { return g.schema.Version < version })
}

// giveBack ends a grant that is Releasable.
func (h *Holder) giveBack(ctx context.Context, g *grant) error {
	if h.ledger.release(g) && h.canAsk() {
		select {
		case <-g.erased:
			return nil
		case <-time.After(eraseDelay):
		case <-h.stopped:
		}
	}
	err := h.erase(ctx, g)
	if err == nil {
		h.ledger.noteErased(g)
	}
	return err
}

func (h *Holder) canAsk() bool { return h.transport != nil && h.plane.Version() >= wire.V7 }

func (h *Holder) handleReleased(ctx context.Context, request *releasedRequest) (*releasedReply, error) {
	for {
		changed := h.ledger.changed.Next()
		if !h.ledger.isOpenBelow(request.Version) {
			return &releasedReply{h.process}, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// releases has, for some nodes, the process that has released all its leases below one version.
type releases map[base.NodeID]uint64

// cover reports whether a record below that version stands for a released lease. A placeholder is no lease.
func (done releases) cover(r Record) bool {
	process, answered := done[r.Node]
	return answered && process == r.process && r.Version != PlaceholderVersion
}

// askReleased waits briefly for the nodes of some records to release their leases below a version.
func (h *Holder) askReleased(ctx context.Context, version uint64, records []Record) releases {
	if !h.canAsk() {
		return nil
	}
	var nodes []base.NodeID
	for _, r := range records {
		nodes = append(nodes, r.Node)
	}
	slices.Sort(nodes)
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	done := releases{}
	for _, answer := range releasedMethod.CallAll(ctx, h.transport, slices.Compact(nodes), &releasedRequest{version}) {
		if answer.Err == nil {
			done[answer.Node] = answer.Reply.Process
		}
	}
	return done
}
