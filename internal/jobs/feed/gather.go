package feed

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/resource/admission"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/storage/extsort"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/expr"
)

const (
	// coverFor is how far ahead the shards are asked to write their change logs. That is renewed after half of it.
	// A consumer that stays away for longer costs the traffic nothing meanwhile, and a scan of the tables when it returns.
	coverFor = 20 * time.Minute
	// shardsAtOnce bounds the requests that a reader has under way.
	shardsAtOnce = 8
)

// coverages has what is known of the shards' change logs. That stays true.
type coverages map[base.ShardID]shard.Coverage

// extend makes sure that some shards go on writing their logs.
func (c coverages) extend(ctx context.Context, s *Service, shards []base.ShardID) error {
	now, err := s.Clock.Now()
	if err != nil {
		return err
	}
	ahead := coverFor
	if fault.On("feed.brief-logs") {
		ahead = 3 * time.Second
	}
	due := slices.DeleteFunc(slices.Clone(shards), func(id base.ShardID) bool { return c[id].Through > now.Latest.Add(ahead/2) })
	var mu sync.Mutex
	return onEach(ctx, due, func(ctx context.Context, id base.ShardID) error {
		coverage, err := s.Txns.Cover(ctx, id, now.Latest.Add(ahead))
		mu.Lock()
		defer mu.Unlock()
		c[id] = coverage
		return err
	})
}

func onEach(ctx context.Context, shards []base.ShardID, do func(context.Context, base.ShardID) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(shardsAtOnce)
	for _, id := range shards {
		calls.Go(func() error { return do(ctx, id) })
	}
	return calls.Wait()
}

// A period is the changes after a Reader's position, up to a time.
type period struct {
	*Reader
	shards  []base.ShardID
	through base.Timestamp

	tables    map[base.IndexID]published   // by primary index
	refilled  map[base.IndexID]published   // likewise, but as they are after the period, for the rows that are sent at its end
	truncated []*catalog.Table             // at its end
	keys      map[base.IndexID][]uniqueKey // of tables

	mu     sync.Mutex // guards the rest while it is gathered
	sorter *extsort.Sorter
	bytes  int
	env    *expr.Env
	key    []byte
	value  []byte
}

type published struct {
	*codec.Table
	schema     *catalog.Schema
	operations Operations
}

func (r *Reader) newPeriod(ctx context.Context, shards []base.ShardID, through base.Timestamp) *period {
	return &period{
		Reader: r, shards: shards, through: through, tables: map[base.IndexID]published{}, refilled: map[base.IndexID]published{},
		sorter: extsort.New(extsort.Config{Memory: sortBytes, Space: r.service.Spill, Yield: func() error { return admission.Yield(ctx) }}),
		env:    &expr.Env{Meter: expr.Meter{Context: ctx, Memory: r.service.Memory.Account(0)}},
	}
}

func (p *period) close() {
	p.sorter.Close()
	p.env.Memory.Close()
}

// include adds a table to p.tables or p.refilled, and returns its primary index.
func (p *period) include(in map[base.IndexID]published, schema *catalog.Schema, t *catalog.Table) base.IndexID {
	in[t.Primary().ID] = published{p.compile(t), schema, p.selected.operationsOn(schema, t)}
	return t.Primary().ID
}

func (p *period) compile(t *catalog.Table) *codec.Table {
	if p.compiled[t] == nil {
		p.compiled[t] = codec.NewTable(t)
	}
	return p.compiled[t]
}

// gather fills the sorter. following is the catalog just after the period.
func (p *period) gather(ctx context.Context, following *catalog.Schema) error {
	for _, t := range p.past.Tables() {
		if p.selected.operationsOn(p.past.Schema, t) != 0 {
			p.include(p.tables, p.past.Schema, t)
		}
	}
	p.findKeys()
	if err := p.fetch(ctx, slices.Collect(maps.Keys(p.tables)), shard.FromLog, p.addChange); err != nil || following == p.past.Schema {
		return err
	}
	return p.gatherReplaced(ctx, following)
}

// fetch shows visit what all shards have of some indexes, one change at a time.
func (p *period) fetch(ctx context.Context, indexes []base.IndexID, source shard.ChangeSource, visit func(*shard.Change) error) error {
	if len(indexes) == 0 {
		return nil
	}
	slices.Sort(indexes)
	return onEach(ctx, p.shards, func(ctx context.Context, id base.ShardID) error {
		request := shard.ChangesRequest{Shard: id, Indexes: indexes, After: p.Position, Through: p.through, Source: source}
		if covered := p.covered[id]; source == shard.FromLog && (covered.After > p.Position || covered.Through < p.through) {
			fault.Reach("feed.scan")
			request.Source = shard.FromVersions
		}
		return p.service.Txns.Changes(ctx, request, func(changes []shard.Change) error {
			err := admission.Yield(ctx)
			p.mu.Lock()
			defer p.mu.Unlock()
			for i := 0; err == nil && i < len(changes); i++ {
				if p.isInPart(&changes[i]) {
					err = visit(&changes[i])
				}
			}
			return err
		})
	})
}

func (p *period) isInPart(c *shard.Change) bool {
	if p.selected[0].Parts <= 1 {
		return true
	}
	t, isOld := p.tables[c.Index]
	if !isOld {
		t = p.refilled[c.Index]
	}
	hash, _ := t.Primary.Hash(c.Key) // a key that is malformed goes to the first part
	return p.selected[0].hashes().Contains(hash)
}
