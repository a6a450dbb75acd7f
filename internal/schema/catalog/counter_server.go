package catalog

import (
	"context"
	"encoding/json"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/net/transport"
)

// A sequence without CACHE gives its values in real-time order, because all come from the block of one
// node, its server. That is the first node to draw from it, until another finds it silent and deposes it.
//
// No value is given twice whoever serves, since each block is reserved in etcd. The order rests on a lease:
//
//   - A request has its caller's Latest, which a statement has confirmed. The server answers only if its lease ends after that.
//   - A successor answers only once the end of that lease has passed, and from a new block.
//   - A server uses a block only if it was still the server after it had reserved that, so its successor's is a later one.
//
// So a call that begins after the successor's first answer is refused by the old server, whatever that one's own clock says.

const (
	// serverTimeout is how long a call may take. It covers a new server's wait for the old one's lease.
	serverTimeout = 2 * servingLease
	// findTimeout bounds the search for a server, which may have to wait for etcd to elect a leader.
	findTimeout = 10 * time.Second
	// minTurn is how long a new server is left alone. Two nodes that cannot reach each other then take turns.
	minTurn   = servingLease / 2
	findPause = 50 * time.Millisecond
)

var counterMethod = transport.NewMethod[counterRequest, counterReply](110, "sequence.counter").FailFast()

type counterOp uint8

const (
	drawValues counterOp = iota + 1
	returnValues
	readLast
	setLast
	releaseBlock
	dropBlock
	repayValues
)

type counterRequest struct {
	Op      counterOp
	Time    base.Timestamp
	Setvals uint64 // the highest count that the caller has seen in a schema

	// The caller's definition of the sequence.
	ID                                SequenceID
	First, Increment, Min, Max, Cache int64
	Cycle                             bool

	Values grant // for drawValues and repayValues, only its Count; for returnValues, all of it; for setLast, its First
	Called bool  // for setLast
	Epoch  uint64
	Fence  control.Fence // for setLast; since wire.V8
}

func requestFor(op counterOp, s *Sequence) *counterRequest {
	least, greatest := s.Limits()
	return &counterRequest{Op: op, ID: s.ID, First: s.first(), Increment: s.Increment, Min: least, Max: greatest, Cache: s.Cache, Cycle: s.Cycle}
}

func (r *counterRequest) sequence() *Sequence {
	return &Sequence{ID: r.ID, Start: r.First, Increment: r.Increment, Min: &r.Min, Max: &r.Max, Cache: r.Cache, Cycle: r.Cycle}
}

// Wire implements wire.Message.
func (r *counterRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Op)
	r.Time.Wire(c)
	wire.Uint(c, &r.Setvals)
	wire.Uint(c, &r.ID)
	for _, n := range []*int64{&r.First, &r.Increment, &r.Min, &r.Max, &r.Cache} {
		wire.Int(c, n)
	}
	c.Flags(&r.Cycle, &r.Called)
	r.Values.visit(c)
	wire.Uint(c, &r.Epoch)
	if c.Since(wire.V8, len(r.Fence) > 0) {
		wire.Slice(c, (*[]string)(&r.Fence), (*wire.Codec).String)
	}
}

// Urgent implements transport.Urgent: the caller may hold locks.
func (*counterRequest) Urgent() bool { return true }

type counterReply struct {
	Server     base.NodeID // if it is set, nothing was done: ask that node
	Values     grant       // for readLast and releaseBlock, its First is the last value; for setLast, its Count is block.lent
	Called     bool
	OthersHold bool // setLast has done nothing: see errOthersHold
}

// Wire implements wire.Message.
func (r *counterReply) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Server)
	r.Values.visit(c)
	c.Flags(&r.Called, &r.OthersHold)
}

// Urgent implements transport.Urgent.
func (*counterReply) Urgent() bool { return true }

func (g *grant) visit(c *wire.Codec) {
	wire.Int(c, &g.First)
	wire.Int(c, &g.Count)
	wire.Uint(c, &g.Serial)
}

// An assignment names a sequence's server.
type assignment struct {
	Node  base.NodeID
	After base.Timestamp `json:",omitzero"` // the end of its predecessors' leases
}

func (id SequenceID) serverKey() string { return id.key() + "/server" }

// readRecord returns the revision of a key, which is 0 if there is none.
func readRecord(ctx context.Context, etcd clientv3.KV, key string, record any) (revision int64, err error) {
	reply, err := etcd.Get(ctx, key)
	if err != nil || len(reply.Kvs) == 0 {
		return 0, err
	}
	return reply.Kvs[0].ModRevision, json.Unmarshal(reply.Kvs[0].Value, record)
}

func putRecord(key string, record any) clientv3.Op {
	value, _ := json.Marshal(record) // it has only plain fields
	return clientv3.OpPut(key, string(value))
}

func unchanged(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", revision)
}

