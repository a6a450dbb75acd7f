package backfill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
)

const (
	// maxDeliveries is how many times a load tries to copy its files to the replicas. Then the
	// task fails, and its next try writes the files again.
	maxDeliveries = 20
	// Once enough replicas have the files, the load waits for the others for half as long as the copying has taken so
	// far, and at least minCopyGrace. That is worth a short wait, because a replica that lacks the files when the log
	// records them appends nothing until it has them.
	minCopyGrace = 250 * time.Millisecond
	// replicasPoll is how often a delivery that waits looks whether the shard has another leader, or other replicas.
	replicasPoll = 2 * time.Second
)

// stallTimeout is how long a copy that the load has not waited for may make no progress. Until then it is preferred to
// the replica's fetching the entries, which takes several times as long.
func stallTimeout() time.Duration {
	if fault.On("backfill.patient-copies") {
		return time.Hour
	}
	return 3 * time.Second
}

var errTooFewHolders = errors.New("too few replicas have the entries")

// An sstSet names the SST files that hold one build's entries for one shard. A replica ingests them atomically.
type sstSet struct {
	Shard    base.ShardID
	Index    base.IndexID
	Snapshot base.Timestamp
}

func (p *sstSet) Wire(c *wire.Codec) {
	wire.Uint(c, &p.Shard)
	wire.Uint(c, &p.Index)
	wire.Int(c, &p.Snapshot)
}

// holders records which replicas of a shard have ingested an SST set.
type holders struct {
	self, leader base.NodeID
	replicas     []base.NodeID
	have         map[base.NodeID]bool
}

// enough reports whether the SST set may now be recorded in the Raft log. The leader must have it,
// or it refuses the entry. A majority must have it, or the shard's writes would wait while they
// fetched it. And this node must have it, because it is the likeliest to verify it.
func (h *holders) enough() bool {
	count := 0
	for _, node := range h.replicas {
		if h.have[node] {
			count++
		}
	}
	return count > len(h.replicas)/2 && h.have[h.leader] && h.have[h.self]
}

// findReplicas asks the shard who its replicas are now.
func (w *worker) findReplicas(have map[base.NodeID]bool) (*holders, error) {
	status, err := w.Txns.Status(w.ctx, w.shard)
	if err != nil {
		return nil, err
	}
	return &holders{self: w.Transport.Self(), leader: status.Node, replicas: status.Replicas, have: have}, nil
}

// reuseSSTSet records in the Raft log an SST set that an earlier try has already copied to enough
// replicas, and reports whether there was one.
func (w *worker) reuseSSTSet(p sstSet) (done bool, err error) {
	if held, err := w.Shards.HasSSTSet(p.Shard, p.Index, p.Snapshot); !held {
		return false, err
	}
	h, err := w.findReplicas(make(map[base.NodeID]bool))
	if err != nil {
		return false, err
	}
	w.refreshHolders(p, h, h.replicas)
	if !h.enough() {
		return false, nil
	}
	return true, w.Txns.MarkIngested(w.ctx, p.Shard, p.Index)
}

// refreshHolders asks the nodes whether they have an SST set, and counts only those that say so.
func (w *worker) refreshHolders(p sstSet, h *holders, nodes []base.NodeID) {
	clear(h.have)
	for _, node := range w.Shards.SSTSetHolders(w.ctx, p.Shard, p.Index, p.Snapshot, nodes) {
		h.have[node] = true
	}
}

// A delivery is the copies of one SST set. Unlike its task, it may outlast the job.
type delivery struct {
	set     sstSet
	dir     string // which it removes when it ends
	files   []string
	ctx     context.Context
	cancel  context.CancelFunc
	copying map[base.NodeID]bool
	ended   chan copyOutcome
	sent    atomic.Int64 // bytes
}

type copyOutcome struct {
	node base.NodeID
	err  error
}

