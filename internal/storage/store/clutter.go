package store

import (
	"bytes"
	"math"
	"sync"

	"ledgerline/internal/base"
)

const (
	// A scan has met clutter if it has passed minClutter of Pebble's entries, beyond clutterPerKey for each live key.
	minClutter, clutterPerKey = 256, 4
	// maxCluttered bounds the spans of one shard. Others are noted once those have been swept.
	maxCluttered = 16
)

// clutter remembers the spans in which scans have found little but deleted keys, as at the front of a queue.
// Those may be too small a part of their index to be swept soon.
type clutter struct {
	mu     sync.Mutex
	sweeps map[base.ShardID][]Sweep
}

// endScan notes the clutter that the Reader's last Cursor has met.
func (r *Reader) endScan() {
	c := &r.cursor
	if !c.started {
		return
	}
	c.started = false
	if r.iter.Stats().InternalStats.PointCount < minClutter+clutterPerKey*c.live {
		return
	}
	lo, hi := r.lo, r.hi
	if r.iter.Valid() && c.reverse {
		lo = bareOf(r.iter.Key())
	} else if r.iter.Valid() {
		hi = bareOf(r.iter.Key())
	}
	sweep := Sweep{Index: c.index, From: bytes.Clone(keyOfBare(lo)), Credit: math.MaxInt, Scans: 1}
	if bytes.Equal(lo[:versionHeaderLen], hi[:versionHeaderLen]) {
		sweep.To = bytes.Clone(keyOfBare(hi))
	}
	r.store.clutter.note(r.shard, sweep)
}

func (c *clutter) note(shard base.ShardID, s Sweep) {
	c.mu.Lock()
	defer c.mu.Unlock()
	reaches := func(s *Sweep, key []byte) bool { return s.To == nil || bytes.Compare(key, s.To) <= 0 }
	sweeps := c.sweeps[shard]
	for i := range sweeps {
		if other := &sweeps[i]; other.Index == s.Index && reaches(other, s.From) && reaches(&s, other.From) {
			if other.To != nil && reaches(&s, other.To) {
				other.To = s.To
			}
			other.From = minKey(other.From, s.From)
			other.Scans++
			return
		}
	}
	if c.sweeps == nil {
		c.sweeps = map[base.ShardID][]Sweep{}
	}
	if len(sweeps) < maxCluttered {
		c.sweeps[shard] = append(sweeps, s)
	}
}

// TakeCluttered returns a Sweep for each span where garbage has slowed scans since the last call.
func (w *Sweeper) TakeCluttered() []Sweep {
	c := &w.store.clutter
	c.mu.Lock()
	defer c.mu.Unlock()
	sweeps := c.sweeps[w.shard]
	delete(c.sweeps, w.shard)
	return sweeps
}
