package store

import (
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/base"
)

// renewalPeriod is how long a View keeps files that compactions have replaced.
const renewalPeriod = time.Second

// A View is a shard's keys as of one moment. Sending them as a Raft snapshot may take minutes.
//
// An iterator alone would keep every file of the store for that long, beside the files that
// replace them. A Pebble snapshot keeps only the keys that are overwritten. So a View has a Pebble
// snapshot, and renews its iterator now and then. But Replace removes keys even from a snapshot,
// so after a Replace in its shard a View keeps the iterator that it has.
type View struct {
	store    *Store
	shard    base.ShardID
	replaced uint64 // see replacements; from before the snapshot

	mu       sync.Mutex
	iter     *pebble.Iterator
	snapshot *pebble.Snapshot // nil once there will be no more renewals
	timer    *time.Timer
}

// replacements counts, for each shard, the beginnings and the ends of calls of
// Replace. Those go one at a time, so the count is odd during one.
type replacements struct {
	mu     sync.Mutex
	counts map[base.ShardID]uint64
}

func (r *replacements) note(span pebble.KeyRange) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts[base.ShardID(binary.BigEndian.Uint32(span.Start))]++
}

func (r *replacements) of(shard base.ShardID) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.counts[shard]
}

// ViewShard returns a View of the present, which the caller must close.
func (s *Store) ViewShard(shard base.ShardID) (_ *View, err error) {
	v := &View{store: s, shard: shard, replaced: s.replacements.of(shard)}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.snapshot, v.timer = s.NewSnapshot(), time.AfterFunc(renewalPeriod, v.tick)
	v.renew()
	if v.iter == nil {
		if v.iter, err = s.NewIter(v.bounds()); err != nil {
			return nil, err
		}
	}
	return v, nil
}

func (v *View) bounds() *pebble.IterOptions {
	lo, hi := ShardSpan(v.shard)
	return &pebble.IterOptions{LowerBound: lo, UpperBound: hi}
}

func (v *View) tick() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.snapshot != nil {
		v.renew()
		v.timer.Reset(renewalPeriod)
	}
}

// renew takes a new iterator, or else gives the snapshot up. It needs v.mu.
// Whoever used an iterator has seen its error already.
func (v *View) renew() {
	iter, err := v.snapshot.NewIter(v.bounds())
	if err == nil && v.replaced%2 == 0 && v.store.replacements.of(v.shard) == v.replaced {
		v.iter, iter = iter, v.iter
	} else {
		_ = v.snapshot.Close()
		v.snapshot = nil
	}
	if iter != nil {
		_ = iter.Close()
	}
}

// Use calls read with an iterator, which read must position and may not keep.
func (v *View) Use(read func(*pebble.Iterator) error) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	return read(v.iter)
}

// Close releases the View.
func (v *View) Close() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.timer.Stop()
	err := v.iter.Close()
	if v.snapshot != nil {
		err = errors.Join(err, v.snapshot.Close())
		v.snapshot = nil
	}
	return err
}
