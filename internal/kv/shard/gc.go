package shard

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/storage/store"
)

const (
	// maxKeysPerCollection bounds one batch of the collector to about half a millisecond.
	maxKeysPerCollection = 32
	// keysSortedAtOnce is enough for most batches to stay within one index, so
	// that their searches share the files that they open.
	keysSortedAtOnce = 1 << 10
	// The safe point moves in steps of seconds. Collected at once, the garbage of a step would
	// take every core for a moment. So the collector follows its queue a little faster than that
	// was filled, and skips long gaps.
	collectionSpeedup  = 1.25
	maxCollectionPause = 50 * time.Millisecond
	// buildPoll is how often a collector that waits for a build looks whether that has ended.
	buildPoll = 250 * time.Millisecond
	// maxKeysRemembered bounds the set that spares a hot row from being
	// collected once for each of its versions.
	maxKeysRemembered = 16 << 10
	// A replica deletes its obsolete records once in a retention period, within these bounds.
	minTrimPeriod, maxTrimPeriod = 100 * time.Millisecond, time.Minute
	// Replicas start to collect within this fraction of that period: 2.5 s by default, which is
	// half a step of the safe point.
	startWindowDivisor = 24
)

// garbage lists the keys that one commit overwrote or deleted. Such records
// form a queue in order of time, so collection costs in proportion to the
// writes and not to the size of the table. The queue is also the side log (sidelog.go).
type garbage []overwrite

func (g *garbage) Wire(c *wire.Codec) { wire.Messages(c, (*[]overwrite)(g)) }

// An overwrite is a write that hid a version of its key.
type overwrite struct {
	Index base.IndexID
	Key   []byte
	// OverwrittenAt is the timestamp at which the overwritten version is stored, so that GC can
	// delete it without a search. It is 0 if the writer did not know it, and for a deletion: a
	// tombstone may be removed only together with all the versions under it. It is Absent for an
	// inserted key, which hid nothing and is listed only for the side log.
	OverwrittenAt base.Timestamp
}

func (o *overwrite) Wire(c *wire.Codec) {
	wire.Uint(c, &o.Index)
	c.Bytes(&o.Key)
	wire.Int(c, &o.OverwrittenAt)
}

// note adds what a write hides, if anything.
func (g *garbage) note(w *Write) {
	if !w.leavesGarbage() {
		return
	}
	o := overwrite{Index: w.Index, Key: w.Bytes}
	if w.Op == Put && w.Expect != Tentative {
		o.OverwrittenAt = max(w.Expect, 0)
	}
	*g = append(*g, o)
}

func (o overwrite) isInsert() bool { return o.OverwrittenAt == Absent }

func garbageKey(shard base.ShardID, at base.Timestamp, attempt ID) []byte {
	var name [40]byte
	return store.RecordKey(shard, garbageKind, attempt.appendTo(ID{Time: at}.appendTo(name[:0])[:8]))
}

func garbageTime(key []byte) base.Timestamp {
	return base.Timestamp(binary.BigEndian.Uint64(store.RecordName(key)))
}

type collectedKey struct {
	index base.IndexID
	key   string
}

// A collector is one replica's MVCC garbage collection. It deletes what the replicated state
// says is no longer needed. Each replica does so for itself, and no read can tell how far it has
// got.
type collector struct {
	*machine
	done      marks // the SafePoint and ResolvedBefore that it has caught up with
	trimmed   marks // those below which it has deleted the garbage queue and the outcomes
	discarded map[base.IndexID]bool
}

func (m *machine) collectLoop() {
	c := collector{machine: m, discarded: map[base.IndexID]bool{}}
	trimDue := time.NewTimer(staggered(m.id, m.host.trimPeriod))
	defer trimDue.Stop()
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
		case <-trimDue.C:
			if err := c.trim(); err != nil {
				slog.Error("cannot delete obsolete records", "shard", m.id, "error", err)
			}
			trimDue.Reset(m.host.trimPeriod)
		case <-m.ctx.Done():
			return
		}
	}
}

func (c *collector) catchUp(s state) error {
	if err := c.discardRemoved(s); err != nil {
		return err
	}
	c.done.ResolvedBefore = s.ResolvedBefore
	if s.SafePoint > c.done.SafePoint {
		// All of a node's replicas learn of a new safe point at the same moment.
		if !async.Sleep(c.ctx, staggered(c.id, c.host.trimPeriod/startWindowDivisor)) {
			return c.ctx.Err()
		}
		if err := c.collectVersions(s.SafePoint); err != nil {
			return err
		}
		c.done.SafePoint = s.SafePoint
		fault.Reach("shard.collected")
	}
	return nil
}

// trim deletes the outcomes that nobody will ask for, and the part of the garbage queue that has been
// collected. That takes two range tombstones. After each new one, the node's next read sorts all those
// in the memtable again, and other reads wait for it. So replicas trim seldom, and at different times.
func (c *collector) trim() error {
	if c.done.ResolvedBefore > c.trimmed.ResolvedBefore {
		if err := c.clear(outcomesFrom(c.id, c.trimmed.ResolvedBefore), outcomesFrom(c.id, c.done.ResolvedBefore)); err != nil {
			return err
		}
	}
	if c.done.SafePoint > c.trimmed.SafePoint {
		if err := c.clear(c.queueSpan(c.trimmed.SafePoint, c.done.SafePoint)); err != nil {
			return err
		}
	}
	c.trimmed = c.done
	return nil
}

