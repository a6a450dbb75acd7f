package backfill

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/jobs/backfill/bulk"
	"ledgerline/internal/resource/pace"
)

const (
	// maxPulls is how many nodes a destination pulls from at once. It is enough to hide a round
	// trip while one node is unreachable and another is still scanning.
	maxPulls = 4
	// maxPullTries lets each of three replicas fail twice before the task does.
	maxPullTries = 6
	// firstCallCost is about the CPU time that a first call to a node takes. Most of it is spent in
	// the kernel, where the pace does not see it. Unless it is charged, hundreds of nodes all call
	// each other as fast as they can.
	firstCallCost = 250 * time.Microsecond
	// sortPoll is how often the sort that is next looks whether the CPU share has grown.
	sortPoll = 25 * time.Millisecond
	// pausePoll is how often a sort that waits for a page looks whether its job is paused.
	pausePoll = 200 * time.Millisecond
)

var errUnreachable = errors.New("the dispatcher cannot reach the node")

// withEntries gathers the shard's entries from every scan into a sort of w's session, and then
// calls use.
func (w *worker) withEntries(scanners []base.NodeID, use func() error) error {
	if err := w.beginSort(); err != nil {
		return err
	}
	defer w.local.endSort()
	if err := w.acquireFirstSlot(w.local.service.sortSlots); err != nil {
		return err
	}
	defer w.releaseSlot()
	if err := w.openSession(); err != nil {
		return err
	}
	defer w.closeSession()
	if err := w.session.BeginSort(); err != nil {
		return err
	}
	if len(scanners) > 0 {
		g := gatherer{worker: w, scanners: scanners, sort: w.session}
		if err := g.gather(); err != nil {
			return err
		}
	}
	return use()
}

// beginSort waits until the CPU share has a core for another of the job's sorts, and counts that
// sort. Sorts that took turns on a core would all end together, and the core would then be idle
// while their files were copied.
func (w *worker) beginSort() error {
	defer w.queue()()
	local := w.local
	select {
	case local.nextSort <- struct{}{}:
		defer func() { <-local.nextSort }()
	case <-w.ctx.Done():
		return context.Cause(w.ctx)
	}
	for int(local.sorts.Load()) >= sortsFor(w.coresFor(local.service.sortSlots)) {
		select {
		case <-local.sortEnded:
		case <-time.After(sortPoll):
		case <-w.ctx.Done():
			return context.Cause(w.ctx)
		}
	}
	local.sorts.Add(1)
	return nil
}

func (local *localWork) endSort() {
	local.sorts.Add(-1)
	select {
	case local.sortEnded <- struct{}{}:
	default:
	}
}

// sortsFor leaves half of many cores to helpers. Sorts then end in turn, and their files are not all copied in one burst.
func sortsFor(cores int) int { return max(1, min(cores, 2), (cores+1)/2) }

// A gatherer pulls one destination's entries into a sorter.
type gatherer struct {
	worker     *worker
	sort       *bulk.Session // the worker's
	scanners   []base.NodeID // by source
	spareBytes int           // see pullRequest
	pages      chan *page    // from the pulls
}

// gather adds the destination's entries to the sort. It succeeds only once it has those of every source shard.
func (g *gatherer) gather() error {
	w := g.worker
	sources := g.plan(w.local.layout.Live(), 0)
	// If all destinations used the same order, they would all pull from the same node at once.
	nodes := slices.Collect(maps.Keys(sources))
	rand.Shuffle(len(nodes), func(i, local int) { nodes[i], nodes[local] = nodes[local], nodes[i] })
	// The pages that are kept for this node's other destinations take no more memory than one task.
	g.spareBytes = min(pageBytes, w.local.service.taskMemory/len(nodes))
	g.pages = make(chan *page)

	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	var failure error
	go func() {
		defer close(g.pages)
		pulls, ctx := contain.WithContext(ctx)
		pulls.SetLimit(maxPulls)
		for _, node := range nodes {
			pulls.Go(func() error { return g.fetch(ctx, node, sources[node], 0) })
		}
		failure = pulls.Wait()
	}()
	if err := w.withForks(func(w *worker) error { return w.sortPages(g.pages) }); err != nil {
		return err
	}
	return failure
}

// withForks is withPool for work on the sort of w's session. Each helper gets a fork of that.
func (w *worker) withForks(loop func(*worker) error) error {
	original := w.session
	return w.withPool(func(member *worker) (err error) {
		if member != w {
			if member.session, err = original.Fork(member.supervise); err != nil {
				return err
			}
			defer member.closeSession()
		}
		return loop(member)
	})
}

