package shard

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shard/heat"
	"ledgerline/internal/kv/shardapi"
)

const (
	// One read and one write in so many is sampled for its key.
	readSampling, writeSampling = 64, 8
	// maxSampledWrites bounds the work for a large commit, which is made under the shard's mutex.
	maxSampledWrites = 16
	// A key is reported from so many reads or writes a second, or waiters for its lock.
	minKeyReads, minKeyWrites, minKeyWaiters = 500, 50, 1
	// Only a page that discards so many entries counts. Any rate is reported, since a node has only its share of a table's.
	minPageDiscards = 128
	// maxReported bounds each list of keys in a Traffic.
	maxReported = 5
)

// Traffic is what the shards that a node leads have served in the last seconds. Its keys are listed hottest first.
type Traffic struct {
	Shards        []Rates
	Read, Written []KeyRate
	Awaited       []HotKey
	// Discarded has the entries that scans have examined and not returned. Of each key, only Index is set.
	Discarded []KeyRate
}

// Wire implements wire.Message.
func (t *Traffic) Wire(c *wire.Codec) {
	wire.Messages(c, &t.Shards)
	wire.Messages(c, &t.Read)
	wire.Messages(c, &t.Written)
	wire.Messages(c, &t.Awaited)
	wire.Messages(c, &t.Discarded)
}

// Rates are the keys and pages that are read from a shard in a second, and the keys that are written to it.
type Rates struct {
	Shard         base.ShardID
	Reads, Writes int
}

// Wire implements wire.Message.
func (r *Rates) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	wire.Int(c, &r.Reads)
	wire.Int(c, &r.Writes)
}

// A KeyRate is a key, or the start of a scan, with its uses a second.
type KeyRate struct {
	shardapi.Key
	Rate int
}

// Wire implements wire.Message.
func (k *KeyRate) Wire(c *wire.Codec) {
	k.Key.Wire(c)
	wire.Int(c, &k.Rate)
}

// FastestFirst orders keys by their rates.
func FastestFirst(a, b KeyRate) int { return cmp.Compare(b.Rate, a.Rate) }

// trafficMeters are a leader's.
type trafficMeters struct{ reads, writes heat.Meter }

func (t *trafficMeters) noteRead(index base.IndexID, key []byte) {
	if len(key) == 0 { // a scan from the start
		t.reads.AddUnnamed(1)
	} else {
		t.reads.Count(index, key, readSampling)
	}
}

func (t *trafficMeters) noteWrites(keys prefixList) {
	sampled := min(keys.len(), maxSampledWrites)
	for i := range sampled {
		key := keys.at(i)
		t.writes.Count(key.Index, key.Start, writeSampling)
	}
	t.writes.AddUnnamed(keys.len() - sampled)
}

func (t *trafficMeters) age(now time.Time) {
	t.reads.Age(now)
	t.writes.Age(now)
}

// A discardMeter is a Host's. It has its own mutex, since scans run without that of their shard.
type discardMeter struct {
	mu    sync.Mutex
	meter heat.Meter
}

func (d *discardMeter) notePage(page *pageWriter) {
	if n := page.keys - len(page.answer.Found.Entries); n >= minPageDiscards && len(page.scan.Pushdown) > 0 {
		d.with(func(m *heat.Meter) { m.Add(page.scan.Index, nil, n) })
	}
}

func (d *discardMeter) with(use func(*heat.Meter)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	use(&d.meter)
}

// Traffic reads the meters of the shards that this node leads.
func (h *Host) Traffic() (t Traffic) {
	now := time.Now()
	keysOf := func(m *heat.Meter, shard base.ShardID, least int) (keys []KeyRate) {
		for _, k := range m.Keys(now, least) {
			keys = append(keys, KeyRate{shardapi.Key{Shard: shard, Index: k.Index, Bytes: k.Bytes}, k.Rate})
		}
		return keys
	}
	h.eachLeader(func(l *leader) {
		reads, writes := &l.traffic.reads, &l.traffic.writes
		t.Shards = append(t.Shards, Rates{l.id, reads.Rate(now), writes.Rate(now)})
		t.Read = append(t.Read, keysOf(reads, l.id, minKeyReads)...)
		t.Written = append(t.Written, keysOf(writes, l.id, minKeyWrites)...)
		t.Awaited = append(t.Awaited, l.hotKeys()...)
	})
	h.discards.with(func(m *heat.Meter) { t.Discarded = keysOf(m, 0, 1) })
	t.Awaited = slices.DeleteFunc(t.Awaited, func(k HotKey) bool { return k.MeanWaiters() < minKeyWaiters })
	t.Read, t.Written, t.Discarded = Top(t.Read, FastestFirst), Top(t.Written, FastestFirst), Top(t.Discarded, FastestFirst)
	t.Awaited = Top(t.Awaited, HottestFirst)
	return t
}

// Top sorts a list of keys or shards, and returns as many of the first as are worth reporting.
func Top[T any](list []T, order func(a, b T) int) []T {
	slices.SortFunc(list, order)
	return list[:min(len(list), maxReported)]
}
