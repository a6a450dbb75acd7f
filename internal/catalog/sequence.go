package catalog

import (
	"context"
	"fmt"
	"math/big"
	"strconv"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/control"
	"ledgerline/internal/pgerr"
)

const (
	sequencePrefix = "sequences/"

	// A block doubles each time that one is used up within blockLifetime. So a
	// quiet table has small gaps, and a bulk load seldom calls etcd.
	minBlock      = 32
	maxBlock      = 1 << 16
	blockLifetime = time.Second
)

// A SequenceID names a sequence.
type SequenceID uint32

// A Sequence gives the values Start, Start+Increment, and so on, each at most
// once. As with CACHE in PostgreSQL, they rise on each node but not across nodes.
type Sequence struct {
	ID               SequenceID
	Start, Increment int64
}

func (id SequenceID) key() string { return sequencePrefix + fmt.Sprint(id) }

// Forget returns the write that removes a dropped sequence's counter.
func (id SequenceID) Forget() clientv3.Op { return clientv3.OpDelete(id.key()) }

// Sequences hands out values on one node. etcd counts how many of a sequence's
// values have been reserved, and a node reserves them a block at a time.
type Sequences struct {
	etcd   clientv3.KV
	blocks sync.Map // SequenceID → *block
}

type block struct {
	turn       chan struct{} // a mutex that a cancelled statement can stop waiting for
	next, left int64
	size       int64
	reservedAt time.Time
}

// NewSequences returns a node's source of sequence values.
func NewSequences(etcd clientv3.KV) *Sequences { return &Sequences{etcd: etcd} }

// Next returns a value that no node has returned before.
func (s *Sequences) Next(ctx context.Context, sequence *Sequence) (int64, error) {
	entry, ok := s.blocks.Load(sequence.ID)
	if !ok {
		entry, _ = s.blocks.LoadOrStore(sequence.ID, &block{turn: make(chan struct{}, 1)})
	}
	b := entry.(*block)
	select {
	case b.turn <- struct{}{}:
		defer func() { <-b.turn }()
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
	if b.left == 0 {
		if err := s.refill(ctx, sequence, b); err != nil {
			return 0, err
		}
	}
	value := b.next
	b.next, b.left = b.next+sequence.Increment, b.left-1
	return value, nil
}

func (s *Sequences) refill(ctx context.Context, sequence *Sequence, b *block) error {
	size := int64(minBlock)
	if time.Since(b.reservedAt) < blockLifetime {
		size = min(2*b.size, maxBlock)
	}
	first, err := s.reserve(ctx, sequence.ID, size)
	if err != nil {
		return err
	}
	for size > 0 && !sequence.nth(first+size-1).IsInt64() {
		size--
	}
	if size == 0 {
		return pgerr.New(pgerr.SequenceLimitExceeded, "nextval: reached the limit of the sequence")
	}
	b.next, b.left, b.size, b.reservedAt = sequence.nth(first).Int64(), size, size, time.Now()
	return nil
}

func (s *Sequence) nth(n int64) *big.Int {
	value := big.NewInt(n)
	return value.Mul(value, big.NewInt(s.Increment)).Add(value, big.NewInt(s.Start))
}

// reserve adds size to the counter and returns what it was. A reservation whose
// reply is lost leaves a gap, and nothing worse.
func (s *Sequences) reserve(ctx context.Context, id SequenceID, size int64) (int64, error) {
	var count, revision int64
	for {
		reply, err := control.Insist(s.etcd.Txn(ctx).
			If(clientv3.Compare(clientv3.ModRevision(id.key()), "=", revision)).
			Then(clientv3.OpPut(id.key(), fmt.Sprint(count+size))).
			Else(clientv3.OpGet(id.key())).Commit)
		if err != nil || reply.Succeeded {
			return count, err
		}
		count, revision = 0, 0
		for _, kv := range reply.Responses[0].GetResponseRange().Kvs {
			if count, err = strconv.ParseInt(string(kv.Value), 10, 64); err != nil {
				return 0, err
			}
			revision = kv.ModRevision
		}
	}
}