// staggered returns a shard's offset within a period. Multiples of the golden ratio spread the
// offsets of any run of shard ids evenly.
func staggered(shard base.ShardID, period time.Duration) time.Duration {
	_, fraction := math.Modf(float64(shard) * math.Phi)
	return time.Duration(fraction * float64(period))
}

// queueSpan returns the bounds of the garbage that was made between two times, both included.
func (c *collector) queueSpan(from, through base.Timestamp) (start, end []byte) {
	return garbageKey(c.id, from, ID{}), garbageKey(c.id, through+1, ID{})
}

func (c *collector) discardRemoved(s state) error {
	for index, status := range s.indexes {
		if status.Phase == removed && !c.discarded[index] {
			if err := c.discardIndex(index); err != nil {
				return err
			}
			c.discarded[index] = true
		}
	}
	return nil
}

// discardIndex deletes a removed index, and gives its disk space back at once.
func (c *collector) discardIndex(index base.IndexID) error {
	c.ingester.pause()
	defer c.ingester.resume()
	if err := c.clear(sstSetMarkers(c.id, index)); err != nil {
		return err
	}
	return c.host.store.Discard(c.ctx, c.id, index)
}

// clear deletes a span. It leaves an empty one alone, so that an idle shard does not pile up
// range tombstones.
func (c *collector) clear(lo, hi []byte) error {
	if empty, err := c.host.store.IsEmpty(lo, hi); err != nil || empty {
		return err
	}
	return c.host.store.DeleteRange(lo, hi, pebble.NoSync)
}

// collectVersions works through the garbage queue, up to the safe point.
func (c *collector) collectVersions(safePoint base.Timestamp) error {
	start, end := c.queueSpan(c.done.SafePoint, safePoint)
	collected := map[collectedKey]bool{}
	for next := start; next != nil; {
		keys, period, rest, err := c.dequeue(next, end)
		if err != nil {
			return err
		}
		slices.SortFunc(keys, func(a, b overwrite) int { return cmp.Or(cmp.Compare(a.Index, b.Index), bytes.Compare(a.Key, b.Key)) })
		pause := min(time.Duration(float64(period)/collectionSpeedup)/time.Duration(1+len(keys)/maxKeysPerCollection), maxCollectionPause)
		for batch := range slices.Chunk(keys, maxKeysPerCollection) {
			if err := c.awaitBuilds(); err != nil {
				return err
			}
			began := time.Now()
			if err := cmp.Or(c.ctx.Err(), c.collectKeys(batch, safePoint, collected)); err != nil {
				return err
			}
			runtime.Gosched()
			if len(batch) == maxKeysPerCollection {
				time.Sleep(pause - time.Since(began))
			}
		}
		next = rest
	}
	return nil
}

// awaitBuilds waits while a build competes with the traffic for this node's CPU. The build's pin stops
// the safe point within a retention period anyway, so this keeps at most that period's garbage more.
// Removed indexes are still deleted meanwhile, since the build may need their space.
func (c *collector) awaitBuilds() error {
	for c.host.store.Paced() && c.current().pins > 0 && async.Sleep(c.ctx, buildPoll) {
		if err := c.discardRemoved(c.current()); err != nil {
			return err
		}
	}
	return nil
}

// dequeue returns the first of the garbage in [start, end), the period over
// which that was made, and where the rest starts, if there is any.
func (c *collector) dequeue(start, end []byte) (keys garbage, period time.Duration, rest []byte, err error) {
	var first base.Timestamp
	err = scanRecords(c.host.store, start, end, func(key, value []byte) (bool, error) {
		if len(keys) >= keysSortedAtOnce {
			rest = bytes.Clone(key)
			return false, nil
		}
		first = cmp.Or(first, garbageTime(key))
		period = garbageTime(key).Sub(first)
		var more garbage
		err := wire.Unmarshal(bytes.Clone(value), &more)
		keys = append(keys, slices.DeleteFunc(more, overwrite.isInsert)...)
		return true, err
	})
	return keys, period, rest, err
}

func (c *collector) collectKeys(keys garbage, safePoint base.Timestamp, collected map[collectedKey]bool) error {
	c.ingester.pause()
	defer c.ingester.resume()
	collection, err := c.host.store.NewCollection(c.id)
	if err != nil {
		return err
	}
	defer collection.Close()
	if len(collected) > maxKeysRemembered {
		clear(collected)
	}
	indexes := c.current().indexes
	for _, o := range keys {
		// discardIndex deletes all of a removed index, and has to flush the memtable if that holds
		// anything in the index's span, even a deletion.
		if indexes[o.Index].Phase == removed {
			continue
		}
		if o.OverwrittenAt != 0 {
			err = collection.DeleteOverwritten(o.Index, o.Key, o.OverwrittenAt)
		} else if name := (collectedKey{o.Index, string(o.Key)}); !collected[name] {
			collected[name] = true
			err = collection.Collect(o.Index, o.Key, safePoint)
		}
		if err != nil {
			return err
		}
	}
	deletions, err := collection.Commit()
	versionsCollected.Add(float64(deletions))
	return err
}
