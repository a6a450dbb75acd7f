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

	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
)

// A sequence's counter is a key in etcd, from which each node reserves a block of values at a time.
//
// setval must also end the blocks that other nodes hold, and a node that is paused or cut off hears no
// message. So one transaction of etcd gives the counter a new epoch, and publishes a version of the catalog that
// counts one more setval. A node that comes to that version compares the epoch of each block before it
// uses the block again, and a node that does not come to it loses its schema lease. If no other node
// has ever reserved from the counter, no version is needed.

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

// Forget returns the write that removes a dropped sequence's counter.
func (id SequenceID) Forget() clientv3.Op { return clientv3.OpDelete(id.key()) }

// A counter is the value of a sequence's key. Until wire.V3 that is instead the number of values that have been reserved.
type counter struct {
	Last   int64  // the last value that is reserved or, unless Called, the next
	Called bool   `json:",omitzero"`
	Epoch  uint64 `json:",omitzero"` // a random number, from the last setval
	Holder uint64 `json:",omitzero"` // the one process that has reserved values, or manyHolders

	count     int64 // for version 2
	converted bool  // it is stored in this form, so some node has seen the cluster reach wire.V3
}

const manyHolders = 1

func decodeCounter(sequence *Sequence, kvs []*mvccpb.KeyValue) (c counter, revision int64, err error) {
	if len(kvs) == 0 {
		return counter{Last: sequence.first()}, 0, nil
	}
	count, err := strconv.ParseInt(string(kvs[0].Value), 10, 64)
	if err != nil {
		c.converted = true
		err = json.Unmarshal(kvs[0].Value, &c)
		return c, kvs[0].ModRevision, err
	}
	return counter{Last: sequence.Nth(max(count-1, 0)), Called: count > 0, Holder: manyHolders, count: count}, kvs[0].ModRevision, nil
}

// Sequences hands out values on one node.
type Sequences struct {
	etcd    clientv3.KV
	version func() wire.Version // of the cluster
	holder  uint64              // names this process in a counter
	setvals atomic.Uint64       // the highest count that it has seen in a schema
	blocks  sync.Map            // SequenceID → *block
}

type block struct {
	turn       chan struct{} // a mutex that a cancelled statement can stop waiting for
	next, left int64
	size       int64
	reservedAt time.Time

	sequence *Sequence // the definition that it was reserved under
	epoch    uint64
	setvals  uint64 // how many there had been when the epoch was read
}

// NewSequences returns a node's source of sequence values.
func NewSequences(plane *control.Plane) *Sequences {
	return &Sequences{etcd: plane, version: plane.Version, holder: max(rand.Uint64(), manyHolders+1)}
}

