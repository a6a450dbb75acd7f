// Package backfill does the work that reads a whole table on behalf of one
// index: building it, checking it, and looking for duplicates in it.
//
// A build goes in three phases of one task for each shard. The job's owner hands
// the tasks out through relays (owner.go), and sees only their totals:
//
//	scan    a replica of the shard reads the table at the snapshot S, derives
//	        the entries, and files them by the shard that they belong on
//	load    a replica of the shard pulls its entries from every scanner, sorts
//	        them into SST files, and has all replicas ingest those
//	verify  a replica of the shard reads the stored index back
//
// A large shard's task takes as many cores as the pace grants (crew.go).
//
// Reading is done by a store.Sweep, which needs the node's memtable flushed.
// That is why verifying is a phase of its own: all its tasks share one flush.
//
// Invariants:
//
//   - Every entry is stamped S. A later write or deletion outranks it, so a
//     build takes no locks, and cannot overwrite, miss or resurrect a row.
//   - A task's result depends only on its shard and on S. So it may run on any
//     replica, twice, or on two at once; and an entry may arrive twice.
//   - A build succeeds only if every shard was scanned, and the count and hash
//     of the stored index at S equal those derived from the table.
//   - All jobs on a node share one memory budget, and what a node holds or
//     sends grows with the number of shards, not with its square.
//   - While all is well, a shuffle opens no connection, and a node makes one
//     call to each other node, and one more for each full page (pull.go).
//   - Temporary data ends with its job, with its owner's silence, or with the
//     process.
package backfill

import (
	"context"
	"os"
	"runtime"
	"sync"

	"ledgerline/internal/pace"
	"ledgerline/internal/shard"
	"ledgerline/internal/spool"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/txn"
)

// A worker's buffers take between these many bytes. The least is where sorting
// stops getting faster; the most lets a very large shard merge in one pass.
const (
	leastTaskMemory = 4 << 20
	mostTaskMemory  = 32 << 20
)

// Placement says which nodes hold which shards.
type Placement interface {
	Shards() int
	ShardOf(hash uint64) store.ShardID
	Replicas(store.ShardID) []transport.NodeID // the preferred leader first
}

// Config is what a Service stands on.
type Config struct {
	Dir       string // for temporary files; emptied at the start
	Memory    int64  // bytes, for all jobs together
	Transport *transport.Transport
	Placement Placement
	Store     *store.Store
	Shards    *shard.Host
	Txns      *txn.DB
}

// A Service does one node's share of every job, and owns the jobs that are
// started on it.
type Service struct {
	config     Config
	ctx        context.Context
	cancel     context.CancelFunc
	governor   *pace.Governor
	space      *spool.Space
	taskMemory int
	// A sort may wait for a scan, so the two must not wait for the same slots.
	scanSlots, sortSlots *slots

	mu         sync.Mutex
	jobs       map[jobID]*job
	background sync.WaitGroup // added to under mu, and not once ctx has ended
}

// Open starts a Service, which the caller must close.
func Open(config Config) (*Service, error) {
	if err := os.RemoveAll(config.Dir); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(config.Dir, 0o700); err != nil {
		return nil, err
	}
	// Half of the memory keeps entries off the disk. The other half is the
	// tasks': a scan and a sort for each slot, and as much again as a sort for
	// the files that it writes.
	forTasks := int(config.Memory / 2 / 3)
	parallel := min(max(forTasks/leastTaskMemory, 1), runtime.GOMAXPROCS(0))
	s := &Service{
		config:     config,
		space:      spool.NewSpace(config.Dir, config.Memory/2),
		taskMemory: min(forTasks/parallel, mostTaskMemory),
		scanSlots:  newSlots(parallel),
		sortSlots:  newSlots(parallel),
		jobs:       make(map[jobID]*job),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.governor = pace.NewGovernor(s.ctx)
	config.Store.PaceBy(s.governor)
	pollMethod.Handle(config.Transport, s.handlePoll)
	discardMethod.Handle(config.Transport, s.handleDiscard)
	roomMethod.Handle(config.Transport, s.handleRoom)
	pullMethod.Handle(config.Transport, s.handlePull)
	copyStream.Handle(config.Transport, s.handleCopy)
	return s, nil
}

// Close stops this node's share of every job, and waits until it has stopped.
func (s *Service) Close() {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	s.background.Wait()
}
