package catalog

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/cluster/control"
)

// A Follower keeps a copy of the catalog. Watch updates it promptly, but an etcd watch
// can stall without an error, so Refresh reads it for certain. Both decode only the
// tables that have changed.
type Follower struct {
	plane   *control.Plane
	changed chan struct{}

	mu       sync.Mutex
	schema   *Schema
	revision int64 // of etcd, at which schema was published
}

// NewFollower returns a follower that knows only the empty schema.
func NewFollower(plane *control.Plane) *Follower {
	return &Follower{plane: plane, changed: make(chan struct{}, 1), schema: Empty()}
}

// Schema returns the newest version seen.
func (f *Follower) Schema() *Schema {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.schema
}

// Changed signals, to a single receiver, that Schema has moved on.
func (f *Follower) Changed() <-chan struct{} { return f.changed }

// Watch follows new versions until ctx ends.
func (f *Follower) Watch(ctx context.Context) {
	f.plane.Watch(ctx, prefix, func(update control.Update) {
		if fault.On("catalog.deaf") {
			return
		}
		if err := f.apply(update); err != nil {
			slog.Error("cannot read the catalog", "error", err)
		}
	})
}

// Refresh returns a version that was current after the call began.
func (f *Follower) Refresh(ctx context.Context) (*Schema, error) {
	f.mu.Lock()
	schema, revision := f.schema, f.revision
	f.mu.Unlock()
	reply, err := f.plane.Txn(ctx).If(IsCurrent(schema.Version)).Else(
		clientv3.OpGet(prefix, clientv3.WithPrefix(), clientv3.WithMinModRev(revision+1)),
		clientv3.OpGet(prefix, clientv3.WithPrefix(), clientv3.WithMaxModRev(max(revision, 1)), clientv3.WithKeysOnly()),
	).Commit()
	if err != nil || reply.Succeeded {
		return schema, err
	}
	update := control.Update{Reset: true}
	for _, response := range reply.Responses {
		for _, kv := range response.GetResponseRange().Kvs {
			update.Changes = append(update.Changes, control.Change{Key: string(kv.Key), Value: kv.Value, Revision: kv.ModRevision})
		}
	}
	if err := f.apply(update); err != nil {
		return nil, err
	}
	if next := f.Schema(); next != schema {
		return next, nil
	}
	return nil, fmt.Errorf("etcd holds an older catalog than version %d, which this node has seen", schema.Version)
}

// apply applies the changes in an update that the follower has not seen yet.
func (f *Follower) apply(update control.Update) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	news := slices.DeleteFunc(slices.Clone(update.Changes), func(c control.Change) bool { return c.Revision <= f.revision })
	if len(news) == 0 {
		return nil
	}
	next, revision, versions := f.schema.successor(), f.revision, uint64(0)
	if update.Reset {
		next.keepOnly(update.Changes)
	}
	for _, change := range news {
		if err := next.apply(change); err != nil {
			return fmt.Errorf("decoding %s: %w", change.Key, err)
		}
		if change.Key == headKey {
			revision, versions = change.Revision, versions+1
		}
	}
	if !update.Reset && next.Version != f.schema.Version+versions {
		return nil // a version was missed, which only Refresh can repair
	}
	f.schema, f.revision = next, revision
	f.plane.NoteLandmark(headKey, revision)
	select {
	case f.changed <- struct{}{}:
	default:
	}
	return nil
}

// keepOnly removes the tables and roles that are not among the keys.
func (s *Schema) keepOnly(keys []control.Change) {
	present := make(map[string]bool, len(keys))
	for _, change := range keys {
		present[change.Key] = true
	}
	for name, role := range s.roles {
		if builtIn := role.ID == 0; !builtIn && !present[rolePrefix+name] {
			delete(s.roles, name)
		}
	}
	for id := range s.tables {
		if builtIn := id < firstID; !builtIn && !present[tableKey(id)] {
			s.remove(id)
		}
	}
}
