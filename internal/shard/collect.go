package shard

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"log/slog"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/clock"
	"ledgerline/internal/fault"
	"ledgerline/internal/store"
	"ledgerline/internal/wire"
)

const (
	// maxKeysPerCollection bounds one batch of the collector to about half a millisecond.
	maxKeysPerCollection = 32
	// keysSortedAtOnce is enough for most batches to stay within one index, so
	// that their searches share the files that they open.
	keysSortedAtOnce = 1 << 10
	// The horizon moves in steps of seconds. Collected at once, the garbage of
	// a step would take every core for a moment. So the collector follows its
	// queue at twice the speed at which that was filled, skipping long lulls.
	collectionSpeedup  = 2
	maxCollectionPause = 50 * time.Millisecond
	// maxKeysRemembered bounds the set that spares a hot row from being
	// collected once for each of its versions.
	maxKeysRemembered = 16 << 10
)

// garbage lists the keys that one commit overwrote or deleted. Such records
// form a queue in order of time, so collection costs in proportion to the
// writes and not to the size of the table.
type garbage []overwrite

func (g *garbage) Wire(c *wire.Codec) { wire.Messages(c, (*[]overwrite)(g)) }

// An overwrite is a write that hid a version of its key.
type overwrite struct {
	Index store.IndexID
	Key   []byte
	// Hidden is the time of that version, which can then be deleted unread. It is 0
	// if the writer did not know it, and for a deletion: a tombstone may go only
	// with everything that is under it.
	Hidden clock.Timestamp
}

func (o *overwrite) Wire(c *wire.Codec) {
	wire.Uint(c, &o.Index)
	c.Bytes(&o.Key)
	wire.Int(c, &o.Hidden)
}

// note adds what a write hides, if anything.
func (g *garbage) note(w *Write) {
	if !w.leavesGarbage() {
		return
	}
	o := overwrite{Index: w.Index, Key: w.Bytes}
	if w.Op == Put {
		o.Hidden = max(w.Expect, 0)
	}
	*g = append(*g, o)
}

func garbageKey(shard store.ShardID, at clock.Timestamp, attempt ID) []byte {
	var name [40]byte
	return store.RecordKey(shard, garbageKind, attempt.appendTo(ID{Time: at}.appendTo(name[:0])[:8]))
}

func garbageTime(key []byte) clock.Timestamp {
	return clock.Timestamp(binary.BigEndian.Uint64(store.RecordName(key)))
}

// A collector deletes what the replicated state says is no longer needed.
// Each replica does so for itself, and nobody can tell how far it has got.
type collector struct {
	*machine
	done  marks // the horizon and forgotten mark that it has caught up with
	swept map[store.IndexID]bool
}

func (m *machine) collectLoop() {
	c := collector{machine: m, swept: map[store.IndexID]bool{}}
	for {
		m.aheadOfLog.Lock()
		m.mu.Lock()
		s, changed := m.state, m.changed.next()
		m.mu.Unlock()
		m.aheadOfLog.Unlock()
		if err := c.catchUp(s); err != nil && m.ctx.Err() == nil {
			slog.Error("cannot collect old versions", "shard", m.id, "error", err)
		}
		select {
		case <-changed:
		case <-m.ctx.Done():
			return
		}
	}
}

func (c *collector) catchUp(s state) error {
	for index, status := range s.indexes {
		if status.Phase == removed && !c.swept[index] {
			if err := c.sweep(index); err != nil {
				return err
			}
			c.swept[index] = true
		}
	}
	if s.Forgotten > c.done.Forgotten {
		if _, err := c.clear(outcomesFrom(c.id, c.done.Forgotten), outcomesFrom(c.id, s.Forgotten)); err != nil {
			return err
		}
		c.done.Forgotten = s.Forgotten
	}
	if s.Horizon > c.done.Horizon {
		if err := c.collectVersions(s.Horizon); err != nil {
			return err
		}
		c.done.Horizon = s.Horizon
		fault.Reach("shard.collected")
	}
	return nil
}

