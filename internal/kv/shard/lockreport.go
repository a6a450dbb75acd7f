package shard

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base"
	"ledgerline/internal/base/promauto"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shard/locktable"
	"ledgerline/internal/kv/shardapi"
)

const (
	// maxListedLocks bounds the holders and waiters in one shard's LocksReply.
	maxListedLocks = 1024
	// The metric has at most maxExportedKeys keys of a node.
	maxExportedKeys = 5
	// minExportedWaiters keeps keys out of the metric that would only add series to it.
	minExportedWaiters = 0.1
)

var hotKeyWaiters = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: "ledgerline_shard_hot_key_waiters", Help: "The mean number of requests that have lately waited for a key's lock, for the hottest keys on shards led by this node.",
}, []string{"shard", "index", "rank"})

// A LockEntry is a transaction's hold on a lock, or its wait for one.
type LockEntry = locktable.Entry[shardapi.ID]

// A HotKey is a lock that requests have lately waited for.
type HotKey struct {
	shardapi.Key
	Waits   int           // in the last locktable.HotWindow
	Waited  time.Duration // by all of those together
	Waiters int           // at present
}

// MeanWaiters returns how many requests have lately been waiting for the lock, on average.
func (k HotKey) MeanWaiters() float64 { return k.Waited.Seconds() / locktable.HotWindow.Seconds() }

// HottestFirst orders keys by how long they have been waited for.
func HottestFirst(a, b HotKey) int { return cmp.Compare(b.Waited, a.Waited) }

// Wire implements wire.Message.
func (k *HotKey) Wire(c *wire.Codec) {
	k.Key.Wire(c)
	wire.Int(c, &k.Waits)
	wire.Int(c, &k.Waited)
	wire.Int(c, &k.Waiters)
}

// A LocksRequest asks a leader for its hot keys, and with List also for its holders and waiters.
type LocksRequest struct {
	Shard base.ShardID
	List  bool
}

// Wire implements wire.Message.
func (r *LocksRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	c.Bool(&r.List)
}

// A LocksReply answers a LocksRequest. If there are many locks, those without waiters are left out first.
type LocksReply struct {
	shardapi.Redirect
	Hot     []HotKey
	Entries []LockEntry
}

// Wire implements wire.Message.
func (r *LocksReply) Wire(c *wire.Codec) {
	r.Redirect.Wire(c)
	wire.Messages(c, &r.Hot)
	wire.Slice(c, &r.Entries, func(c *wire.Codec, e *LockEntry) {
		wire.Uint(c, &e.Index)
		c.Bytes(&e.Key)
		e.Txn.Wire(c)
		e.Blocker.Wire(c)
		wire.Int(c, &e.Age)
		if c.Since(wire.V6, e.Mode != locktable.NoKeyUpdate) {
			wire.Uint(c, &e.Mode)
		}
	})
}

func (l *leader) reportLocks(req *LocksRequest) *LocksReply {
	reply := &LocksReply{Hot: l.hotKeys()}
	if req.List {
		reply.Entries = l.locks.List(maxListedLocks)
	}
	return reply
}

func (l *leader) hotKeys() (keys []HotKey) {
	for _, k := range l.locks.HotKeys() {
		keys = append(keys, HotKey{shardapi.Key{Shard: l.id, Index: k.Index, Bytes: k.Key}, int(math.Ceil(k.Waits)), k.Waited, k.Waiters})
	}
	return keys
}

// exportHotKeys gives the metric the hottest of a node's keys. It leaves out the keys themselves,
// which are data: anyone may read the metrics.
func exportHotKeys(keys []HotKey) {
	slices.SortFunc(keys, HottestFirst)
	hotKeyWaiters.Reset()
	for rank, k := range keys[:min(len(keys), maxExportedKeys)] {
		if k.MeanWaiters() >= minExportedWaiters {
			hotKeyWaiters.WithLabelValues(fmt.Sprint(k.Shard), fmt.Sprint(k.Index), fmt.Sprint(rank+1)).Set(k.MeanWaiters())
		}
	}
}
