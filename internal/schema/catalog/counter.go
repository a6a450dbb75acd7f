package catalog

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/net/transport"
)

// A sequence's counter is a key in etcd, from which a node reserves a block of values at a time. With CACHE, a node
// hands out its own block. Otherwise one node's block serves all (counter_server.go).
//
// setval must also end the blocks that other nodes hold, and a node that is paused or cut off hears no
// message. So one transaction of etcd gives the counter a new epoch, and publishes a version of the catalog that
// counts one more setval. A node that comes to that version compares the epoch of each block before it
// uses the block again, and a node that does not come to it loses its schema lease. If no other node
// has ever reserved from the counter, it is set without a version. One still follows if the server has lent
// values to other nodes, since a statement there may have drawn them ahead (draw.go).

const (
	sequencePrefix = "sequences/"

	// A block doubles each time that one is used up within blockLifetime. So a
	// quiet table has small gaps, and a bulk load seldom calls etcd.
	minBlock      = 32
	maxBlock      = 1 << 16
	blockLifetime = time.Second
	// maxShare keeps a block to a fraction of the values that are left, so that no node takes them all.
	maxShare = 64
)

func (id SequenceID) key() string { return sequencePrefix + fmt.Sprint(id) }

// Forget returns the write that removes a dropped sequence's counter, and the name of its server.
func (id SequenceID) Forget() clientv3.Op {
	return clientv3.OpDelete(id.key(), clientv3.WithRange(id.serverKey()+"\x00"))
}

// A counter is the value of a sequence's key. Format version 2 stored instead how many values had been reserved.
type counter struct {
	Last   int64  // the last value that is reserved or, unless Called, the next
	Called bool   `json:",omitzero"`
	Epoch  uint64 `json:",omitzero"` // a random number, from the last setval
	Holder uint64 `json:",omitzero"` // the one process that has reserved values, or manyHolders
}

const manyHolders = 1

func decodeCounter(sequence *Sequence, kvs []*mvccpb.KeyValue) (c counter, revision int64, err error) {
	if len(kvs) == 0 {
		return counter{Last: sequence.first()}, 0, nil
	}
	count, err := strconv.ParseInt(string(kvs[0].Value), 10, 64)
	if err != nil {
		err = json.Unmarshal(kvs[0].Value, &c)
		return c, kvs[0].ModRevision, err
	}
	return counter{Last: sequence.Nth(max(count-1, 0)), Called: count > 0, Holder: manyHolders}, kvs[0].ModRevision, nil
}

// Sequences hands out values on one node.
type Sequences struct {
	etcd      clientv3.KV
	version   func() wire.Version
	transport *transport.Transport
	clock     *clock.Clock
	holder    uint64        // names this process in a counter
	setvals   atomic.Uint64 // the highest count that it has seen in a schema
	blocks    sync.Map      // SequenceID → *block
	lease     serverLease
}

type block struct {
	route route
	debt  debt

	turn       chan struct{} // a mutex for the rest, which a cancelled statement can stop waiting for
	next, left int64
	serial     uint64 // changes whenever those do
	size       int64
	reservedAt time.Time

	cycleRecords *rate.Limiter // see counter_position.go

	sequence *Sequence // the definition that it was reserved under
	epoch    uint64
	setvals  uint64 // how many there had been when the epoch was read

	assignment int64  // the revision that makes this node the server, or 0
	term       uint64 // of the node's lease, when that was last read
	lent       int64  // how many values it has given other nodes, besides the first of each call, until they repay them (loan.go)
}

// A grant is a run of values from a block.
type grant struct {
	First, Count int64
	Serial       uint64 // the block's, just afterwards; 0 if the grant did not end where the block now begins
}

// cut takes at most n values from the front of g.
func (g *grant) cut(n, increment int64) grant {
	front := grant{First: g.First, Count: min(n, g.Count)}
	g.First, g.Count = g.First+front.Count*increment, g.Count-front.Count
	if g.Count == 0 {
		front.Serial = g.Serial
	}
	return front
}