// sweep deletes a removed index, and gives its disk space back at once.
func (c *collector) sweep(index store.IndexID) error {
	c.upkeep.Lock()
	defer c.upkeep.Unlock()
	if _, err := c.clear(pieceSpan(c.id, index)); err != nil {
		return err
	}
	if _, err := c.clear(parkedSpan(c.id, index)); err != nil {
		return err
	}
	return c.host.store.Discard(c.ctx, c.id, index)
}

// clear deletes a span, and reports whether anything was in it. It leaves an
// empty one alone, so that an idle shard does not pile up range tombstones.
func (c *collector) clear(lo, hi []byte) (bool, error) {
	if empty, err := c.host.store.IsEmpty(lo, hi); err != nil || empty {
		return false, err
	}
	return true, c.host.store.DeleteRange(lo, hi, pebble.NoSync)
}

// collectVersions works the garbage queue off, up to the horizon.
func (c *collector) collectVersions(horizon clock.Timestamp) error {
	start, end := garbageKey(c.id, c.done.Horizon, ID{}), garbageKey(c.id, horizon+1, ID{})
	collected := map[lockKey]bool{}
	for next := start; next != nil; {
		keys, period, rest, err := c.dequeue(next, end)
		if err != nil {
			return err
		}
		slices.SortFunc(keys, func(a, b overwrite) int { return cmp.Or(cmp.Compare(a.Index, b.Index), bytes.Compare(a.Key, b.Key)) })
		pause := min(period/collectionSpeedup/time.Duration(1+len(keys)/maxKeysPerCollection), maxCollectionPause)
		for batch := range slices.Chunk(keys, maxKeysPerCollection) {
			if err := cmp.Or(c.ctx.Err(), c.collectKeys(batch, horizon, collected)); err != nil {
				return err
			}
			if runtime.Gosched(); len(batch) == maxKeysPerCollection {
				time.Sleep(pause)
			}
		}
		next = rest
	}
	_, err := c.clear(start, end)
	return err
}

// dequeue returns the first of the garbage in [start, end), the period over
// which that was made, and where the rest starts, if there is any.
func (c *collector) dequeue(start, end []byte) (keys garbage, period time.Duration, rest []byte, err error) {
	var first clock.Timestamp
	err = scanRecords(c.host.store, start, end, func(key, value []byte) (bool, error) {
		if len(keys) >= keysSortedAtOnce {
			rest = bytes.Clone(key)
			return false, nil
		}
		first = cmp.Or(first, garbageTime(key))
		period = garbageTime(key).Sub(first)
		var more garbage
		err := wire.Unmarshal(bytes.Clone(value), &more)
		keys = append(keys, more...)
		return true, err
	})
	return keys, period, rest, err
}

func (c *collector) collectKeys(keys garbage, horizon clock.Timestamp, collected map[lockKey]bool) error {
	c.upkeep.Lock()
	defer c.upkeep.Unlock()
	reader, err := c.host.store.NewReader(c.id)
	if err != nil {
		return err
	}
	defer reader.Close()
	w := writer{batch: c.host.store.NewBatch(), shard: c.id}
	defer w.batch.Close()
	if len(collected) > maxKeysRemembered {
		clear(collected)
	}
	for _, o := range keys {
		if o.Hidden != 0 {
			w.scratch = store.VersionKey(w.scratch[:0], c.id, o.Index, o.Key, o.Hidden)
			w.delete(w.scratch)
		} else if name := (lockKey{o.Index, string(o.Key)}); !collected[name] {
			collected[name] = true
			if err := reader.Collect(w.batch, o.Index, o.Key, horizon); err != nil {
				return err
			}
		}
	}
	if w.err != nil {
		return w.err
	}
	versionsCollected.Add(float64(w.batch.Count()))
	return w.batch.Commit(pebble.NoSync)
}
