package change

import (
	"context"
	"fmt"
	"maps"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/catalog"
	"ledgerline/internal/clock"
	"ledgerline/internal/control"
	"ledgerline/internal/fault"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/store"
)

// A writer that cannot maintain an unpublished index races the job at the
// index's gate, a key in etcd that exists as long as the job does. It holds the
// job's id, and from the version that makes the index readable, gatePublished.
const gatePublished = "published"

// A waiver must last until the write reaches its shard, but publication waits
// for it. So it starts short, and doubles while a node keeps coming back for more.
// A write that is known to be slow gets twice what it needs, up to a bound.
const (
	minWaiverSpan = 100 * time.Millisecond
	maxWaiverSpan = 32 * minWaiverSpan
	maxWaiverNeed = 5 * time.Second
)

var grantedWaivers = promauto.NewCounter(prometheus.CounterOpts{
	Name: "ledgerline_change_waivers_total", Help: "Waivers obtained for writes that clashed in an unpublished unique index."})

func buildPrefix(index store.IndexID) string  { return fmt.Sprintf("builds/%d/", index) }
func gateKey(index store.IndexID) string      { return buildPrefix(index) + "gate" }
func waiverPrefix(index store.IndexID) string { return buildPrefix(index) + "waivers/" }

// gateOps returns the writes that bring the gate into line with the job.
func (j *job) gateOps() []clientv3.Op {
	switch {
	case j.Kind != createIndex || !j.started():
		return nil
	case j.ended():
		return []clientv3.Op{clientv3.OpDelete(buildPrefix(j.Index), clientv3.WithPrefix())}
	case j.State == catalog.Readable:
		return []clientv3.Op{clientv3.OpPut(gateKey(j.Index), gatePublished)}
	default:
		return []clientv3.Op{clientv3.OpPut(gateKey(j.Index), fmt.Sprint(j.ID))}
	}
}

// Waive is for a write that clashes in an index which is unpublished in the
// writer's schema. Either the index has been published since, and the write
// must be refused, or the write may commit until the time returned. That is 0
// if the job has ended, for then so has the writer's lease.
func (js *Jobs) Waive(ctx context.Context, index store.IndexID, shard store.ShardID, needed time.Duration) (until clock.Timestamp, published bool, err error) {
	fault.Reach("change.waiving")
	now, err := js.Clock.Now()
	if err != nil {
		return 0, false, err
	}
	key := waiverPrefix(index) + fmt.Sprint(shard)
	w, fresh := js.waivers.next(key, now.Latest, min(needed, maxWaiverNeed))
	if !fresh {
		return w.end, false, nil
	}
	// Ends are written at a fixed width, so that etcd can keep the later of two.
	end := fmt.Sprintf("%020d", w.end)
	extend := clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Value(key), ">", end)}, nil, []clientv3.Op{clientv3.OpPut(key, end)})
	open := clientv3.Compare(clientv3.Value(gateKey(index)), "!=", gatePublished) // false if there is no gate
	reply, err := control.Insist(js.Plane.Txn(ctx).If(open).Then(extend).Else(clientv3.OpGet(gateKey(index))).Commit)
	if err != nil {
		return 0, false, err
	}
	if !reply.Succeeded {
		return 0, reply.Responses[0].GetResponseRange().Count > 0, nil
	}
	grantedWaivers.Inc()
	js.waivers.keep(key, w, now.Latest)
	return w.end, false, nil
}

// Spoil is for a write whose entry in an unpublished index cannot be made.
// Either the index has been published since, and the write must be refused, or
// it never will be, and the write may go ahead without the entry.
func (js *Jobs) Spoil(ctx context.Context, index store.IndexID, cause *pgerr.Error) (published bool, err error) {
	gate, err := js.Plane.Get(ctx, gateKey(index))
	if err != nil || len(gate.Kvs) == 0 {
		return false, err // without a job, the writer's lease has ended, and the shard will say so
	}
	if string(gate.Kvs[0].Value) == gatePublished {
		return true, nil
	}
	id, err := strconv.ParseInt(string(gate.Kvs[0].Value), 10, 64)
	if err != nil {
		return false, err
	}
	err = js.amend(ctx, JobID(id), func(j *job) error {
		if published = j.State == catalog.Readable; j.undoable() && j.Error == nil {
			j.Error = cause
		}
		return nil
	})
	return published, err
}

func (js *Jobs) readWaivers(ctx context.Context, index store.IndexID) (map[store.ShardID]clock.Timestamp, int64, error) {
	prefix := waiverPrefix(index)
	reply, err := js.Plane.Get(ctx, prefix, clientv3.WithPrefix())
	if err != nil {
		return nil, 0, err
	}
	ends := map[store.ShardID]clock.Timestamp{}
	for _, kv := range reply.Kvs {
		var shard store.ShardID
		var end clock.Timestamp
		if _, err := fmt.Sscanf(string(kv.Key[len(prefix):])+" "+string(kv.Value), "%d %d", &shard, &end); err != nil {
			return nil, 0, fmt.Errorf("decoding %s: %w", kv.Key, err)
		}
		ends[shard] = end
	}
	return ends, reply.Header.Revision, nil
}

// noWaiverSince is the condition that no waiver was given after a revision.
func noWaiverSince(index store.IndexID, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(waiverPrefix(index)), "<", revision+1).WithPrefix()
}

type waiver struct {
	end  clock.Timestamp
	span time.Duration
}

// A waiverCache spares etcd when many of a node's writes clash. It needs no
// invalidation: an index is published only after its waivers have ended.
type waiverCache struct {
	mu     sync.Mutex
	recent map[string]waiver // by key in etcd
}

// next returns a waiver that is good for a while yet, or a fresh one to ask for.
func (c *waiverCache) next(key string, now clock.Timestamp, needed time.Duration) (w waiver, fresh bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	w, ok := c.recent[key]
	switch {
	case ok && w.end.Sub(now) > max(w.span/2, needed):
		return w, false
	case ok && !w.forgotten(now):
		w.span = min(2*w.span, maxWaiverSpan)
	default:
		w.span = minWaiverSpan
	}
	w.end = now.Add(max(w.span, 2*needed))
	return w, true
}

func (c *waiverCache) keep(key string, w waiver, now clock.Timestamp) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.recent == nil {
		c.recent = map[string]waiver{}
	}
	maps.DeleteFunc(c.recent, func(_ string, w waiver) bool { return w.forgotten(now) })
	c.recent[key] = w
}

func (w waiver) forgotten(now clock.Timestamp) bool { return now.Sub(w.end) > maxWaiverSpan }
