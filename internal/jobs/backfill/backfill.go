// Package backfill is the distributed backfill of an F1-style online index build. It
// scans a table at one MVCC snapshot, shuffles and sorts the index entries, and adds
// them to the store by SST ingestion. The same machinery checks an index against its
// table (check.go), finds duplicates in it (duplicates.go) and samples a table (estimate.go).
// In this package a job is one such operation across the cluster: a build, or one of those three
// read-only jobs. One index job of package change may run several of them.
//
// # The path of a build
//
// Package change chooses a snapshot S for a CREATE INDEX,
// pins it on every shard, and calls Service.Build (build.go). The node that makes this
// call runs the job's dispatcher. That goes through three phases, each with one task for each
// shard. It assigns a task to one of the shard's replicas (phase.go) by listing it
// in the poll that it keeps sending to every node (dispatcher.go, poll.go).
//
//  1. Scan (scan.go). The replica reads its part of the table at S, from Pebble's files and a
//     copy of its memtable (source.go). It derives each row's index entry, and keeps the
//     entries, partitioned by the shard that they belong on (partition.go). Builds on one table
//     share this pass (shared_scan.go).
//  2. Load (load.go). The replica pulls its shard's entries from every scanner
//     (shuffle.go, pull.go, feed.go), sorts them, and writes them as SST files with the
//     timestamp S. These files are the shard's SST set. It copies them to the other
//     replicas (distribute.go, copy.go), and each ingests them with shard.Host.Ingest.
//     Then one small Raft entry records that the shard has the set.
//  3. Verify (verify.go). The replica reads the stored index back at S, and returns its
//     count and hash. A node begins this by itself as soon as its own replica has the set, so
//     the phase mostly collects results.
//
// A task that still waits for its turn goes to a replica that has run out of work (steal.go). One
// that fails, is slow (stragglers.go, tail.go) or is on a disk that hangs goes to another replica too. A task is run by a worker, or
// by several if it is large (worker_pool.go). A worker only directs the work:
// whatever costs CPU for each row, and the copying of the files, is done by package bulk, in a process of its own. Both keep to
// the shares of package pace.
//
// # Invariants
//
//   - Every entry has the timestamp S. A later write or deletion is a newer MVCC version,
//     so a build takes no locks, and cannot overwrite, miss or resurrect a row.
//   - A task's result depends only on its shard and on S. So it may run on any
//     replica, twice, or on two at once; and an entry may arrive twice.
//   - A build succeeds only if every shard was scanned, and the count and hash
//     of the stored index at S equal those derived from the table.
//   - All jobs on a node share one memory budget: a worker holds buffers while it
//     holds a slot, and it holds at most one. What a node holds or sends grows with
//     the number of shards, not with its square.
//   - A shuffle opens a connection only for feedBytes or more. Otherwise a node makes one call to
//     each other node, and one more for each full page.
//   - Temporary data is deleted when its job ends, when no dispatcher has polled for
//     orphanTimeout, or when the process exits.
//
// Service.mu, localWork.mu and dispatcher.mu are never held together.
package backfill

import (
	"context"
	"math"
	"os"
	"sync"

	"ledgerline/internal/base"
	"ledgerline/internal/base/machine"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/jobs/backfill/bulk"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/resource/pace"
	"ledgerline/internal/resource/quota"
	"ledgerline/internal/storage/spool"
	"ledgerline/internal/storage/store"
)

// These bound the bytes that one worker's buffers take. Sorting gets no faster above the minimum.
// The maximum lets a very large shard be merged in one pass.
const (
	minTaskMemory = 4 << 20
	maxTaskMemory = 32 << 20
)

// Placement says which nodes hold which shards.
type Placement interface {
	Layout() *hashspace.Layout
	Replicas(base.ShardID) []base.NodeID // the preferred leader first
}