// ask has a sequence's server answer a request.
func (s *Sequences) ask(ctx context.Context, r *counterRequest) (*counterReply, error) {
	route := &s.blockOf(r.ID).route
	var failingSince time.Time
	for began := time.Now(); ; {
		server := route.get(s.transport.Self())
		reply, err := s.askNode(ctx, server, r)
		switch {
		case err == nil && reply.Server == 0:
			route.set(server)
			return reply, nil
		case err == nil:
			route.set(reply.Server)
			failingSince = time.Time{}
			continue
		case ctx.Err() != nil:
			return nil, context.Cause(ctx)
		case pgerr.Is(err, pgerr.SequenceLimitExceeded), pgerr.Is(err, control.ErrFenced.Code):
			return nil, err
		case time.Since(began) > findTimeout:
			return nil, pgerr.New(pgerr.CannotConnectNow, "no node can serve the sequence: %v", err)
		case failingSince.IsZero():
			failingSince = time.Now()
		}
		if server != s.transport.Self() && s.depose(ctx, r.ID, server, time.Since(failingSince) > servingLease) {
			route.set(s.transport.Self())
		} else if !async.Sleep(ctx, findPause) {
			return nil, context.Cause(ctx)
		}
	}
}

func (s *Sequences) askNode(ctx context.Context, node base.NodeID, r *counterRequest) (*counterReply, error) {
	now, err := s.clock.Now()
	if err != nil {
		return nil, err
	}
	r.Time, r.Setvals = now.Latest, s.setvals.Load()
	if node != s.transport.Self() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, serverTimeout)
		defer cancel()
	}
	return counterMethod.Call(ctx, s.transport, node, r)
}

// depose makes this node the server in place of another, and reports whether that one no longer is. Unless it is
// forced, it leaves a server alone whose lease still runs, since the others would have to wait for that to end.
func (s *Sequences) depose(ctx context.Context, id SequenceID, server base.NodeID, force bool) bool {
	ctx, cancel := context.WithTimeout(ctx, serverTimeout)
	defer cancel()
	var assigned assignment
	revision, err := readRecord(ctx, s.etcd, id.serverKey(), &assigned)
	if err != nil || assigned.Node != server {
		return err == nil
	}
	var until base.Timestamp
	leaseRevision, err := readRecord(ctx, s.etcd, leaseKey(server), &until)
	now, noTime := s.clock.Now()
	if err != nil || noTime != nil || !force && now.Latest < until || now.Latest < assigned.After.Add(minTurn) {
		return false
	}
	// The write to its lease fails the server's next renewal, after which it reads its assignments again.
	reply, err := s.etcd.Txn(ctx).If(unchanged(id.serverKey(), revision), unchanged(leaseKey(server), leaseRevision)).
		Then(putRecord(id.serverKey(), assignment{s.transport.Self(), max(until, now.Latest)}), putRecord(leaseKey(server), until)).Commit()
	return err == nil && reply.Succeeded
}

func (s *Sequences) serve(ctx context.Context, from base.NodeID, r *counterRequest) (*counterReply, error) {
	b, err := s.lock(ctx, r.ID)
	if err != nil {
		return nil, err
	}
	defer b.unlock()
	if r.Op == returnValues {
		b.takeBack(r.Values)
		return new(counterReply), nil
	}
	if r.Op == repayValues {
		b.lent -= r.Values.Count
		if b.lent == 0 {
			fault.Reach("sequence.repaid")
		}
		return new(counterReply), nil
	}
	s.observe(r.Setvals)
	if r.Op == drawValues && from == s.transport.Self() { // its own statements hold none ahead
		r.Values.Count = 1
	}
	for {
		if server, err := s.checkServer(ctx, r, b); err != nil || server != 0 {
			return &counterReply{Server: server}, err
		}
		reservedAt := b.reservedAt
		reply, err := s.answer(ctx, r, b)
		if err == nil && r.Op == drawValues {
			b.lent += reply.Values.Count - 1
		}
		if err != nil || b.reservedAt == reservedAt {
			return reply, err
		}
		revision, err := readRecord(ctx, s.etcd, r.ID.serverKey(), new(assignment))
		if err == nil && revision == b.assignment {
			return reply, nil
		}
		b.empty() // it may be above a successor's
		b.term = 0
		if err != nil {
			return nil, err
		}
	}
}

// checkServer returns the sequence's server, or 0 if this node may answer the request. A sequence gets
// a server only when it is drawn from. Until then no node has a block that another needs to know of.
func (s *Sequences) checkServer(ctx context.Context, r *counterRequest, b *block) (base.NodeID, error) {
	key, self := r.ID.serverKey(), s.transport.Self()
	for {
		var term uint64
		var err error
		if b.assignment != 0 {
			term, err = s.lease.cover(ctx, r.Time)
			if err != nil || term == b.term {
				return 0, err
			}
		}
		var assigned assignment
		revision, err := readRecord(ctx, s.etcd, key, &assigned)
		switch {
		case err != nil:
			return 0, err
		case revision == 0 && r.Op == drawValues:
			_, err = s.etcd.Txn(ctx).If(unchanged(key, 0)).Then(putRecord(key, assignment{Node: self})).Commit()
		case assigned.Node != self:
			if b.assignment != 0 {
				b.empty()
			}
			b.assignment = 0
			return assigned.Node, nil
		case revision != b.assignment:
			b.empty()
			if err = s.clock.WaitPast(ctx, assigned.After); err == nil {
				b.assignment, b.term = revision, 0
			}
		default:
			b.term = term
			return 0, nil
		}
		if err != nil {
			return 0, err
		}
	}
}
