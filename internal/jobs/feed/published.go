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
	changes    int // how often the watch has reported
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
		s.known.mu.Lock()
		defer s.known.mu.Unlock()
		if (update.Reset || len(update.Changes) > 0) && !fault.On("feed.deaf") {
			s.known.changes, s.known.byDatabase = s.known.changes+1, nil
		}
	})
}

// Publishes implements table.Publications.
func (s *Service) Publishes(ctx context.Context, schema *catalog.Schema, t *catalog.Table) (bool, error) {
	if !isBackedUp(schema, t) || schema.DatabaseOf(t.Namespace) == nil {
		return false, nil
	}
	all, err := s.publicationsOf(ctx, schema.DatabaseOf(t.Namespace))
	return slices.ContainsFunc(all, func(p Publication) bool { return p.Has(schema, t) }), err
}

func (s *Service) publicationsOf(ctx context.Context, database *catalog.Table) (selection, error) {
	k := &s.known
	k.mu.Lock()
	known, found := k.byDatabase[database.ID]
	changes := k.changes
	k.mu.Unlock()
	if found && known.revision >= database.Revision {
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
