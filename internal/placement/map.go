// Package placement says which nodes should host each shard. The map lives in
// etcd, and every node keeps a copy that it reads without a lock.
//
// The map states a wish. Each shard's leader moves its group toward it, a safe
// step at a time (see package replica), so to move a replica or a leader is
// only to edit the map, and a stale copy costs a detour but no safety.
//
// Its keys in etcd:
//
//	placement/founding     every shard's first nodes; written once
//	placement/shards/N     a shard's nodes, if they have changed since
//	placement/removed/ID   there once a node is gone for good
//	stamps/ID              the stamp that a node last put on its disk
package placement

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/bits"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/control"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

const (
	prefix        = "placement/"
	foundingKey   = prefix + "founding"
	shardPrefix   = prefix + "shards/"
	removedPrefix = prefix + "removed/"

	// copies is how many replicas a shard has, given that many nodes.
	copies = 3

	retryDelay = 100 * time.Millisecond
)

// A Map is one node's copy of the shard map.
type Map struct {
	plane   *control.Plane
	current atomic.Pointer[view]
}

// Open reads the map, making it first if the cluster is new. A node that joins
// a cluster too small for three replicas takes its share. Open tries until ctx
// ends.
func Open(ctx context.Context, plane *control.Plane) (*Map, error) {
	m := &Map{plane: plane}
	return m, persist(ctx, func() error {
		v, err := load(ctx, plane)
		if err == nil && v.founding == nil {
			v, err = found(ctx, plane)
		}
		if err != nil {
			return err
		}
		if edits := v.takeShare(plane.Self()); len(edits) > 0 {
			if v, err = v.commit(ctx, plane, edits); err != nil {
				return err
			}
		}
		m.current.Store(v)
		return nil
	})
}

// Run keeps the map current until ctx ends.
func (m *Map) Run(ctx context.Context) {
	m.plane.Watch(ctx, prefix, func(update control.Update) {
		// No key is ever deleted, so a reset is one more set of changes.
		v, err := m.current.Load().with(update.Changes)
		if err != nil {
			slog.Error("ignoring a change to the shard map", "error", err)
			return
		}
		m.current.Store(v)
	})
}

// Shards returns the number of shards.
func (m *Map) Shards() int { return len(m.current.Load().founding) }

// ShardOf returns the shard that owns a hash. Shards own equal ranges, in order.
func (m *Map) ShardOf(hash uint64) store.ShardID {
	shard, _ := bits.Mul64(hash, uint64(m.Shards()))
	return store.ShardID(shard)
}

// Replicas returns the nodes that should host a shard, its preferred leader
// first. The caller must not change them.
func (m *Map) Replicas(shard store.ShardID) []transport.NodeID { return m.current.Load().shards[shard] }

// Founders returns the nodes that a shard began on.
func (m *Map) Founders(shard store.ShardID) []transport.NodeID {
	return m.current.Load().founding[shard]
}

// Removed reports whether a node is gone for good.
func (m *Map) Removed(node transport.NodeID) bool { return m.current.Load().removed[node] }

// A set is the nodes of one shard, the preferred leader first.
type set []transport.NodeID

// Wire implements wire.Message.
func (s *set) Wire(c *wire.Codec) {
	if wire.Slice(c, (*[]transport.NodeID)(s), wire.Uint); len(*s) == 0 {
		c.Fail()
	}
}

// A layout has a set for each shard.
type layout []set

// Wire implements wire.Message.
func (l *layout) Wire(c *wire.Codec) { wire.Messages(c, (*[]set)(l)) }

// A view is the map at one moment. It never changes.
type view struct {
	founding, shards layout
	removed          map[transport.NodeID]bool
	revision         int64 // of the latest change in it
}

// with returns the view after some changes.
func (v *view) with(changes []control.Change) (*view, error) {
	next := &view{v.founding, slices.Clone(v.shards), map[transport.NodeID]bool{}, v.revision}
	maps.Copy(next.removed, v.removed)
	for _, change := range changes {
		if change.Revision <= v.revision {
			continue
		}
		if err := next.apply(change); err != nil {
			return nil, fmt.Errorf("etcd key %s: %w", change.Key, err)
		}
		next.revision = max(next.revision, change.Revision)
	}
	return next, nil
}

func (v *view) apply(change control.Change) error {
	if change.Key == foundingKey {
		v.founding = nil
		err := wire.Unmarshal(change.Value, &v.founding)
		v.shards = slices.Clone(v.founding)
		return err
	}
	n, err := strconv.ParseUint(path.Base(change.Key), 10, 32)
	switch {
	case err != nil:
		return err
	case strings.HasPrefix(change.Key, removedPrefix):
		v.removed[transport.NodeID(n)] = true
		return nil
	case n >= uint64(len(v.shards)):
		return errors.New("no such shard")
	}
	v.shards[n] = nil
	return wire.Unmarshal(change.Value, &v.shards[n])
}

// load reads the whole map. The founding layout sorts before its edits.
func load(ctx context.Context, plane *control.Plane) (*view, error) {
	response, err := plane.Get(ctx, prefix, clientv3.WithPrefix())
	if err != nil {
		return nil, err
	}
	var changes []control.Change
	for _, kv := range response.Kvs {
		changes = append(changes, control.Change{Key: string(kv.Key), Value: kv.Value, Revision: kv.ModRevision})
	}
	return new(view).with(changes)
}

// found makes the map, unless another node does so first.
func found(ctx context.Context, plane *control.Plane) (*view, error) {
	err := plane.Found(ctx, foundingKey, func(founders []control.Node) string {
		return string(wire.Marshal(new(lay(founders, plane.Cluster().Shards))))
	})
	if err != nil {
		return nil, err
	}
	return load(ctx, plane)
}

// persist repeats an idempotent use of etcd until it succeeds or ctx ends.
func persist(ctx context.Context, try func() error) error {
	for {
		err := try()
		if err == nil {
			return nil
		}
		slog.Debug("placement is waiting for etcd", "error", err)
		if !control.Sleep(ctx, retryDelay) {
			return errors.Join(context.Cause(ctx), err)
		}
	}
}
