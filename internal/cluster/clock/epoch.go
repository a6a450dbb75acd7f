package clock

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/net/transport"
)

const epochKey = "clock/epoch"

// An epoch is a period in which the quorum has one set of members. etcd holds the newest.
type epoch struct {
	number  uint64
	members []member
	// start is at or above every time that passed in an earlier epoch. A round raises the registers at least to it.
	start base.Timestamp
}

// A member is a process, so a node that restarts is a member no more. Process 0 stands for a node
// that was silent when the epoch began.
type member struct {
	node    base.NodeID
	process uint64
}

func (e *epoch) Wire(c *wire.Codec) {
	wire.Uint(c, &e.number)
	wire.Slice(c, &e.members, func(c *wire.Codec, m *member) {
		wire.Uint(c, &m.node)
		wire.Uint(c, &m.process)
	})
	e.start.Wire(c)
}

// find returns the member on a node.
func (e *epoch) find(node base.NodeID) (_ member, found bool) {
	for _, m := range e.members {
		if m.node == node {
			return m, true
		}
	}
	return member{}, false
}

func (e *epoch) nodes() (nodes []base.NodeID) {
	for _, m := range e.members {
		nodes = append(nodes, m.node)
	}
	return nodes
}

// A view is the newest epoch that a node has heard of.
type view struct {
	epoch
	replaced chan struct{}
	// quickest is the majority that answered first when all were last asked. It may be nil.
	quickest atomic.Pointer[[]member]
}

func newView(e epoch) *view { return &view{epoch: e, replaced: make(chan struct{})} }

// learn moves the node to a later epoch, or to other members of the first.
func (c *Clock) learn(e epoch) {
	c.registerMu.Lock()
	defer c.registerMu.Unlock()
	old := c.view.Load()
	if e.number < old.number || e.number == old.number && slices.Equal(e.members, old.members) {
		return
	}
	c.register.open = max(c.register.open, e.number)
	c.want(e.start)
	c.view.Store(newView(e))
	close(old.replaced)
	epochNumber.Set(float64(e.number))
	_, listed := e.find(c.transport.Self())
	isMember.Set(float64(oneIf(listed)))
	signal(c.tendNow)
}

// loadEpoch learns the current epoch, and returns the revision of its key, or 0 if there is none.
func (c *Clock) loadEpoch(ctx context.Context) (_ epoch, revision int64, err error) {
	reply, err := c.plane.Get(ctx, epochKey)
	if err != nil {
		return epoch{}, 0, err
	}
	var e epoch
	if len(reply.Kvs) == 0 {
		e, err = c.presumeFirstEpoch(ctx)
	} else {
		revision, err = reply.Kvs[0].ModRevision, wire.Unmarshal(reply.Kvs[0].Value, &e)
	}
	if err != nil {
		return epoch{}, 0, fmt.Errorf("%s: %w", epochKey, err)
	}
	c.learn(e)
	return e, revision, nil
}

func (c *Clock) watchEpochs(ctx context.Context) {
	c.plane.Watch(ctx, epochKey, func(update control.Update) {
		for _, change := range update.Changes {
			if e := (epoch{}); wire.Unmarshal(change.Value, &e) == nil {
				c.learn(e)
			}
		}
	})
}

var (
	raiseMethod    = transport.NewMethod[raiseRequest, raiseReply](4, "clock.raise").FailFast()
	sealMethod     = transport.NewMethod[sealRequest, bound](5, "clock.seal").FailFast()
	identifyMethod = transport.NewMethod[wire.Empty, identity](6, "clock.identify").FailFast()
)

type raiseRequest struct {
	epoch, process uint64
	to             base.Timestamp
}

func (r *raiseRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.epoch)
	wire.Uint(c, &r.process)
	r.to.Wire(c)
}

type raiseReply struct {
	value base.Timestamp
	// refusal is set, to the newest epoch that the node knows of, if it gives no value.
	refusal *epoch
}

func (r *raiseReply) Wire(c *wire.Codec) {
	r.value.Wire(c)
	wire.Optional(c, &r.refusal)
}

// Urgent implements transport.Urgent: the statement that waits may be a lock holder's.
func (*raiseRequest) Urgent() bool { return true }

// Urgent implements transport.Urgent.
func (*raiseReply) Urgent() bool { return true }

func (c *Clock) answerRaise(_ context.Context, _ base.NodeID, req *raiseRequest) (*raiseReply, error) {
	if value, ok := c.raiseRegister(*req); ok {
		return &raiseReply{value: value}, nil
	}
	return &raiseReply{refusal: &c.view.Load().epoch}, nil
}

func (c *Clock) raiseRegister(req raiseRequest) (value base.Timestamp, ok bool) {
	c.registerMu.Lock()
	defer c.registerMu.Unlock()
	return c.register.raise(req.epoch, req.process, req.to)
}

// raiseOwn is the answer of this node's register in an epoch, if it is a member.
func (c *Clock) raiseOwn(v *view, to base.Timestamp) (value base.Timestamp, ok bool) {
	m, listed := v.find(c.transport.Self())
	if !listed {
		return 0, false
	}
	return c.raiseRegister(raiseRequest{v.number, m.process, max(to, v.start)})
}

type sealRequest struct{ epoch, process uint64 }

func (r *sealRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.epoch)
	wire.Uint(c, &r.process)
}

// A bound is what register.seal returns.
type bound struct{ at base.Timestamp }

func (b *bound) Wire(c *wire.Codec) { b.at.Wire(c) }

func (c *Clock) answerSeal(_ context.Context, _ base.NodeID, req *sealRequest) (*bound, error) {
	c.registerMu.Lock()
	defer c.registerMu.Unlock()
	if req.epoch == firstEpoch {
		c.register.value = max(c.register.value, base.Timestamp(c.SenderTimestamp()))
	}
	return &bound{c.register.seal(req.epoch, req.process)}, nil
}

type identity struct{ process uint64 }

func (i *identity) Wire(c *wire.Codec) { wire.Uint(c, &i.process) }

func (c *Clock) answerIdentify(context.Context, base.NodeID, *wire.Empty) (*identity, error) {
	return &identity{c.register.process}, nil
}

// isSealed reports whether this node answers no more in an epoch.
func (c *Clock) isSealed(epoch uint64) bool {
	c.registerMu.Lock()
	defer c.registerMu.Unlock()
	return epoch < c.register.open
}