// sortPages is one worker's loop of adding pages to the sort. It adds helpers only once the
// entries have overflowed one buffer.
func (w *worker) sortPages(pages <-chan *page) error {
	for !w.shouldStop() {
		began := time.Now()
		p, err := w.nextPage(pages)
		w.times.Pulling += time.Since(began)
		if err != nil {
			return err
		}
		if p == nil {
			break
		}
		if w.session.Result.Runs > 0 {
			w.addHelper()
		}
		use := pace.Use{}
		if p.firstCall {
			use.CPU = firstCallCost
		}
		w.pace.Account(w.ctx, use, w.local.fullPace.Load())
		if err := w.addPage(p); err != nil {
			return err
		}
	}
	if w.session.Result.Runs == 0 {
		return nil
	}
	return w.session.Flush()
}

func (w *worker) addPage(p *page) error {
	if p.feed == nil {
		return w.session.Add(p.blockData(), p.extents)
	}
	receipt, err := w.session.AddFrom(p.feed)
	if err == nil {
		p.receipts <- receipt
	}
	return err
}

// nextPage returns nil after the last. It yields if the job is paused, since a page may wait for a scan that the pause has stopped.
func (w *worker) nextPage(pages <-chan *page) (*page, error) {
	for {
		select {
		case p := <-pages:
			return p, nil
		case <-time.After(pausePoll):
		}
		if w.local.resumed.Load() == nil {
			continue
		}
		if err := w.yield(); err != nil {
			return nil, err
		}
	}
}

// plan groups sources by the node to ask after some failures.
//
// When a scanner fails, the next candidate is asked, and scans on demand. All
// destinations try the candidates in the same order, so it scans only once. They pass over a node
// that the dispatcher cannot reach, because each call to it may take seconds to fail.
func (g *gatherer) plan(sources []base.ShardID, failures int) map[base.NodeID][]base.ShardID {
	byNode := make(map[base.NodeID][]base.ShardID)
	for _, source := range sources {
		node := g.scanners[source]
		if failures > 0 || g.worker.local.isUnreachable(node) {
			nodes := candidates(g.worker.Placement, source, node)
			if reachable := slices.DeleteFunc(slices.Clone(nodes), g.worker.local.isUnreachable); len(reachable) > 0 && len(reachable) < len(nodes) {
				node = reachable[max(0, failures-1)%len(reachable)]
			} else {
				node = nodes[failures%len(nodes)]
			}
		}
		byNode[node] = append(byNode[node], source)
	}
	return byNode
}

// fetch gets the sources' entries from a node, or else from their other replicas.
func (g *gatherer) fetch(ctx context.Context, node base.NodeID, sources []base.ShardID, failures int) error {
	err := errUnreachable
	if failures > 0 || !g.worker.local.isUnreachable(node) {
		err = g.pull(ctx, node, sources)
	}
	if err == nil || isPermanent(err) || errors.Is(err, bulk.ErrLost) || ctx.Err() != nil {
		return err
	}
	failures++
	if failures == maxPullTries {
		return fmt.Errorf("pulling entries from node %d: %w", node, err)
	}
	others, ctx := contain.WithContext(ctx)
	for node, sources := range g.plan(sources, failures) {
		others.Go(func() error { return g.fetch(ctx, node, sources, failures) })
	}
	return others.Wait()
}

// pull fetches one page after another, and hands each to the worker pool. It waits until a paced
// worker takes the page, so the calls are paced too.
func (g *gatherer) pull(ctx context.Context, node base.NodeID, sources []base.ShardID) error {
	local := g.worker.local
	request := pullRequest{Job: local.id, Sources: sources, Destination: g.worker.shard, SpareBytes: g.spareBytes}
	request.MayFeed = node != g.worker.Transport.Self() && g.worker.Version() >= wire.V7
	p, err := local.firstPage(ctx, node, request)
	if err != nil {
		return err
	}
	for request.MayFeed = false; ; {
		if p.NeedsFeed {
			// Pages take over from a feed that fails, from the start: they have their retries, and any route.
			if err := g.feed(ctx, node, sources); err == nil || errors.Is(err, bulk.ErrLost) || ctx.Err() != nil {
				return err
			}
			fault.Reach("backfill.feed-failed")
		} else if err := g.deliver(ctx, p); err != nil || p.Next == nil {
			return err
		} else {
			request.After = *p.Next
		}
		reply, err := local.pull(ctx, node, &request)
		if err != nil {
			return err
		}
		p = &reply.Page
	}
}

func (g *gatherer) deliver(ctx context.Context, p *page) error {
	select {
	case g.pages <- p:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
