package backfill

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"

	"github.com/minio/minlz"
	"golang.org/x/sync/errgroup"

	"ledgerline/internal/extsort"
	"ledgerline/internal/fault"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

const (
	// maxPulls is how many nodes a destination pulls from at once: enough to
	// hide a round trip, or one node that is still scanning.
	maxPulls = 4
	// maxPullRounds lets each of three replicas fail twice before the task does.
	maxPullRounds = 6
)

// A pullRequest asks a node for one destination's entries from some shards.
// The answer is a series of blocks for each, in the same order.
type pullRequest struct {
	Job         jobID
	Destination store.ShardID
	Sources     []store.ShardID
}

func (r *pullRequest) Wire(c *wire.Codec) {
	r.Job.Wire(c)
	wire.Uint(c, &r.Destination)
	wire.Slice(c, &r.Sources, wire.Uint[store.ShardID])
}

// withEntries gathers the shard's entries from every scan, and hands them to
// use in order.
func (w *worker) withEntries(from scans, use func(*distinct) error) error {
	service := w.job.service
	if err := w.occupy(service.sortSlots); err != nil {
		return err
	}
	defer w.vacate()
	sorter := extsort.New(extsort.Config{Memory: service.taskMemory, Space: service.space, Yield: w.yield})
	defer sorter.Close()
	if !from.Empty {
		g := gatherer{worker: w, sorter: sorter, moved: from.Moved, missing: allShards(w.Placement)}
		if err := g.gather(); err != nil {
			return err
		}
	}
	sorted, err := sorter.Sort()
	if err != nil {
		return err
	}
	return use(&distinct{Iterator: sorted})
}

// distinct skips the entries that came twice because a pull broke off and was
// made again. Every key ends in its row's primary key, so it skips no others.
type distinct struct {
	*extsort.Iterator
	previous []byte // no entry has an empty key
}

func (d *distinct) Next() bool {
	for d.Iterator.Next() {
		if !bytes.Equal(d.Key(), d.previous) {
			d.previous = append(d.previous[:0], d.Key()...)
			return true
		}
	}
	return false
}

// A gatherer pulls one destination's entries into a sorter.
type gatherer struct {
	moved []move

	mu       sync.Mutex // lends these to one pull at a time
	worker   *worker
	sorter   *extsort.Sorter
	unpacked []byte
	missing  []store.ShardID // the sources not yet received to their end
	failure  error           // why the last of them is missing
	broken   error           // the sorter's error, which no other source can mend
}

// gather succeeds only when the sources that it has received tile the table.
//
// When a scanner fails, the next candidate is asked, and scans on demand. All
// destinations try the candidates in the same order, so it scans only once.
func (g *gatherer) gather() error {
	for round := range maxPullRounds {
		sources := g.plan(round)
		nodes := slices.Sorted(maps.Keys(sources))
		group, ctx := errgroup.WithContext(g.worker.job.ctx)
		group.SetLimit(maxPulls)
		for i := range nodes {
			node := nodes[(i+int(g.worker.shard))%len(nodes)] // not all at one node first
			group.Go(func() error { return g.settle(node, g.pull(ctx, node, sources[node])) })
		}
		if err := group.Wait(); err != nil || len(g.missing) == 0 {
			return err
		}
	}
	return g.failure
}

// plan groups the missing sources by the node to ask in the given round.
func (g *gatherer) plan(round int) map[transport.NodeID][]store.ShardID {
	scanners := make(map[store.ShardID]transport.NodeID, len(g.moved))
	for _, m := range g.moved {
		scanners[m.Shard] = m.Node
	}
	sources := make(map[transport.NodeID][]store.ShardID)
	for _, source := range g.missing {
		nodes := candidates(g.worker.Placement, source)
		first := max(0, slices.Index(nodes, scanners[source]))
		node := nodes[(first+round)%len(nodes)]
		sources[node] = append(sources[node], source)
	}
	return sources
}

// settle returns a pull's error only if another round could not help.
func (g *gatherer) settle(node transport.NodeID, err error) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if err == nil || g.broken != nil || isFinal(err) {
		return err
	}
	g.failure = fmt.Errorf("pulling entries from node %d: %w", node, err)
	return context.Cause(g.worker.job.ctx)
}

func (g *gatherer) pull(ctx context.Context, node transport.NodeID, sources []store.ShardID) error {
	w := g.worker
	conn, err := pullStream.Open(ctx, w.Transport, node)
	if err != nil {
		return err
	}
	defer conn.Close()
	p := pipe{conn: conn}
	if err := p.send(&pullRequest{Job: w.job.id, Destination: w.shard, Sources: sources}); err != nil {
		return err
	}
	for _, source := range sources {
		if err := p.receiveSeries(g.add); err != nil {
			return err
		}
		g.mu.Lock()
		i, _ := slices.BinarySearch(g.missing, source)
		g.missing = slices.Delete(g.missing, i, i+1)
		g.mu.Unlock()
	}
	return nil
}

func (g *gatherer) add(block []byte) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.broken == nil {
		g.broken = g.unpack(block)
	}
	return g.broken
}

// unpack sorts the entries of a block that seal made.
func (g *gatherer) unpack(block []byte) (err error) {
	if g.unpacked, err = minlz.Decode(g.unpacked[:cap(g.unpacked)], block); err != nil {
		return err
	}
	entries, err := g.sorter.AddBlock(g.unpacked)
	if err != nil {
		return err
	}
	g.worker.job.handled.Add(int64(entries))
	return g.worker.yield()
}

func (s *Service) handlePull(ctx context.Context, _ transport.NodeID, conn net.Conn) {
	p := pipe{conn: conn}
	p.fail(s.servePull(ctx, &p))
}

// servePull is not paced: its reader is, and the stream pushes back.
func (s *Service) servePull(ctx context.Context, p *pipe) (err error) {
	var request pullRequest
	if err := p.receive(&request); err != nil {
		return err
	}
	j := s.find(request.Job)
	if j == nil {
		return errNoJob
	}
	tasks := make([]*task, len(request.Sources))
	for i, source := range request.Sources {
		if tasks[i], err = j.start(taskID{scanStep, source}, earlier{}); err != nil {
			return err
		}
	}
	var buffer []byte
	for _, t := range tasks {
		if err := t.wait(ctx); err != nil {
			return err
		}
		for _, block := range t.entries.blocks[request.Destination] {
			data, err := t.entries.spool.Get(block, &buffer)
			if err != nil {
				return err
			}
			if err := p.send(&chunk{Data: data}); err != nil {
				return err
			}
			fault.Reach("backfill.shuffle")
		}
		if err := p.endSeries(); err != nil {
			return err
		}
	}
	return nil
}
