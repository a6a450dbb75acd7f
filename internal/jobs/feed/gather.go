package feed

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/resource/admission"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/storage/extsort"
	"ledgerline/internal/storage/store"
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
	calls, ctx := contain.WithContext(ctx)
	calls.SetLimit(shardsAtOnce)
	for _, id := range shards {
		calls.Go(func() error {
			fault.Reach("feed.calling")
			return do(ctx, id)
		})
	}
	return calls.Wait()
}

// A period is the changes after a Reader's position, up to a time.
type period struct {
	*Reader
	shards      []base.ShardID // of its part
	headerShard base.ShardID
	through     base.Timestamp

	tables    map[base.IndexID]published // by primary index, or by an alias (transcript.go)
	refilled  map[base.IndexID]published // likewise, but as they are after the period, for the rows that are sent at its end
	truncated map[step][]Relation
	keys      map[base.IndexID][]uniqueKey // of tables
	transcripts

	mu      sync.Mutex // guards the rest while it is gathered
	sorter  *extsort.Sorter
	extents map[base.Timestamp]Extent // that are yet to be added to the sorter
	bytes   int
	env     *expr.Env
	key     []byte
	value   []byte
}

type published struct {
	*codec.Table
	schema     *catalog.Schema
	operations Operations
}

func (t published) relation() Relation { return Relation{t.schema, t.Table.Table} }

func (r *Reader) newPeriod(ctx context.Context, shards []base.ShardID, headerShard base.ShardID, through base.Timestamp) *period {
	return &period{
		Reader: r, shards: shards, headerShard: headerShard, through: through,
		tables: map[base.IndexID]published{}, refilled: map[base.IndexID]published{},
		truncated: map[step][]Relation{}, extents: map[base.Timestamp]Extent{},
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
	indexes := slices.Collect(maps.Keys(p.tables))
	if !p.selected.isBackup() {
		indexes = append(indexes, store.TranscriptIndex)
		if err := p.gatherHeaders(ctx); err != nil {
			return err
		}
	}
	if err := p.fetch(ctx, p.shards, p.request(shard.FromLog, indexes...), p.addCommitted); err != nil || following == p.past.Schema {
		return err
	}
	return p.gatherReplaced(ctx, following)
}

// addCommitted adds a row's outcome, or a write of a transcript.
func (p *period) addCommitted(c *shard.Change) error {
	if c.Index == store.TranscriptIndex {
		return p.addWrite(c)
	}
	if t := p.tables[c.Index]; !p.isInPart(t, c.Key) || p.refills[refill{c.Time, c.Index}] || c.Existed && c.Exists && p.onlyFills(c) {
		return nil
	}
	return p.addChange(step{at: c.Time}, 0, c)
}

// A snapshot is all the rows of some primary indexes, to be sent in one phase of a step.
type snapshot struct {
	step
	phase   phase
	indexes map[base.IndexID]base.IndexID // from each to the id or the alias under which the period has its table
	readAt  base.Timestamp
}

func (p *period) gatherSnapshot(ctx context.Context, s snapshot) error {
	request, tables := p.request(shard.FromSnapshot, slices.Collect(maps.Keys(s.indexes))...), p.tablesOf(s.phase)
	request.Through = s.readAt
	return p.fetch(ctx, p.shards, request, func(c *shard.Change) error {
		c.Index = s.indexes[c.Index]
		if !p.isInPart(tables[c.Index], c.Key) {
			return nil
		}
		if s.phase == emptying {
			c.Existed, c.Exists, c.Before, c.After = true, false, c.After, nil
		}
		return cmp.Or(p.count(s.at, 1), p.add(s.step, s.phase, 0, c))
	})
}

// tablesOf returns the definitions that the rows of a phase have.
func (p *period) tablesOf(in phase) map[base.IndexID]published {
	if in >= filling {
		return p.refilled
	}
	return p.tables
}

func (p *period) request(source shard.ChangeSource, indexes ...base.IndexID) shard.ChangesRequest {
	slices.Sort(indexes)
	return shard.ChangesRequest{Indexes: indexes, After: p.Position, Through: p.through, Source: source}
}

// fetch shows visit what some shards have for a request, one change at a time.
func (p *period) fetch(ctx context.Context, shards []base.ShardID, request shard.ChangesRequest, visit func(*shard.Change) error) error {
	if len(request.Indexes) == 0 {
		return nil
	}
	return onEach(ctx, shards, func(ctx context.Context, id base.ShardID) error {
		request := request
		request.Shard = id
		if covered := p.covered[id]; request.Source == shard.FromLog && (covered.After > p.Position || covered.Through < p.through) {
			fault.Reach("feed.scan")
			request.Source = shard.FromVersions
		}
		return p.service.Txns.Changes(ctx, request, func(changes []shard.Change) error {
			err := admission.Yield(ctx)
			p.mu.Lock()
			defer p.mu.Unlock()
			for i := 0; err == nil && i < len(changes); i++ {
				err = visit(&changes[i])
			}
			return err
		})
	})
}

func (p *period) isInPart(t published, key []byte) bool {
	if p.selected[0].Parts <= 1 {
		return true
	}
	hash, _ := t.Primary.Hash(key) // a key that is malformed goes to the first part
	return p.selected[0].hashes().Contains(hash)
}
