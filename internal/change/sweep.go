package change

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/catalog"
	"ledgerline/internal/clock"
	"ledgerline/internal/shard"
	"ledgerline/internal/store"
)

const (
	// debrisPrefix is followed by ReadUntil, so that what is due is one range.
	debrisPrefix = "jobs/debris/"
	// sweepInterval is how often the owner looks whether the horizon has moved.
	sweepInterval = time.Second
	// maxEndedJobs is how much history ledgerline.jobs shows.
	maxEndedJobs = 1000
	// maxSweptAtOnce keeps a transaction within etcd's 128 operations.
	maxSweptAtOnce = 50
)

var removedIndexes = promauto.NewCounter(prometheus.CounterOpts{
	Name: "ledgerline_change_removed_indexes_total", Help: "Dropped indexes whose keys and pins this node has had removed from every shard."})

// debris is what a version dropped from the catalog and left on the shards. It
// is recorded with that version, and outlives its job.
type debris struct {
	Indexes   []store.IndexID
	Sequences []catalog.SequenceID `json:",omitempty"`
	Version   uint64
	// ReadUntil is above the timestamp of every statement that planned on the
	// indexes. It is 0 for one that never was readable, whose keys can go at once.
	ReadUntil clock.Timestamp
}

func debrisKey(readUntil clock.Timestamp) string {
	return fmt.Sprintf("%s%020d/", debrisPrefix, readUntil)
}

// ops returns the writes that record the debris, if any, of a job's last move.
func (d *debris) ops(j *job) []clientv3.Op {
	if d == nil {
		return nil
	}
	d.Version = j.Version
	return []clientv3.Op{putJSON(j.ID.key(debrisKey(d.ReadUntil)), d)}
}

// sweep removes debris and old history until ctx ends.
func (o *owner) sweep(ctx context.Context) {
	for {
		err := o.trimHistory(ctx)
		if err == nil {
			err = o.clearDebris(ctx)
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("could not clear away dropped indexes yet", "error", err)
		}
		select {
		case <-o.sweepNow:
		case <-time.After(sweepInterval):
		case <-ctx.Done():
			return
		}
	}
}

// clearDebris removes what the horizon has passed. An open snapshot holds the
// horizon back, so no scan is cut short.
func (o *owner) clearDebris(ctx context.Context) error {
	due := clientv3.WithRange(debrisKey(max(o.Txns.Horizon(), 1)))
	reply, err := o.Plane.Get(ctx, debrisPrefix, due, clientv3.WithLimit(maxSweptAtOnce))
	if err != nil {
		return err
	}
	for _, kv := range reply.Kvs {
		var d debris
		if err := json.Unmarshal(kv.Value, &d); err != nil {
			return fmt.Errorf("decoding %s: %w", kv.Key, err)
		}
		if err := o.remove(ctx, d); err != nil {
			return err
		}
		if _, err := o.write(ctx, nil, clientv3.OpDelete(string(kv.Key))); err != nil {
			return err
		}
	}
	if reply.More {
		nudge(o.sweepNow)
	}
	return nil
}

func (o *owner) remove(ctx context.Context, d debris) error {
	var unseen wait
	if err := o.settle(ctx, d.Version, &unseen); err != nil {
		return err
	}
	// A write still on its way would leave its keys behind for ever.
	if _, err := o.fence(ctx, o.allShards(), d.Version, &unseen); err != nil {
		return err
	}
	for _, index := range d.Indexes {
		if _, err := o.onShards(ctx, errand{Step: shard.Remove, Shards: o.allShards(), Index: index}, &unseen, "remove an index"); err != nil {
			return err
		}
	}
	removedIndexes.Add(float64(len(d.Indexes)))
	for _, sequence := range d.Sequences {
		if _, err := o.write(ctx, nil, sequence.Forget()); err != nil {
			return err
		}
	}
	return nil
}

// trimHistory forgets the jobs that ended longest ago.
func (o *owner) trimHistory(ctx context.Context) error {
	reply, err := o.Plane.Get(ctx, endedPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err != nil || reply.Count < maxEndedJobs+maxSweptAtOnce {
		return err
	}
	reply, err = o.Plane.Get(ctx, endedPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly(),
		clientv3.WithSort(clientv3.SortByModRevision, clientv3.SortAscend), clientv3.WithLimit(maxSweptAtOnce))
	if err != nil {
		return err
	}
	var ops []clientv3.Op
	for _, kv := range reply.Kvs {
		id := strings.TrimPrefix(string(kv.Key), endedPrefix)
		ops = append(ops, clientv3.OpDelete(endedPrefix+id), clientv3.OpDelete(duplicatesPrefix+id))
	}
	_, err = o.write(ctx, nil, ops...)
	return err
}
