package sql

import (
	"strings"
	"sync"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/datum"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
)

// The cache of ordinary queries weighs their text, of which trees and plans are a large multiple.
const (
	maxCachedText  = 256 << 10 // of all queries together
	maxCachedQuery = 32 << 10
	entryOverhead  = 32 // so that short texts, too, count for something
)

// A query is a parsed statement. Sessions share it.
type query struct {
	text     string
	tree     *pg.Node // nil if there is no statement
	declared []datum.Type
	weight   int64 // in its cache
	latest   atomic.Pointer[generic]
	unfit    atomic.Bool // it is a shape (syntax.Lift) that does not stand for its statements
}

// A generic is a plan for any parameters, with what it was made for.
type generic struct {
	*plan.Plan
	version uint64
	options plan.Options
}

func (g *generic) fits(version uint64, options plan.Options) bool {
	return g != nil && g.version == version && g.options == options
}

type cacheKey struct{ text, declared string }

// A cache holds a node's queries. When it is full it drops some at random:
// that costs a hit nothing, and a busy query is back after one parse.
type cache struct {
	capacity, heaviest int64

	mu      sync.RWMutex
	queries map[cacheKey]*query
	weight  int64
}

// parse returns an ordinary query.
func (e *Engine) parse(text string, declared []datum.Type) (*query, error) {
	return e.queries.parse(text, declared, int64(len(text)))
}

// parse returns the query with the given text and types of parameters.
func (c *cache) parse(text string, declared []datum.Type, weight int64) (*query, error) {
	types := make([]byte, 0, 32)
	for _, t := range declared {
		if types = append(types, byte(t.Kind)); t.Array {
			types = append(types, '[')
		}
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
	q = &query{text: strings.Clone(text), tree: tree, declared: declared, weight: weight + int64(len(types)) + entryOverhead}
	if q.weight <= c.heaviest {
		c.add(cacheKey{q.text, string(types)}, q)
	}
	return q, nil
}

func (c *cache) add(key cacheKey, q *query) {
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
