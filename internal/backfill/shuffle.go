package backfill

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/minio/minlz"
	"golang.org/x/sync/errgroup"

	"ledgerline/internal/extsort"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

const (
	// maxPulls is how many nodes a destination pulls from at once: enough to
	// hide a round trip, or a node that is silent and one that is still scanning.
	maxPulls = 4
	// maxPullTries lets each of three replicas fail twice before the task does.
	maxPullTries = 6
	// contactCost is about the CPU that it takes to ask one more node for a few
	// entries. Most is the kernel's, and the pace would not see it: hundreds of
	// nodes would then all call each other as fast as they could.
	contactCost = 250 * time.Microsecond
)

// withEntries gathers the shard's entries from every scan, and hands use
// the sorter that has them.
func (w *worker) withEntries(scanners []transport.NodeID, use func(*extsort.Sorter) error) error {
	service := w.job.service
	if err := w.occupy(service.sortSlots); err != nil {
		return err
	}
	defer w.vacate()
	sorter := extsort.New(extsort.Config{Memory: service.taskMemory, Space: service.space, Yield: w.yield})
	defer sorter.Close()
	if len(scanners) > 0 {
		g := gatherer{worker: w, scanners: scanners}
		if err := g.gather(sorter); err != nil {
			return err
		}
	}
	return use(sorter)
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
	worker     *worker
	scanners   []transport.NodeID // by source
	spareBytes int                // see pullRequest
	pages      chan *page         // from the pulls
}

// gather succeeds only when the sources that it has received tile the table.
func (g *gatherer) gather(sorter *extsort.Sorter) error {
	w := g.worker
	sources := g.plan(allShards(w.Placement), 0)
	// In any one order, all destinations would fall on the same node together.
	nodes := slices.Collect(maps.Keys(sources))
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	// What waits for the node's other destinations takes no more memory than a task.
	g.spareBytes = min(pageBytes, w.job.service.taskMemory/len(nodes))
	g.pages = make(chan *page)

	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	var failure error
	go func() {
		defer close(g.pages)
		pulls, ctx := errgroup.WithContext(ctx)
		pulls.SetLimit(maxPulls)
		for _, node := range nodes {
			pulls.Go(func() error { return g.fetch(ctx, node, sources[node], 0) })
		}
		failure = pulls.Wait()
	}()
	if err := w.withSorter(sorter, func(w *worker, own *extsort.Sorter) error { return w.sortPages(g.pages, own) }); err != nil {
		return err
	}
	return failure
}

// withSorter is withCrew for work on w's sorter, of which each helper gets a fork.
func (w *worker) withSorter(sorter *extsort.Sorter, shift func(*worker, *extsort.Sorter) error) error {
	return w.withCrew(func(member *worker) error {
		if member == w {
			return shift(w, sorter)
		}
		return shift(member, sorter.Fork(member.yield))
	})
}

// sortPages is one worker's shift. Entries that fit in one buffer stay there, and get no helper.
func (w *worker) sortPages(pages <-chan *page, sorter *extsort.Sorter) error {
	var unpacked []byte
	for !w.dismissed() {
		var p *page
		if w.spent.Pulling += w.pace.Idle(func() { p = <-pages }); p == nil {
			break
		}
		if sorter.Runs() > 0 {
			w.recruit()
		}
		if p.contact {
			w.pace.Spend(contactCost)
		}
		for _, b := range p.Blocks {
			if err := w.unpack(b.Data, &unpacked, sorter); err != nil {
				return err
			}
		}
		if err := w.yield(); err != nil {
			return err
		}
	}
	if sorter.Runs() == 0 {
		return nil
	}
	return sorter.Flush()
}

// plan groups sources by the node to ask after some failures.
//
// When a scanner fails, the next candidate is asked, and scans on demand. All
// destinations try the candidates in the same order, so it scans only once.
func (g *gatherer) plan(sources []store.ShardID, failures int) map[transport.NodeID][]store.ShardID {
	byNode := make(map[transport.NodeID][]store.ShardID)
	for _, source := range sources {
		node := g.scanners[source]
		if failures > 0 {
			nodes := candidates(g.worker.Placement, source, node)
			node = nodes[failures%len(nodes)]
		}
		byNode[node] = append(byNode[node], source)
	}
	return byNode
}

// fetch gets the sources' entries from a node, or else from their other replicas.
func (g *gatherer) fetch(ctx context.Context, node transport.NodeID, sources []store.ShardID, failures int) error {
	err := g.pull(ctx, node, sources)
	if err == nil || isFinal(err) || ctx.Err() != nil {
		return err
	}
	if failures++; failures == maxPullTries {
		return fmt.Errorf("pulling entries from node %d: %w", node, err)
	}
	others, ctx := errgroup.WithContext(ctx)
	for node, sources := range g.plan(sources, failures) {
		others.Go(func() error { return g.fetch(ctx, node, sources, failures) })
	}
	return others.Wait()
}

// pull hands the crew one page after another. The crew keeps to the pace,
// and so do the calls.
func (g *gatherer) pull(ctx context.Context, node transport.NodeID, sources []store.ShardID) error {
	j := g.worker.job
	request := pullRequest{Job: j.id, Sources: sources, Destination: g.worker.shard, SpareBytes: g.spareBytes}
	p, err := j.firstPage(ctx, node, request)
	if err != nil {
		return err
	}
	for {
		select {
		case g.pages <- p:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if p.Next == nil {
			return nil
		}
		request.After = *p.Next
		reply, err := j.pull(ctx, node, &request)
		if err != nil {
			return err
		}
		p = &reply.Page
	}
}

// unpack sorts the entries of a block that seal made.
func (w *worker) unpack(block []byte, buffer *[]byte, sorter *extsort.Sorter) (err error) {
	if *buffer, err = minlz.Decode((*buffer)[:cap(*buffer)], block); err != nil {
		return err
	}
	entries, err := sorter.AddBlock(*buffer)
	if err != nil {
		return err
	}
	w.job.handled.Add(int64(entries))
	return w.yield()
}
