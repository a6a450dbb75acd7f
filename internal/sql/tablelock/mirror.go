package tablelock

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/etcdclient"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/schema/lease"
)

const (
	// A record's key has its tenure and a serial number. Its value is an Entry.
	recordPrefix = "tablelocks/"
	tenureFormat = recordPrefix + "%016x/"

	// watchPatience is how long the mirror is given to follow a write by its watch, before it is read again.
	watchPatience = 20 * time.Millisecond
	// retryDelay follows a failed call to etcd.
	retryDelay = 50 * time.Millisecond
)

// A record is an announced lock as etcd holds it.
type record struct {
	Entry
	key      string
	revision int64 // of its last change
}

// A mirror is all records as of a revision. It is immutable.
type mirror struct {
	revision int64
	records  map[string]record
	tables   map[catalog.TableID][]record
	replaced chan struct{} // is closed when there is a newer one
}

func newMirror(revision int64, records map[string]record) *mirror {
	m := &mirror{revision, records, map[catalog.TableID][]record{}, make(chan struct{})}
	for _, r := range records {
		m.tables[r.Table] = append(m.tables[r.Table], r)
	}
	return m
}

// blocks reports whether a request has to wait for a record.
func (m *mirror) blocks(e *Entry) bool {
	records := m.tables[e.Table]
	for i := range records {
		if e.waitsFor(&records[i].Entry) {
			return true
		}
	}
	return false
}

// apply takes in an update, as far as it is newer than the mirror.
func (s *Service) apply(update control.Update) {
	s.updating.Lock()
	defer s.updating.Unlock()
	old := s.mirror.Load()
	if update.Revision <= old.revision {
		return
	}
	records := map[string]record{}
	if !update.Reset {
		maps.Copy(records, old.records)
	}
	for _, change := range update.Changes {
		if !update.Reset && change.Revision <= old.revision {
			continue
		}
		r := record{key: change.Key, revision: change.Revision}
		if change.Deleted {
			delete(records, r.key)
		} else if err := wire.Unmarshal(change.Value, &r.Entry); err != nil {
			slog.Error("cannot decode a table lock", "key", r.key, "error", err)
			return // this node then consents to no later lock, since it cannot honour this one
		} else {
			if r.place == 0 {
				r.place = 2 * r.revision
			}
			records[r.key] = r
		}
	}
	s.mirror.Store(newMirror(update.Revision, records))
	close(old.replaced)
	s.wakeTidy()
}

// reload makes the mirror as new as etcd was at some time after the given one.
func (s *Service) reload(ctx context.Context, after time.Time) error {
	_, err := s.reloads.Since(ctx, after, func(ctx context.Context) (none struct{}, _ error) {
		reply, err := s.Plane.Get(ctx, recordPrefix, clientv3.WithPrefix())
		if err != nil {
			return none, err
		}
		update := control.Update{Reset: true, Revision: reply.Header.Revision}
		for _, kv := range reply.Kvs {
			update.Changes = append(update.Changes, control.Change{Key: string(kv.Key), Value: kv.Value, Revision: kv.ModRevision})
		}
		s.apply(update)
		return none, nil
	})
	return err
}

// catchUp waits until the mirror has reached a revision. It fails with ctx, or once the node has no lease.
func (s *Service) catchUp(ctx context.Context, revision int64) error {
	for m := s.mirror.Load(); m.revision < revision; m = s.mirror.Load() {
		select {
		case <-m.replaced:
		case <-time.After(watchPatience):
			if s.reload(ctx, time.Now()) != nil && async.Sleep(ctx, retryDelay) {
				if err := s.requireLease(ctx); err != nil {
					return err
				}
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// requireLease ends the waits on a node that is cut off, which would last for ever.
func (s *Service) requireLease(ctx context.Context) error {
	hold, err := s.Leases.HoldCatalog(ctx)
	hold.Release()
	return err
}

// followTenures spares the first statement of each tenure its call to etcd.
func (s *Service) followTenures() {
	for tenure := int64(0); s.Leases.AwaitTenure(s.open, tenure) == nil; {
		tenure = s.Leases.Tenure()
		_ = s.reload(s.open, time.Now()) // or that statement does
		s.wakeTidy()
	}
}

// clearDead removes the records of the nodes whose leases have expired, and reloads the mirror. Waiters
// call it, so it is also the fallback for a watch that stalls. A failure only prolongs their wait.
func (s *Service) clearDead(ctx context.Context, after time.Time) {
	_, _ = s.clears.Since(ctx, after, func(ctx context.Context) (none struct{}, _ error) {
		m := s.mirror.Load() // first, so that the tenure of each of its records has begun
		tenures, err := s.Leases.Tenures(ctx)
		if err != nil {
			return none, err
		}
		isDead, dead := map[int64]bool{}, []string(nil)
		for _, key := range slices.Sorted(maps.Keys(m.records)) {
			id := m.records[key].tenure
			if _, known := isDead[id]; !known {
				at := slices.IndexFunc(tenures, func(t lease.Tenure) bool { return t.ID == id })
				isDead[id] = at < 0 || s.Leases.Revoke(ctx, tenures[at])
			}
			if isDead[id] {
				dead = append(dead, key)
			}
		}
		if err := s.remove(ctx, dead); err != nil {
			return none, err
		}
		return none, s.reload(ctx, time.Now())
	})
}

// remove deletes records. No key is used twice, so a deletion does no harm however late it comes.
func (s *Service) remove(ctx context.Context, keys []string) error {
	for some := range slices.Chunk(keys, etcdclient.MaxTxnOps) {
		ops := make([]clientv3.Op, len(some))
		for i, key := range some {
			ops[i] = clientv3.OpDelete(key)
		}
		if _, err := s.Plane.IdempotentTxn(ctx).Then(ops...).Commit(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) wakeTidy() {
	select {
	case s.untidy <- struct{}{}:
	default:
	}
}

// tidy removes this node's records that no session needs: those that could not be deleted at once,
// and those of a write that arrived after its request had been given up.
func (s *Service) tidy() {
	for async.Sleep(s.open, retryDelay) {
		select {
		case <-s.untidy:
		case <-s.open.Done():
		}
		var unneeded []string
		m, own := s.mirror.Load(), keyPrefix(s.Leases.Tenure())
		s.mu.Lock()
		for key := range m.records {
			if strings.HasPrefix(key, own) && !s.owned[key] {
				unneeded = append(unneeded, key)
			}
		}
		s.mu.Unlock()
		slices.Sort(unneeded)
		if s.remove(s.open, unneeded) != nil {
			s.wakeTidy()
		}
	}
}
