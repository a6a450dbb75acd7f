// Package vitals finds what makes a cluster slow: a node that stalls, a slow disk, a cut link, a hot shard or key,
// or a table that is scanned for want of an index.
//
// Each node measures itself all the time, and sends nothing until it is asked. A Survey is one call to each
// live node. Its findings compare each node with the others, so a load that slows all alike blames none.
package vitals

import (
	"context"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/kv/replica"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/resource/latency"
	"ledgerline/internal/sql/querystats"
)

const (
	// window is how far back rates and percentiles go.
	window = 10 * time.Second
	// askTimeout is how long a silent node may hold up a survey.
	askTimeout = 2500 * time.Millisecond
)

var reportMethod = transport.NewMethod[wire.Empty, Report](138, "vitals.report") // new in wire.V7

// A Report is what a node has measured of itself.
type Report struct {
	Statements        int // a second, of its own clients
	ReadP99, WriteP99 time.Duration
	Stalls            Stalls
	// Syncs counts those of the Raft log. A single pause of the node lengthens only one, and so not SyncP90.
	Syncs            int
	SyncP50, SyncP90 time.Duration
	Syncing          time.Duration // of the sync in progress
	JudgedSlow       bool          // by its peers
	CutLinks         []base.NodeID
	Traffic          shard.Traffic
	Scanners         []querystats.Scanner
}

// Wire implements wire.Message.
func (r *Report) Wire(c *wire.Codec) {
	wire.Int(c, &r.Statements)
	wire.Int(c, &r.ReadP99)
	wire.Int(c, &r.WriteP99)
	wire.Int(c, &r.Stalls.Count)
	wire.Int(c, &r.Stalls.Total)
	wire.Int(c, &r.Stalls.Longest)
	wire.Int(c, &r.Stalls.SinceLast)
	wire.Int(c, &r.Syncs)
	wire.Int(c, &r.SyncP50)
	wire.Int(c, &r.SyncP90)
	wire.Int(c, &r.Syncing)
	c.Bool(&r.JudgedSlow)
	wire.Slice(c, &r.CutLinks, wire.Uint[base.NodeID])
	r.Traffic.Wire(c)
	wire.Messages(c, &r.Scanners)
}

// A Service measures a node, and asks the others.
type Service struct {
	Plane         *control.Plane
	Transport     *transport.Transport
	Shards        *shard.Host
	Replicas      *replica.Host
	Queries       *querystats.Store
	Reads, Writes *latency.History // of statements

	stalls stallMeter
}

// Serve makes the node answer surveys.
func (s *Service) Serve() {
	reportMethod.Handle(s.Transport, func(context.Context, base.NodeID, *wire.Empty) (*Report, error) { return s.report(), nil })
}

// Run watches for stalls until ctx ends.
func (s *Service) Run(ctx context.Context) { s.stalls.run(ctx) }

func (s *Service) report() *Report {
	now := time.Now()
	syncHistory, syncing := s.Replicas.Syncs()
	reads, writes, syncs := s.Reads.Recent(now, window), s.Writes.Recent(now, window), syncHistory.Recent(now, window)
	return &Report{
		Statements: int(float64(reads.Count()+writes.Count()) / window.Seconds()), ReadP99: reads.Quantile(0.99), WriteP99: writes.Quantile(0.99),
		Stalls: s.stalls.read(now), Syncs: int(syncs.Count()), SyncP50: syncs.Quantile(0.5), SyncP90: syncs.Quantile(0.9), Syncing: syncing,
		JudgedSlow: s.Transport.Slow(), CutLinks: s.Transport.CutLinks(), Traffic: s.Shards.Traffic(), Scanners: s.Queries.Scanners(now.Add(-window)),
	}
}

// A Survey has an answer for each node that was asked.
type Survey []Answer

// An Answer is a node's Report, which is nil if the node was silent.
type Answer struct {
	Node base.NodeID
	*Report
}

// Survey asks all live nodes at once, so that silent ones cost one timeout together. Until the cluster
// has been upgraded, it covers only this node.
func (s *Service) Survey(ctx context.Context) (survey Survey, err error) {
	nodes, err := s.Plane.Nodes(ctx)
	if err != nil {
		return nil, err
	}
	for _, node := range nodes {
		if node.ID == s.Plane.Self() || node.Live && s.Plane.Version() >= wire.V7 {
			survey = append(survey, Answer{Node: node.ID})
		}
	}
	limited, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	calls := contain.NewGroup()
	for i := range survey {
		calls.Go(func() error {
			if report, err := reportMethod.Call(limited, s.Transport, survey[i].Node, new(wire.Empty)); err == nil {
				survey[i].Report = report
			}
			return nil
		})
	}
	err = calls.Wait()
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return survey, err
}