// Config holds a Service's settings and dependencies.
type Config struct {
	Dir        string       // for temporary files; emptied at the start
	Memory     int64        // bytes, for all jobs together
	ExprMemory *quota.Quota // bounds the memory for evaluating index expressions; nil has no limit
	Transport  *transport.Transport
	Placement  Placement
	Store      *store.Store
	Shards     *shard.Host
	Txns       *txn.DB
	Version    func() wire.Version // the cluster's

	WorkerCommand []string // see bulk.Config
}

// A Service runs one node's tasks of every job, and dispatches the jobs that are started on it.
type Service struct {
	config        Config
	ctx           context.Context
	cancel        context.CancelFunc
	governor      *pace.Governor
	workers       *bulk.Workers
	space         *spool.Space  // for partitions
	dirty         *quota.Quota  // bounds the bytes of block files that are only in the page cache
	writingBack   chan struct{} // a semaphore: see writeBackLater
	readingBlocks chan struct{} // a semaphore: see maxBlockReaders
	taskMemory    int
	// A sort may wait for a scan, so sharing one set of slots could deadlock.
	scanSlots, sortSlots *slots
	copyTurns            sync.Map // a semaphore for each node: see maxCopies

	mu          sync.Mutex
	jobs        map[jobID]*localWork
	builds      map[base.IndexID]int         // that this node dispatches, by the table's primary index
	sharedScans map[base.IndexID]*sharedScan // likewise
	background  sync.WaitGroup               // added to under mu, and not once ctx has ended
}

// Open starts a Service, which the caller must close.
func Open(config Config) (*Service, error) {
	if err := os.RemoveAll(config.Dir); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(config.Dir, 0o700); err != nil {
		return nil, err
	}
	// A third of the memory keeps the partitions' spools off the disk, and another third sorted runs. The
	// buffers of scans and of sorts share the rest equally.
	forSpool, forTasks := config.Memory/3, int(config.Memory/6)
	parallel := min(max(forTasks/minTaskMemory, 1), machine.Current().Cores())
	s := &Service{
		config:        config,
		space:         spool.NewJobSpace(config.Dir, forSpool),
		dirty:         quota.New(config.Memory),
		writingBack:   make(chan struct{}, 1),
		readingBlocks: make(chan struct{}, maxBlockReaders),
		taskMemory:    min(forTasks/parallel, maxTaskMemory),
		scanSlots:     newSlots(parallel),
		sortSlots:     newSlots(parallel),
		jobs:          make(map[jobID]*localWork),
		builds:        make(map[base.IndexID]int),
		sharedScans:   make(map[base.IndexID]*sharedScan),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.governor = pace.NewGovernor(s.ctx)
	limits := bulk.Limits{Dir: config.Dir, Sessions: 2 * parallel, Memory: s.taskMemory, SpoolMemory: forSpool, ExprMemory: math.MaxInt64}
	if config.ExprMemory != nil {
		limits.ExprMemory = config.ExprMemory.Limit()
	}
	s.workers = bulk.NewWorkers(s.ctx, bulk.Config{
		Limits: limits, Command: config.WorkerCommand, Governor: s.governor, Exprs: config.ExprMemory,
	})
	config.Store.PaceBy(s.governor)
	pollMethod.Handle(config.Transport, s.handlePoll)
	discardMethod.Handle(config.Transport, s.handleDiscard)
	diskSpaceMethod.Handle(config.Transport, s.handleDiskSpace)
	scansMethod.Handle(config.Transport, s.handleScans)
	pullMethod.Handle(config.Transport, s.handlePull)
	feedStream.Handle(config.Transport, s.handleFeed)
	copyStream.Handle(config.Transport, s.handleCopy)
	return s, nil
}

// Close stops this node's tasks of every job, and waits until they have stopped.
func (s *Service) Close() {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	s.background.Wait()
	s.workers.Wait()
}

// NewPacedWorker returns a worker for other bulk work, which then shares the builds' CPU.
func (s *Service) NewPacedWorker() *pace.Worker { return s.governor.NewWorker() }