func (b *block) empty() { b.left, b.serial = 0, b.serial+1 }

// takeBack puts unused values back, unless the block has changed since it gave them.
func (b *block) takeBack(g grant) {
	if g.Serial == b.serial {
		b.next, b.left, b.serial = g.First, b.left+g.Count, b.serial+1
	}
}

// NewSequences returns a node's source of sequence values.
func NewSequences(plane *control.Plane, t *transport.Transport, c *clock.Clock) *Sequences {
	s := &Sequences{etcd: plane, version: plane.Version, transport: t, clock: c, holder: max(rand.Uint64(), manyHolders+1)}
	s.lease.etcd, s.lease.key = plane, leaseKey(t.Self())
	counterMethod.Handle(t, s.serve)
	return s
}

func (s *Sequences) blockOf(id SequenceID) *block {
	entry, ok := s.blocks.Load(id)
	if !ok {
		entry, _ = s.blocks.LoadOrStore(id, &block{turn: make(chan struct{}, 1), serial: rand.Uint64()>>1 + 1})
	}
	return entry.(*block)
}

// lock returns the node's block of a sequence. The caller must unlock it.
func (s *Sequences) lock(ctx context.Context, id SequenceID) (*block, error) {
	b := s.blockOf(id)
	select {
	case b.turn <- struct{}{}:
		return b, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (b *block) unlock() { <-b.turn }

func (s *Sequences) withBlock(ctx context.Context, id SequenceID, do func(*block) error) error {
	b, err := s.lock(ctx, id)
	if err != nil {
		return err
	}
	defer b.unlock()
	return do(b)
}

// Observe is given a statement's schema before that statement draws a value.
func (s *Sequences) Observe(schema *Schema) { s.observe(schema.setvals) }

func (s *Sequences) observe(setvals uint64) {
	for seen := s.setvals.Load(); seen < setvals && !s.setvals.CompareAndSwap(seen, setvals); {
		seen = s.setvals.Load()
	}
}

// Next is Draw from the node's own block, for values whose order does not matter. No node has returned
// the value before, unless the sequence has cycled or been set back.
func (s *Sequences) Next(ctx context.Context, sequence *Sequence) (int64, error) {
	b, err := s.lock(ctx, sequence.ID)
	if err != nil {
		return 0, err
	}
	defer b.unlock()
	values, err := s.take(ctx, sequence, b, 1)
	return values.First, err
}

// take returns at least one value, and at most want.
func (s *Sequences) take(ctx context.Context, sequence *Sequence, b *block, want int64) (_ grant, err error) {
	if b.left > 0 && (b.sequence != sequence || b.setvals != s.setvals.Load()) {
		err = s.revalidate(ctx, sequence, b)
	}
	if b.left == 0 && err == nil {
		err = s.refill(ctx, sequence, b, want)
	}
	if err != nil {
		return grant{}, err
	}
	g := grant{b.next, min(want, b.left), b.serial + 1}
	b.next, b.left, b.serial = b.next+g.Count*sequence.Increment, b.left-g.Count, g.Serial
	return g, nil
}

// revalidate empties a block if the sequence has been altered or set since it was reserved.
func (s *Sequences) revalidate(ctx context.Context, sequence *Sequence, b *block) error {
	if least, greatest := sequence.Limits(); sequence.Increment != b.sequence.Increment || sequence.Cache > 1 != (b.sequence.Cache > 1) ||
		min(b.next, b.last()) < least || max(b.next, b.last()) > greatest {
		b.empty()
	}
	if setvals := s.setvals.Load(); setvals != b.setvals && b.left > 0 {
		c, _, err := s.read(ctx, sequence)
		if err != nil {
			return err
		}
		if c.Epoch != b.epoch {
			b.empty()
		}
		b.setvals = setvals
	}
	b.sequence = sequence
	return nil
}

// last returns the last value of a block that is not empty.
func (b *block) last() int64 { return b.next + (b.left-1)*b.sequence.Increment }

// refill reserves a block. A reservation whose reply is lost leaves a gap, and nothing worse.
func (s *Sequences) refill(ctx context.Context, sequence *Sequence, b *block, wanted int64) error {
	setvals := s.setvals.Load()
	if time.Since(b.reservedAt) < blockLifetime {
		wanted = max(wanted, 2*b.size)
	}
	wanted = min(max(wanted, minBlock), maxBlock)
	var first, size int64
	c, err := s.update(ctx, sequence, b, sequence.Cycle && b.mayRecordCycle(), nil, func(c *counter) (err error) {
		first = c.Last
		if c.Called {
			first, err = sequence.after(c.Last)
		}
		size = int64(min(uint64(wanted), 1+sequence.room(first)/maxShare))
		c.Last, c.Called = first+(size-1)*sequence.Increment, true
		if cmp.Or(c.Holder, s.holder) == s.holder {
			c.Holder = s.holder
		} else {
			c.Holder = manyHolders
		}
		return err
	})
	if err == nil {
		b.next, b.left, b.size, b.reservedAt = first, size, size, time.Now()
		b.sequence, b.epoch, b.setvals = sequence, c.Epoch, setvals
	}
	return err
}

func (s *Sequences) read(ctx context.Context, sequence *Sequence) (c counter, revision int64, err error) {
	reply, err := s.etcd.Get(ctx, sequence.ID.key())
	if err != nil {
		return c, 0, err
	}
	return decodeCounter(sequence, reply.Kvs)
}

// update changes a counter atomically, and returns its new value. It may call change several times.
// If records is set, the same transaction stores the counter's former position, less what is left of the node's block.
func (s *Sequences) update(ctx context.Context, sequence *Sequence, b *block, records bool, fence control.Fence, change func(*counter) error) (c counter, err error) {
	var at base.Timestamp
	if records {
		if at, err = s.passedTime(ctx); err != nil {
			return c, err
		}
	}
	key := sequence.ID.key()
	c, revision, err := s.read(ctx, sequence)
	for err == nil {
		former := Former{At: at, Counter: &Position{sequence.ID, s.lastUsed(c, b), c.Called, revision}}
		if err := change(&c); err != nil {
			return c, err
		}
		value, _ := json.Marshal(c) // it has only plain fields
		writes := []clientv3.Op{clientv3.OpPut(key, string(value))}
		if records {
			writes = append(writes, putRecord(former.Key(), former))
		}
		var reply *clientv3.TxnResponse
		conditions := append(fence.Conditions(), unchanged(key, revision))
		reply, err = control.RetryIdempotent(s.etcd.Txn(ctx).If(conditions...).Then(writes...).Else(clientv3.OpGet(key)).Commit)
		if err != nil || reply.Succeeded {
			break
		}
		if err := fence.Check(ctx, s.etcd); err != nil {
			return c, err
		}
		c, revision, err = decodeCounter(sequence, reply.Responses[0].GetResponseRange().Kvs)
	}
	return c, err
}

// A Setval is a counter's new state, which must be published with a version because other nodes may hold blocks.
type Setval struct {
	Sequence SequenceID
	Last     int64
	Called   bool `json:",omitzero"`
}

var errOthersHold = errors.New("catalog: other nodes may hold blocks of the sequence")

// Set is setval. If several nodes may hold blocks it leaves the counter alone, and calls publish, which must have a version with
// Edit.Setval published and wait until every node has that. The counter is written only while the fence stands.
func (s *Sequences) Set(ctx context.Context, sequence *Sequence, value int64, called bool, fence control.Fence, publish func(Setval) error) (err error) {
	r := requestFor(setLast, sequence)
	r.Values.First, r.Called, r.Epoch = value, called, rand.Uint64()
	if s.version() >= wire.V8 {
		r.Fence = fence
	}
	fault.Reach("sequence.setting")
	reply, err := s.askHolder(ctx, sequence, r)
	if err == nil && !reply.OthersHold && reply.Values.Count > 0 {
		return publish(Setval{}) // the counter is set, so this only ends what statements have drawn ahead
	}
	if err != nil || !reply.OthersHold {
		return err
	}
	if err := publish(Setval{sequence.ID, value, called}); err != nil {
		return err
	}
	// The caller's statement keeps its older schema, and so would not check a block that was reserved meanwhile.
	_, err = s.askHolder(ctx, sequence, requestFor(dropBlock, sequence))
	return err
}

// askHolder puts a request to the node whose block this one draws from.
func (s *Sequences) askHolder(ctx context.Context, sequence *Sequence, r *counterRequest) (reply *counterReply, err error) {
	if sequence.ordered() {
		return s.ask(ctx, r)
	}
	err = s.withBlock(ctx, sequence.ID, func(b *block) error {
		reply, err = s.answer(ctx, r, b)
		return err
	})
	return reply, err
}

// answer carries out a request on the node's block.
func (s *Sequences) answer(ctx context.Context, r *counterRequest, b *block) (reply *counterReply, err error) {
	reply, sequence := new(counterReply), r.sequence()
	var c counter
	switch r.Op {
	case drawValues:
		reply.Values, err = s.take(ctx, sequence, b, r.Values.Count)
	case dropBlock:
		b.empty()
	case readLast:
		c, _, err = s.read(ctx, sequence)
		reply.Values.First, reply.Called = s.lastUsed(c, b), c.Called
	case releaseBlock:
		defer b.empty()
		c, err = s.update(ctx, sequence, b, false, nil, func(c *counter) error {
			c.Last = s.lastUsed(*c, b)
			return nil
		})
		reply.Values.First = c.Last
	case setLast:
		defer b.empty()
		reply.Values.Count = b.lent
		_, err = s.update(ctx, sequence, b, true, r.Fence, func(c *counter) error {
			switch {
			case c.Epoch == r.Epoch: // the write has been made, and only its reply was lost
			case cmp.Or(c.Holder, s.holder) != s.holder:
				return errOthersHold
			default:
				c.Last, c.Called, c.Epoch = r.Values.First, r.Called, r.Epoch
			}
			return nil
		})
		if err == errOthersHold {
			reply.OthersHold, err = true, nil
		}
	}
	return reply, err
}

// write returns the write that sets the counter.
func (v *Setval) write() clientv3.Op {
	value, _ := json.Marshal(counter{Last: v.Last, Called: v.Called, Epoch: rand.Uint64(), Holder: manyHolders}) // it has only plain fields
	return clientv3.OpPut(v.Sequence.key(), string(value))
}

// lastUsed returns a counter's last value, less what this node has reserved and not used, if that is at its end.
func (s *Sequences) lastUsed(c counter, b *block) int64 {
	if b.left > 0 && (c.Holder == s.holder || b.assignment != 0) && c.Epoch == b.epoch && c.Last == b.last() {
		return b.next - b.sequence.Increment
	}
	return c.Last
}

// Last returns a sequence's last_value and is_called. No value that has been handed out is beyond it.
func (s *Sequences) Last(ctx context.Context, sequence *Sequence) (value int64, called bool, err error) {
	reply, err := s.askHolder(ctx, sequence, requestFor(readLast, sequence))
	if err != nil {
		return 0, false, err
	}
	return reply.Values.First, reply.Called, nil
}

// Release gives back what it can of the block that this node draws from, and leaves the counter in a form that does not depend
// on the sequence's definition. It comes before a change of that.
func (s *Sequences) Release(ctx context.Context, sequence *Sequence) (last int64, err error) {
	if !sequence.ordered() { // it may lose its CACHE, and its last server must not go on with an old block
		if _, err := s.ask(ctx, requestFor(dropBlock, sequence)); err != nil {
			return 0, err
		}
	}
	reply, err := s.askHolder(ctx, sequence, requestFor(releaseBlock, sequence))
	if err != nil {
		return 0, err
	}
	return reply.Values.First, nil
}