// lock returns the node's block of a sequence. The caller must unlock it.
func (s *Sequences) lock(ctx context.Context, id SequenceID) (*block, error) {
	entry, ok := s.blocks.Load(id)
	if !ok {
		entry, _ = s.blocks.LoadOrStore(id, &block{turn: make(chan struct{}, 1)})
	}
	b := entry.(*block)
	select {
	case b.turn <- struct{}{}:
		return b, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (b *block) unlock() { <-b.turn }

// Observe is given a statement's schema before that statement draws a value.
func (s *Sequences) Observe(schema *Schema) {
	for seen := s.setvals.Load(); seen < schema.setvals && !s.setvals.CompareAndSwap(seen, schema.setvals); {
		seen = s.setvals.Load()
	}
}

// Next returns a value that no node has returned before, unless the sequence has cycled or been set back.
func (s *Sequences) Next(ctx context.Context, sequence *Sequence) (int64, error) {
	b, err := s.lock(ctx, sequence.ID)
	if err != nil {
		return 0, err
	}
	defer b.unlock()
	if b.left > 0 && (b.sequence != sequence || b.setvals != s.setvals.Load()) {
		err = s.revalidate(ctx, sequence, b)
	}
	if b.left == 0 && err == nil {
		err = s.refill(ctx, sequence, b)
	}
	if err != nil {
		return 0, err
	}
	value := b.next
	b.next, b.left = b.next+sequence.Increment, b.left-1
	return value, nil
}

// revalidate empties a block if the sequence has been altered or set since it was reserved.
func (s *Sequences) revalidate(ctx context.Context, sequence *Sequence, b *block) error {
	if least, greatest := sequence.Limits(); sequence.Increment != b.sequence.Increment || min(b.next, b.last()) < least || max(b.next, b.last()) > greatest {
		b.left = 0
	}
	if setvals := s.setvals.Load(); setvals != b.setvals && b.left > 0 {
		c, _, err := s.read(ctx, sequence)
		if err != nil {
			return err
		}
		if c.Epoch != b.epoch {
			b.left = 0
		}
		b.setvals = setvals
	}
	b.sequence = sequence
	return nil
}

// last returns the last value of a block that is not empty.
func (b *block) last() int64 { return b.next + (b.left-1)*b.sequence.Increment }

// refill reserves a block. A reservation whose reply is lost leaves a gap, and nothing worse.
func (s *Sequences) refill(ctx context.Context, sequence *Sequence, b *block) error {
	wanted, setvals := int64(minBlock), s.setvals.Load()
	if time.Since(b.reservedAt) < blockLifetime {
		wanted = min(max(2*b.size, minBlock), maxBlock)
	}
	var first, size int64
	c, err := s.update(ctx, sequence, func(c *counter) (err error) {
		first = c.Last
		if c.Called {
			first, err = sequence.after(c.Last)
		}
		size = int64(min(uint64(wanted), 1+sequence.room(first)/maxShare))
		c.Last, c.Called, c.count = first+(size-1)*sequence.Increment, true, c.count+size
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
func (s *Sequences) update(ctx context.Context, sequence *Sequence, change func(*counter) error) (counter, error) {
	key := sequence.ID.key()
	c, revision, err := s.read(ctx, sequence)
	for err == nil {
		if err := change(&c); err != nil {
			return c, err
		}
		value, _ := json.Marshal(c) // it has only plain fields
		if !c.converted && s.version() < wire.V3 {
			value = strconv.AppendInt(nil, c.count, 10)
		}
		var reply *clientv3.TxnResponse
		reply, err = control.RetryIdempotent(s.etcd.Txn(ctx).
			If(clientv3.Compare(clientv3.ModRevision(key), "=", revision)).Then(clientv3.OpPut(key, string(value))).Else(clientv3.OpGet(key)).Commit)
		if err != nil || reply.Succeeded {
			break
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

// Set is setval. If other nodes may hold blocks it leaves the counter alone, and calls publish, which must have a version with
// Edit.Setval published and wait until every node has that. The cluster must have reached wire.V3.
func (s *Sequences) Set(ctx context.Context, sequence *Sequence, value int64, called bool, publish func(Setval) error) error {
	epoch := rand.Uint64()
	err := s.withoutBlock(ctx, sequence, func() error {
		_, err := s.update(ctx, sequence, func(c *counter) error {
			switch {
			case c.Epoch == epoch: // the write has been made, and only its reply was lost
			case cmp.Or(c.Holder, s.holder) != s.holder:
				return errOthersHold
			default:
				c.Last, c.Called, c.Epoch = value, called, epoch
			}
			return nil
		})
		return err
	})
	if err != errOthersHold {
		return err
	}
	if err := publish(Setval{sequence.ID, value, called}); err != nil {
		return err
	}
	// The caller's statement keeps its older schema, and so would not check a block that was reserved meanwhile.
	return s.withoutBlock(ctx, sequence, func() error { return nil })
}

// withoutBlock empties the node's block of a sequence, and keeps it empty during do.
func (s *Sequences) withoutBlock(ctx context.Context, sequence *Sequence, do func() error) error {
	b, err := s.lock(ctx, sequence.ID)
	if err != nil {
		return err
	}
	defer b.unlock()
	b.left = 0
	return do()
}

// write returns the write that sets the counter.
func (v *Setval) write() clientv3.Op {
	value, _ := json.Marshal(counter{Last: v.Last, Called: v.Called, Epoch: rand.Uint64(), Holder: manyHolders}) // it has only plain fields
	return clientv3.OpPut(v.Sequence.key(), string(value))
}

// lastUsed returns a counter's last value, less what this node has reserved and not used, if that is at its end.
func (s *Sequences) lastUsed(c counter, b *block) int64 {
	if b.left > 0 && c.Holder == s.holder && c.Epoch == b.epoch && c.Last == b.last() {
		return b.next - b.sequence.Increment
	}
	return c.Last
}

// Last returns a sequence's last_value and is_called. No value that has been handed out is beyond it.
func (s *Sequences) Last(ctx context.Context, sequence *Sequence) (value int64, called bool, err error) {
	b, err := s.lock(ctx, sequence.ID)
	if err != nil {
		return 0, false, err
	}
	defer b.unlock()
	c, _, err := s.read(ctx, sequence)
	return s.lastUsed(c, b), c.Called, err
}

// Release gives back what this node can of its block, and leaves the counter in a form that does not depend
// on the sequence's definition. It comes before a change of that. The cluster must have reached wire.V3.
func (s *Sequences) Release(ctx context.Context, sequence *Sequence) (last int64, err error) {
	b, err := s.lock(ctx, sequence.ID)
	if err != nil {
		return 0, err
	}
	defer b.unlock()
	held := *b
	b.left = 0
	c, err := s.update(ctx, sequence, func(c *counter) error {
		c.Last = s.lastUsed(*c, &held)
		return nil
	})
	return c.Last, err
}