// end waits for the copies that are under way, and removes the files.
func (d *delivery) end() {
	for range len(d.copying) {
		<-d.ended
	}
	d.cancel()
	_ = os.RemoveAll(d.dir) // or else the node's next start does
}

// endLater lets the copies go on in the background, for as long as they make progress. It reports false if the Service is closing.
func (s *Service) endLater(d *delivery) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	go cancelWhenStalled(d.ctx, d.cancel, &d.sent, stallTimeout())
	s.background.Go(d.end)
	return true
}

// distribute has the replicas ingest the files of an SST set, and then records it in the Raft log. It takes
// over the files' directory.
func (w *worker) distribute(p sstSet, dir string, files []string) (err error) {
	defer addSince(&w.times.Copying, time.Now())
	ctx, s := w.ctx, w.local.service
	d := &delivery{set: p, dir: dir, files: files, copying: make(map[base.NodeID]bool), ended: make(chan copyOutcome)}
	d.ctx, d.cancel = context.WithCancel(s.ctx)
	recorded := false
	defer func() {
		if !recorded || len(d.copying) == 0 || !s.endLater(d) {
			d.cancel()
			d.end()
		}
	}()
	have := make(map[base.NodeID]bool)
	for range maxDeliveries {
		var h *holders
		if h, err = w.findReplicas(have); err != nil {
			return err
		}
		if err = w.deliver(h, d); err == nil {
			fault.Reach("backfill.ingested")
			err = w.markIngested(p, h)
		}
		if err == nil || isPermanent(err) || ctx.Err() != nil {
			break
		}
		async.Sleep(ctx, retryPause)
	}
	recorded = err == nil
	return err
}

// markIngested records an SST set in the Raft log. It fails if too many replicas have lost the set
// since they ingested it, with their disks or to a Raft snapshot.
func (w *worker) markIngested(p sstSet, h *holders) error {
	holding := slices.DeleteFunc(slices.Clone(h.replicas), func(node base.NodeID) bool { return !h.have[node] })
	w.refreshHolders(p, h, holding)
	if !h.enough() {
		return errTooFewHolders
	}
	return w.Txns.MarkIngested(w.ctx, p.Shard, p.Index)
}

// deliver copies the files to all the replicas that lack them, side by side. It returns nil once enough have
// them, and may leave other copies under way. A copy that is needed may take any time, so deliver keeps asking which are needed.
func (w *worker) deliver(h *holders, d *delivery) error {
	began := time.Now()
	startCopies := func() {
		for _, node := range h.replicas {
			if !h.have[node] && !d.copying[node] {
				d.copying[node] = true
				go func() {
					d.ended <- copyOutcome{node, contain.Run(func() error { return w.local.copyTo(d.ctx, node, d) })}
				}()
			}
		}
	}
	var grace <-chan time.Time
	failure := errTooFewHolders
	for startCopies(); len(d.copying) > 0; {
		if h.enough() && grace == nil {
			grace = time.After(max(time.Since(began)/2, minCopyGrace))
		}
		select {
		case o := <-d.ended:
			delete(d.copying, o.node)
			h.have[o.node] = o.err == nil
			if o.err != nil {
				failure = fmt.Errorf("copying entries to node %d: %w", o.node, o.err)
			}
			if isPermanent(o.err) {
				return failure
			}
		case <-grace:
			return nil
		case <-time.After(replicasPoll):
			if h.enough() {
				continue
			}
			if now, err := w.findReplicas(h.have); err == nil {
				*h = *now
				startCopies()
			}
		case <-w.ctx.Done():
			return context.Cause(w.ctx)
		}
	}
	if h.enough() {
		return nil
	}
	return failure
}

// cancelWhenStalled ends ctx after the first period in which progress does not change.
func cancelWhenStalled(ctx context.Context, cancel func(), progress *atomic.Int64, period time.Duration) {
	defer cancel()
	for seen := int64(-1); ctx.Err() == nil && progress.Load() != seen; {
		seen = progress.Load()
		async.Sleep(ctx, period)
	}
}
