package placement

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/promauto"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
)

// If each node scanned the map's keys, at its start or after an edit, etcd's work would grow by nodes times shards. So
// an edit repeats what it writes in the one key that all nodes watch, and a node starts from a copy of the map in one
// key. Only a node that has missed some edits scans.
const (
	// packInterval is how often the balancer renews that copy, if the map has changed.
	packInterval = 10 * time.Second
	// Fewer keys than minPackedKeys are as quick to scan, and etcd refuses a value of much over maxPackedBytes.
	minPackedKeys, maxPackedBytes = 32, 1 << 20
)

var scans = promauto.NewCounter(prometheus.CounterOpts{
	Name: "ledgerline_placement_scans_total", Help: "Times that this node has had etcd read all the keys of the shard map."})

// changes are some of the map's keys.
type changes []control.Change

// Wire implements wire.Message.
func (s *changes) Wire(c *wire.Codec) {
	wire.Slice(c, (*[]control.Change)(s), func(c *wire.Codec, change *control.Change) {
		c.String(&change.Key)
		c.Bytes(&change.Value)
		wire.Int(c, &change.Revision)
		wire.Int(c, &change.Version)
	})
}

func changesOf(response *clientv3.GetResponse) (s changes) {
	for _, kv := range response.Kvs {
		s = append(s, control.Change{Key: string(kv.Key), Value: kv.Value, Revision: kv.ModRevision, Version: kv.Version})
	}
	return s
}

// scan returns the keys that have changed after a revision.
func scan(ctx context.Context, plane *control.Plane, revision int64) (changes, error) {
	scans.Inc()
	response, err := plane.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithMinModRev(revision+1))
	if err != nil {
		return nil, err
	}
	return changesOf(response), nil
}

// announced returns the puts of an edit, and the one that tells the nodes of them.
func announced(puts ...clientv3.Op) []clientv3.Op {
	var written changes
	for _, put := range puts {
		written = append(written, control.Change{Key: string(put.KeyBytes()), Value: put.ValueBytes()})
	}
	return append(slices.Clip(puts), clientv3.OpPut(editedKey, string(wire.Marshal(&written))))
}

// afterEdit returns the view that follows a change of editedKey, if that is the very next. A node of an earlier
// release leaves the key empty.
func (v *view) afterEdit(edited control.Change) (_ *view, ok bool) {
	var written changes
	if edited.Version != v.edits+1 || edited.Revision <= v.revision || wire.Unmarshal(edited.Value, &written) != nil {
		return nil, false
	}
	for i := range written {
		written[i].Revision = edited.Revision
	}
	next, err := v.with(append(written, edited))
	return next, err == nil
}

// loadPacked returns an empty view if there is no copy.
func loadPacked(ctx context.Context, plane *control.Plane) (*view, error) {
	response, err := plane.Get(ctx, packedKey)
	if err != nil || len(response.Kvs) == 0 {
		return new(view), err
	}
	var all changes
	if err := wire.Unmarshal(response.Kvs[0].Value, &all); err != nil {
		return nil, err
	}
	return new(view).with(all)
}

// keepPacked renews the copy until ctx ends. An old one is only slower to start from.
func (m *Map) keepPacked(ctx context.Context) {
	for packed := int64(0); async.Sleep(ctx, packInterval); {
		if edits := m.current.Load().edits; edits == packed {
			continue
		} else if err := m.pack(ctx); err != nil {
			slog.Debug("could not pack the shard map", "error", err)
		} else {
			packed = edits
		}
	}
}

func (m *Map) pack(ctx context.Context) error {
	all, err := scan(ctx, m.plane, 0)
	if value := wire.Marshal(&all); len(all) >= minPackedKeys && len(value) <= maxPackedBytes {
		_, err = m.plane.Put(ctx, packedKey, string(value))
	}
	return err
}
