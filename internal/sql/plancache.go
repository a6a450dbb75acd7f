package sql

import (
	"encoding/binary"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

const (
	// An ordinary query is weighed by its text. Its tree and plan take a large multiple of that.
	maxCachedText  = 256 << 10 // of all ordinary queries together
	maxCachedQuery = 32 << 10
	entryOverhead  = 32 // added to each weight, so that short texts cannot pile up

	// A plan above ordinaryPlanBytes is larger than its text suggests, and is counted separately.
	ordinaryPlanBytes = 4 << 10
	maxPlanBytes      = 8 << 20
)

// A query is a parsed statement with its most recent generic plan. Sessions share it.
type query struct {
	text      string
	tree      *pg.Node // nil if there is no statement
	declared  []datum.Type
	variables *bind.Variables // which name those, if it is a routine's
	weight    int64           // in its cache
	explains  *query          // for EXPLAIN EXECUTE, that of the prepared statement

	history     history
	fingerprint atomic.Int64 // 0 until it has run
	latest      atomic.Pointer[genericPlan]
	needs       atomic.Pointer[access.Needs] // set when a user that is no superuser first runs it
	unplannable atomic.Bool                  // it came from syntax.Parameterize, and fails to plan although the original does not
}

// A genericPlan is valid for any parameter values, under one schema version and one set of options,
// until its statistics are replaced.
type genericPlan struct {
	*plan.Plan
	version, edition uint64       // of the schema
	cluster          wire.Version // which decides between a function and its Former
	options          plan.Options
	serial           uint64
	needs            statementLocks
	expression       *expr.Expr // see plan.Plan.Expression; only for a routine's query
}

func (g *genericPlan) validFor(schema *catalog.Schema, options plan.Options, cluster wire.Version) bool {
	return g != nil && g.version == schema.Version && g.edition == schema.Edition && g.cluster == cluster && g.options.Same(options, schema) && g.Current()
}

// A planCache holds a node's queries. Large prepared statements have a cache of
// their own, so that one of them cannot evict all the ordinary queries. The two
// caches' mutexes are never held together.
type planCache struct {
	ordinary, large queryCache
	variants        variantCache
}

func newPlanCache(largeBytes int64) *planCache {
	return &planCache{
		ordinary: queryCache{capacity: maxCachedText, maxWeight: maxCachedQuery},
		large:    queryCache{capacity: largeBytes, maxWeight: largeBytes},
	}
}

// parse returns the query with the given text and parameter types.
func (c *planCache) parse(text string, declared []datum.Type) (*query, error) {
	return c.ordinary.parse(text, declared, nil, int64(len(text)))
}

// parseWith is parse for a statement of a routine.
func (c *planCache) parseWith(text string, variables *bind.Variables) (*query, error) {
	return c.ordinary.parse(text, nil, variables, int64(len(text)))
}

// parseLarge is parse for a prepared statement that is weighed by its footprint.
func (c *planCache) parseLarge(text string, declared []datum.Type, footprint int64) (*query, error) {
	return c.large.parse(text, declared, nil, footprint)
}

// store makes a plan the one that all sessions find for q.
func (c *planCache) store(q *query, p *genericPlan) {
	q.latest.Store(p)
	if p.Bytes > ordinaryPlanBytes {
		c.ordinary.countPlan(p.Bytes)
		c.large.countPlan(p.Bytes)
	}
}

type cacheKey struct{ text, declared string }

// A queryCache evicts at random when it is full. That needs no bookkeeping on a
// hit, and a busy query that is evicted is back after one parse.
type queryCache struct {
	capacity, maxWeight int64

	mu        sync.RWMutex
	queries   map[cacheKey]*query
	weight    int64
	planBytes int // counted since the cache was last emptied
}

func (c *queryCache) parse(text string, declared []datum.Type, variables *bind.Variables, weight int64) (*query, error) {
	types := make([]byte, 0, 32)
	for _, t := range declared {
		types = binary.AppendUvarint(types, uint64(t.OID()))
	}
	if variables != nil {
		types = variables.AppendKey(append(types, 0x80, 0)) // no number is written so
	}
	c.mu.RLock()
	q := c.queries[cacheKey{text, string(types)}]
	c.mu.RUnlock()
	if q != nil {
		return q, nil
	}

	parses.Inc()
	tree, err := syntax.Parse(text)
	if err != nil {
		return nil, err
	}
	q = &query{text: strings.Clone(text), tree: tree, declared: slices.Clone(declared), weight: weight + int64(len(types)) + entryOverhead}
	if variables != nil {
		q.variables, q.declared = new(*variables), variables.Types()
	}
	if q.weight <= c.maxWeight {
		c.add(cacheKey{q.text, string(types)}, q)
	}
	return q, nil
}

// countPlan counts an oversized plan. Such plans are rare, so the cache does not
// track which queries have them: once they may add up to too much, it drops every query.
func (c *queryCache) countPlan(bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.planBytes += bytes
	if c.planBytes > maxPlanBytes {
		c.queries, c.weight, c.planBytes = nil, 0, 0
	}
}

func (c *queryCache) add(key cacheKey, q *query) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.queries[key] != nil {
		return
	}
	for victim, old := range c.queries {
		if c.weight+q.weight <= c.capacity {
			break
		}
		delete(c.queries, victim)
		c.weight -= old.weight
	}
	if c.queries == nil {
		c.queries = map[cacheKey]*query{}
	}
	c.queries[key] = q
	c.weight += q.weight
}
