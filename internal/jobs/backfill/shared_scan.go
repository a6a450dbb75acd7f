package backfill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/jobs/backfill/bulk"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/value/expr"
)

// Builds on one table share a scan. The first to arrive leads it, and names the others, its
// companions, in its polls. A node that scans a shard for the leader derives the companions' entries
// in the same pass, each as of its own snapshot, and records them as the companions' finished scans.
//
// That only saves work, and nothing depends on it. When the leader's scan has ended, well or not,
// each companion runs a scan phase of its own. It begins by asking which nodes have
// finished scans already, as a dispatcher that takes over from another does. So each build still succeeds, fails, pauses or is cancelled alone.

const (
	// gatherTimeout is how long a scan waits for other builds on its table that are on their way.
	gatherTimeout = time.Second
	gatherPoll    = 5 * time.Millisecond
	maxCompanions = 7
)

// A sharedScan is the builds that scan a table together. Service.mu guards it.
type sharedScan struct {
	leader     *dispatcher
	companions []*dispatcher
	done       chan struct{}
}

// canShareScan reports whether an index is on plain columns. An expression may take any time for
// each row, and would hold up the other builds.
func canShareScan(index *catalog.Index) bool {
	return index.Predicate == nil && !slices.ContainsFunc(index.Keys, func(key catalog.Key) bool { return key.Expr.Op != expr.Column })
}

// scanTable runs a build's scan phase, together with those of other builds if it can.
func (d *dispatcher) scanTable(ctx context.Context, b *Build) ([]nodeResult, error) {
	s := d.service
	earlierScans := func() []nodeResult {
		if b.Fresh {
			return nil
		}
		return d.findScans(ctx)
	}
	if !canShareScan(b.Index) {
		return d.runPhase(ctx, scanTask, earlierScans())
	}
	table := b.Table.Primary().ID
	shared := s.joinScan(table, d)
	if shared.leader != d {
		d.awaitLeader(ctx, shared)
		return d.runPhase(ctx, scanTask, d.findScans(ctx))
	}
	for began := time.Now(); b.Together != nil && s.buildsOn(table) < b.Together() && time.Since(began) < gatherTimeout; {
		if !async.Sleep(ctx, gatherPoll) {
			break
		}
	}
	d.leading.Store(shared)
	results, err := d.runPhase(ctx, scanTask, earlierScans())
	d.leading.Store(nil)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sharedScans[table] == shared {
		delete(s.sharedScans, table)
	}
	close(shared.done)
	return results, err
}

// findScans returns, for each shard, a node that has its scan already, or none. It has no results.
func (d *dispatcher) findScans(ctx context.Context) []nodeResult {
	ctx, cancel := context.WithTimeout(ctx, pollInterval)
	defer cancel()
	found := slices.Repeat([]nodeResult{{result: new(result)}}, len(d.shards))
	config := &d.service.config
	for _, answer := range scansMethod.CallAll(ctx, config.Transport, hosts(config.Placement, d.shards), &d.id) {
		if answer.Err != nil {
			continue
		}
		for _, shard := range answer.Reply.Shards {
			if i, ok := slices.BinarySearch(d.shards, shard); ok {
				found[i].node = answer.Node
			}
		}
	}
	return found
}

// A scansReply lists the shards that a node has scanned for a job, or is scanning.
type scansReply struct{ Shards []base.ShardID }

func (r *scansReply) Wire(c *wire.Codec) { wire.Slice(c, &r.Shards, wire.Uint[base.ShardID]) }

func (s *Service) handleScans(_ context.Context, id *jobID) (*scansReply, error) {
	reply, local := new(scansReply), s.find(*id)
	if local == nil {
		return reply, nil
	}
	local.mu.Lock()
	defer local.mu.Unlock()
	for id, t := range local.tasks {
		if id.kind == scanTask && !t.queued.Load() && (!t.ended() || t.err == nil) {
			reply.Shards = append(reply.Shards, id.shard)
		}
	}
	slices.Sort(reply.Shards)
	return reply, nil
}

