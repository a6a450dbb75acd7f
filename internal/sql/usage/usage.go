// Package usage keeps durable counts of the reads of each index, so that an operator can tell which indexes nobody uses.
//
// A shard's leader counts the requests that it serves, in memory. Each node adds up those of all its
// replicas, and keeps the sums in one record in etcd, which only it writes. The cluster's counts are the
// sums over all nodes, so it does not matter who leads a shard.
//
// A node stores its record every half minute if it has changed, when it stops, and before it reports a count.
// So a crash loses the reads of at most half a minute, and none that has been shown unless etcd had refused the record.
// The last nodes of a cluster to stop have no etcd. They leave their records in files, and store them after their next start.
package usage

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/net/relay"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/schema/lease"
)

const (
	// prefix is followed by a node's id. The records belong to format version 3.
	prefix = "usage/"
	// storeInterval is how often a node stores its record unasked, and minInterval how often at most. Both grow with the cluster.
	storeInterval, minInterval = 30 * time.Second, 100 * time.Millisecond
	// timeout bounds the wait for the other nodes, and for etcd when a node stops.
	timeout = 2 * time.Second
)

var countsMethod = relay.NewMethod[wire.Empty, record](212, "usage.counts")

// A Count is of the reads of one index.
type Count struct {
	Reads    uint64
	LastRead base.Timestamp
}

func (c Count) plus(other Count) Count {
	return Count{c.Reads + other.Reads, max(c.LastRead, other.LastRead)}
}

// A record has one node's counts.
type record struct{ Entries []entry }

type entry struct {
	Index base.IndexID
	Count
}

func (r *record) Wire(c *wire.Codec) {
	wire.Slice(c, &r.Entries, func(c *wire.Codec, e *entry) {
		wire.Uint(c, &e.Index)
		wire.Uint(c, &e.Reads)
		wire.Int(c, &e.LastRead)
	})
}

// Config lists what a Counter needs.
type Config struct {
	Plane     *control.Plane
	Transport *transport.Transport
	Shards    *shard.Host
	Leases    *lease.Holder
	File      string // for the record that etcd has not taken when the node stops
}

// A Counter keeps one node's counts.
type Counter struct {
	Config

	mu       sync.Mutex             // held during calls of etcd, which keeps them in order
	counts   map[base.IndexID]Count // nil until the stored record has been read
	changed  bool                   // since they were stored
	storedAt time.Time
	takenAt  time.Time // when they last took in the replicas' reads
}

// New returns a Counter that answers the other nodes.
func New(config Config) *Counter {
	c := &Counter{Config: config}
	countsMethod.Handle(config.Transport, func(ctx context.Context, _ *wire.Empty) (*record, error) { return c.update(ctx) })
	return c
}

// Run stores the counts from time to time, until ctx ends.
func (c *Counter) Run(ctx context.Context) {
	// The first turn reads the record, which Close may no longer be able to.
	for going := true; going; going = async.Sleep(ctx, control.Jitter(c.Plane.ScaleInterval(storeInterval))) {
		_, _ = c.update(ctx) // the counts stay in memory until a later try succeeds
	}
}

// Close stores the counts for the last time.
func (c *Counter) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), timeout/4)
	defer cancel()
	c.mu.Lock()
	c.storedAt = time.Time{}
	c.mu.Unlock()
	_, _ = c.update(ctx)

	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.changed {
		return
	}
	if err := writeFile(c.File, c.record()); err != nil {
		slog.Warn("the latest counts of reads are lost", "error", err)
	}
}

// update takes in the replicas' new reads, stores the counts, and returns them. It waits if it has only just stored them.
func (c *Counter) update(ctx context.Context) (*record, error) {
	asked := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.load(ctx); err != nil {
		return nil, err
	}
	if !c.takenAt.After(asked) { // or else a call ahead has done it, so that all who waited share one store
		c.takeReads()
	}
	if c.changed {
		if !async.Sleep(ctx, time.Until(c.storedAt.Add(c.Plane.ScaleInterval(minInterval)))) {
			return nil, ctx.Err()
		}
		c.takeReads() // for the calls that have come meanwhile
		c.forgetDropped(ctx)
	}
	r := c.record()
	if c.changed {
		_, err := c.Plane.Put(ctx, fmt.Sprint(prefix, c.Plane.Self()), string(wire.Marshal(r)))
		c.changed, c.storedAt = err != nil, time.Now()
	}
	return r, nil
}

