package querystats

import (
	"context"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/schema/catalog"
)

const (
	// askTimeout is how long a silent node may hold up a reading.
	askTimeout = 5 * time.Second
	// atOnce bounds the replies in memory, each of which may be as large as a Store. A relay would gather a whole group's.
	atOnce = 4
)

var (
	statementsMethod = transport.NewMethod[statementsRequest, statementsReply](182, "querystats.statements")
	tablesMethod     = transport.NewMethod[wire.Empty, tablesReply](183, "querystats.tables")
	resetMethod      = transport.NewMethod[Reset, wire.Empty](184, "querystats.reset")
)

type statementsRequest struct {
	Examples, Plans bool
	SamplesAMinute  int
	Places          bool
}

func (r *statementsRequest) Wire(c *wire.Codec) {
	c.Bool(&r.Examples)
	if c.Since(wire.V7, r.Plans || r.SamplesAMinute != 0) {
		c.Bool(&r.Plans)
		wire.Int(c, &r.SamplesAMinute)
	}
	if c.Since(wire.V8, r.Places) {
		c.Bool(&r.Places)
	}
}

// A Detail is what a reading has beside the counts.
type Detail int

// Each but the first is a field of Summary.
const (
	NoDetail Detail = iota
	Examples
	Plans
	Samples
)

// requestFor leaves out what older nodes lack, until the cluster has been upgraded.
func (s *Service) requestFor(ctx context.Context, detail Detail) (*statementsRequest, error) {
	upgraded := s.plane.Version() >= wire.V7
	request := &statementsRequest{Examples: detail == Examples, Plans: detail == Plans && upgraded, Places: s.plane.Version() >= wire.V8}
	if detail != Samples || !upgraded {
		return request, nil
	}
	nodes, err := s.plane.Nodes(ctx)
	request.SamplesAMinute = max(clusterSamplesAMinute/max(len(nodes), 1), 2)
	return request, err
}

type statementsReply struct {
	Statements []Summary
	Evictions  int64
	Since      int64 // the node's start or last reset, in microseconds of its wall clock
}

func (r *statementsReply) Wire(c *wire.Codec) {
	wire.Messages(c, &r.Statements)
	wire.Int(c, &r.Evictions)
	wire.Int(c, &r.Since)
}

type tablesReply struct{ Tables []tableTally }

func (r *tablesReply) Wire(c *wire.Codec) {
	wire.Slice(c, &r.Tables, func(c *wire.Codec, t *tableTally) {
		wire.Uint(c, &t.Table)
		for i := range t.Counts {
			wire.Int(c, &t.Counts[i])
		}
	})
}

// A Reset names the entries to forget. Its zero value names all.
type Reset struct {
	Key     // an ID or a Database of 0 stands for any
	OneRole bool
}

// Wire implements wire.Message.
func (r *Reset) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Role)
	wire.Int(c, &r.ID)
	c.Bool(&r.OneRole)
	if c.Since(wire.V8, r.Database != 0) {
		wire.Uint(c, &r.Database)
	}
}

// A Service is a node's Store, with its access to those of all nodes.
type Service struct {
	*Store
	plane     *control.Plane
	transport *transport.Transport
}

// NewService returns a Service that answers the other nodes.
func NewService(store *Store, plane *control.Plane, t *transport.Transport) *Service {
	statementsMethod.Handle(t, func(_ context.Context, _ base.NodeID, r *statementsRequest) (*statementsReply, error) {
		return store.readStatements(*r), nil
	})
	tablesMethod.Handle(t, func(context.Context, base.NodeID, *wire.Empty) (*tablesReply, error) { return store.readTables(), nil })
	resetMethod.Handle(t, func(_ context.Context, _ base.NodeID, r *Reset) (*wire.Empty, error) {
		store.reset(r)
		return new(wire.Empty), nil
	})
	return &Service{store, plane, t}
}

// A Reading has the sums over the nodes.
type Reading struct {
	Statements []*Summary // the costliest first
	Evictions  int64
	Since      time.Time // when the first of the nodes began to count
}

// Statements returns the cluster's counts of statements, and the live nodes that did not answer.
func (s *Service) Statements(ctx context.Context, detail Detail) (reading Reading, silent []base.NodeID, err error) {
	request, err := s.requestFor(ctx, detail)
	if err != nil {
		return reading, nil, err
	}
	all := sums{byKey: map[Key]*Summary{}, capacity: 2 * s.capacity}
	silent, err = askAll(ctx, s, statementsMethod, request, func(reply *statementsReply) {
		all.add(reply.Statements)
		reading.Evictions += reply.Evictions
		if since := time.UnixMicro(reply.Since); reading.Since.IsZero() || since.Before(reading.Since) {
			reading.Since = since
		}
	})
	reading.Statements = all.sorted()
	return reading, silent, err
}

// Tables is Statements for the counts of tables.
func (s *Service) Tables(ctx context.Context) (counts map[catalog.TableID]TableCounts, silent []base.NodeID, err error) {
	counts = map[catalog.TableID]TableCounts{}
	silent, err = askAll(ctx, s, tablesMethod, new(wire.Empty), func(reply *tablesReply) {
		for _, t := range reply.Tables {
			for i, n := range counts[t.Table] {
				t.Counts[i] += n
			}
			counts[t.Table] = t.Counts
		}
	})
	return counts, silent, err
}

// Reset has every node forget some statements.
func (s *Service) Reset(ctx context.Context, r Reset) (silent []base.NodeID, err error) {
	if s.plane.Version() < wire.V8 { // all statements are then shown as the main database's
		if r.Database != 0 && r.Database != catalog.MainDatabase {
			return nil, nil
		}
		r.Database = 0
	}
	return askAll(ctx, s, resetMethod, &r, func(*wire.Empty) {})
}

// askAll passes the reply of each live node to take, one at a time.
func askAll[Request, Reply any](ctx context.Context, s *Service, method *transport.Method[Request, Reply], request *Request, take func(*Reply)) (silent []base.NodeID, err error) {
	nodes, err := s.plane.Nodes(ctx)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	calls := contain.NewGroup()
	calls.SetLimit(atOnce)
	for _, node := range nodes {
		if !node.Live && node.ID != s.plane.Self() {
			continue
		}
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, askTimeout)
			defer cancel()
			reply, err := method.Call(ctx, s.transport, node.ID, request)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				silent = append(silent, node.ID)
			} else {
				take(reply)
			}
			return nil
		})
	}
	calls.Wait()
	slices.Sort(silent)
	return silent, context.Cause(ctx)
}