// joinScan makes d a companion of the table's scan, or the leader of a new one.
func (s *Service) joinScan(table base.IndexID, d *dispatcher) *sharedScan {
	s.mu.Lock()
	defer s.mu.Unlock()
	shared := s.sharedScans[table]
	if shared == nil || len(shared.companions) == maxCompanions {
		shared = &sharedScan{leader: d, done: make(chan struct{})}
		s.sharedScans[table] = shared
	} else {
		shared.companions = append(shared.companions, d)
	}
	return shared
}

// countBuild notes that a build on a table has begun on this node, or has ended.
func (s *Service) countBuild(table base.IndexID, change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.builds[table] += change
	if s.builds[table] == 0 {
		delete(s.builds, table)
	}
}

func (s *Service) buildsOn(table base.IndexID) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.builds[table]
}

// awaitLeader returns when the leader's scan has ended, or as soon as an operator has
// paused either build, or given them different paces.
func (d *dispatcher) awaitLeader(ctx context.Context, shared *sharedScan) {
	s, began := d.service, time.Now()
	d.mu.Lock()
	d.connect(hosts(s.config.Placement, d.shards)...) // for the counters
	d.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		shared.companions = slices.DeleteFunc(shared.companions, func(c *dispatcher) bool { return c == d })
	}()
	for own := d.controls(); !own.Paused && own == shared.leader.controls(); own = d.controls() {
		select {
		case <-shared.done:
			d.mu.Lock()
			defer d.mu.Unlock()
			d.timings = append(d.timings, fmt.Sprintf("shared scan %.2fs", time.Since(began).Seconds()))
			return
		case <-ctx.Done():
			return
		case <-time.After(pollInterval):
		}
	}
}

// companionSpecs describes the builds for which d scans too.
func (d *dispatcher) companionSpecs() (specs []jobSpec) {
	shared := d.leading.Load()
	if shared == nil {
		return nil
	}
	d.service.mu.Lock()
	companions := slices.Clone(shared.companions)
	d.service.mu.Unlock()
	for _, c := range companions {
		specs = append(specs, c.spec())
	}
	return specs
}

// takeCompanions chooses the companions that w's scan will serve, and makes the table show their
// snapshots too. It leaves out those that have this shard's scan already, and those for whose
// blocks there is no memory.
func (w *worker) takeCompanions(table *source) error {
	w.companions = nil
	period := store.Period{First: w.local.id.Snapshot, Last: w.local.id.Snapshot}
	room := w.local.service.taskMemory/(len(w.local.layout.Live())*bulk.MinBlockBytes) - 1
	for _, id := range w.local.companionIDs() {
		c := w.local.service.find(id)
		if c != nil && len(w.companions) < room && !c.hasScan(w.shard) && table.isPinned(id) {
			w.companions = append(w.companions, c)
			period = store.Period{First: min(period.First, id.Snapshot), Last: max(period.Last, id.Snapshot)}
		}
	}
	if len(w.companions) == 0 {
		return nil
	}
	return table.cover(period)
}

// serveCompanions hands each companion its entries. A pin that has ended never comes back, so one
// that holds both before and after the scan has held throughout.
func (w *worker) serveCompanions(table *source, totals []bulk.Totals, entries []*partition) {
	for i, c := range w.companions {
		scan := &task{cancel: func(error) {}, done: make(chan struct{}), entries: entries[i], result: result{Rows: totals[i].Rows, Digest: totals[i].Digest}}
		close(scan.done)
		if totals[i].Failed || !table.isPinned(c.id) || !c.adoptScan(w.shard, scan) {
			entries[i].close()
		}
	}
}

func (s *source) isPinned(id jobID) bool {
	return s.withReplica(id, func() error { return nil }) == nil
}

func (local *localWork) companionIDs() []jobID {
	if ids := local.companions.Load(); ids != nil {
		return *ids
	}
	return nil
}

func (local *localWork) hasScan(shard base.ShardID) bool {
	local.mu.Lock()
	defer local.mu.Unlock()
	return local.tasks[taskID{scanTask, shard}] != nil
}

// adoptScan records a scan that another job has made for this one, and reports whether it was wanted.
func (local *localWork) adoptScan(shard base.ShardID, scan *task) bool {
	local.mu.Lock()
	defer local.mu.Unlock()
	id := taskID{scanTask, shard}
	if local.ctx.Err() != nil || local.tasks[id] != nil {
		return false
	}
	local.tasks[id] = scan
	return true
}
