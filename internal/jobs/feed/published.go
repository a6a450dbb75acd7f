package feed

import (
	"context"
	"slices"
	"sync"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/schema/catalog"
)

// A commit must know whether a table is published (table.Publications), and publications are not in the catalog. So each
// node keeps a copy. A statement that has changed a publication then touches the record of its database, and returns
// once every node has that version. A copy from before the record's Revision is read again.

// knownPublications is a node's copy.
type knownPublications struct {
	mu         sync.Mutex
	names      map[string]bool // the keys of all publications, by the watch; nil until that has reported
	changes    int             // how often it has reported a change
	byDatabase map[catalog.TableID]publicationsAt
}

// publicationsAt is a database's publications, read when its record had a Revision.
type publicationsAt struct {
	selection
	revision uint64
}

// WatchPublications drops the node's copy whenever a publication changes, until ctx ends. That covers a statement whose
// node has died before it could touch the database.
func (s *Service) WatchPublications(ctx context.Context) {
	s.Plane.Watch(ctx, publicationPrefix, func(update control.Update) {
		k := &s.known
		k.mu.Lock()
		defer k.mu.Unlock()
		if !update.Reset && len(update.Changes) == 0 || fault.On("feed.deaf") {
			return
		}
		k.changes, k.byDatabase = k.changes+1, nil
		if update.Reset {
			k.names = map[string]bool{}
		}
		for _, c := range update.Changes {
			k.names[c.Key] = true
			if c.Deleted {
				delete(k.names, c.Key)
			}
		}
	})
}

// Publishes implements table.Publications.
func (s *Service) Publishes(ctx context.Context, schema *catalog.Schema, t *catalog.Table) (bool, error) {
	having, err := s.PublicationsOf(ctx, schema, t)
	return len(having) > 0, err
}

// PublicationsOf returns those that have a table, by the node's copy.
func (s *Service) PublicationsOf(ctx context.Context, schema *catalog.Schema, t *catalog.Table) ([]Publication, error) {
	if !isBackedUp(schema, t) || schema.DatabaseOf(t.Namespace) == nil {
		return nil, nil
	}
	all, err := s.publicationsIn(ctx, schema.DatabaseOf(t.Namespace))
	return slices.DeleteFunc(slices.Clone(all), func(p Publication) bool { return !p.Has(schema, t) }), err
}

func (s *Service) publicationsIn(ctx context.Context, database *catalog.Table) (selection, error) {
	k := &s.known
	k.mu.Lock()
	known, found := k.byDatabase[database.ID]
	changes, hasNone := k.changes, k.names != nil && len(k.names) == 0
	k.mu.Unlock()
	// The second case keeps etcd out of the commits of a cluster that has never had a publication.
	if found && known.revision >= database.Revision || hasNone && database.Revision == 0 {
		return known.selection, nil
	}
	all, err := s.Publications(ctx, database.ID)
	k.mu.Lock()
	defer k.mu.Unlock()
	if err == nil && k.changes == changes {
		if k.byDatabase == nil {
			k.byDatabase = map[catalog.TableID]publicationsAt{}
		}
		k.byDatabase[database.ID] = publicationsAt{all, database.Revision}
	}
	return all, err
}