func (c *Counter) record() *record {
	r := new(record)
	for _, index := range slices.Sorted(maps.Keys(c.counts)) {
		r.Entries = append(r.Entries, entry{index, c.counts[index]})
	}
	return r
}

func (c *Counter) takeReads() {
	c.takenAt = time.Now()
	c.Shards.TakeReads(func(index base.IndexID, reads shard.IndexReport) {
		c.counts[index], c.changed = c.counts[index].plus(Count{reads.Reads, reads.LastRead}), true
	})
}

func (c *Counter) load(ctx context.Context) error {
	if c.counts != nil {
		return nil
	}
	reply, err := c.Plane.Get(ctx, fmt.Sprint(prefix, c.Plane.Self()))
	if err != nil {
		return err
	}
	c.counts = map[base.IndexID]Count{}
	for _, kv := range reply.Kvs {
		addStored(c.counts, kv.Value)
	}
	// Counts only grow, so a file that is older than etcd's record changes nothing.
	for index, count := range readFile(c.File) {
		if count.Reads > c.counts[index].Reads {
			c.counts[index], c.changed = count, true
		}
	}
	return nil
}

// writeFile puts a checksum before the record, since a count that damage has raised would stay for good.
func writeFile(path string, r *record) error {
	data := wire.Marshal(r)
	return os.WriteFile(path, append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)), data...), 0o600)
}

// readFile returns no counts if the file is missing or damaged.
func readFile(path string) map[base.IndexID]Count {
	counts := map[base.IndexID]Count{}
	file, err := os.ReadFile(path)
	if err == nil && len(file) >= crc32.Size && binary.BigEndian.Uint32(file) == crc32.ChecksumIEEE(file[crc32.Size:]) {
		addStored(counts, file[crc32.Size:])
	}
	return counts
}

// addStored ignores a damaged record. The counts are only advice, and its node will overwrite it.
func addStored(sums map[base.IndexID]Count, stored []byte) {
	var r record
	if wire.Unmarshal(stored, &r) == nil {
		r.addTo(sums)
	}
}

func (r *record) addTo(sums map[base.IndexID]Count) {
	for _, e := range r.Entries {
		sums[e.Index] = sums[e.Index].plus(e.Count)
	}
}

// forgetDropped bounds the record by the size of the catalog. It keeps an index that is newer than this node's schema.
func (c *Counter) forgetDropped(ctx context.Context) {
	hold, err := c.Leases.HoldCatalog(ctx)
	if err != nil {
		return
	}
	defer hold.Release()
	maps.DeleteFunc(c.counts, func(id base.IndexID, _ Count) bool { return hold.Schema.Dropped(id) })
}

// Sums returns the cluster's counts. For a node that does not answer, it takes those that the node has stored.
func (c *Counter) Sums(ctx context.Context) (map[base.IndexID]Count, error) {
	nodes, err := c.Plane.Nodes(ctx)
	if err != nil {
		return nil, err
	}
	var live []base.NodeID
	for _, node := range nodes {
		if node.Live {
			live = append(live, node.ID)
		}
	}
	limited, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	sums, answered := map[base.IndexID]Count{}, map[string]bool{}
	for _, answer := range countsMethod.CallAll(limited, c.Transport, live, &wire.Empty{}) {
		if answer.Err == nil {
			answer.Reply.addTo(sums)
			answered[fmt.Sprint(prefix, answer.Node)] = true
		}
	}
	stored, err := c.Plane.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
	for i := 0; err == nil && i < len(stored.Kvs); i++ {
		if key := string(stored.Kvs[i].Key); !answered[key] {
			err = c.addRecord(ctx, sums, key)
		}
	}
	return sums, err
}

func (c *Counter) addRecord(ctx context.Context, sums map[base.IndexID]Count, key string) error {
	reply, err := c.Plane.Get(ctx, key)
	if err == nil && len(reply.Kvs) > 0 {
		addStored(sums, reply.Kvs[0].Value)
	}
	return err
}
