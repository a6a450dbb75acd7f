package backfill

import (
	"context"
	"errors"
	"sync"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/backfill/bulk"
	"ledgerline/internal/storage/store"
)

// replicaTimeout is how long a replica may take to reach the snapshot before
// the task goes to another.
const replicaTimeout = 3 * time.Second

var errBehind = errors.New("the replica has not caught up with the snapshot")

// A source is one index on this node's replica of a shard, divided into segments. Several workers
// can read it, and each segment goes to one of them.
type source struct {
	worker *worker
	ctx    context.Context // the task's
	index  base.IndexID
	// life ends when the replica closes. A replica that took its place may not have caught up.
	life context.Context
	scan *store.SSTScan
}

// openSource waits until this node's replica has reached the job's snapshot, and then calls
// prepare, unless that is nil.
func (w *worker) openSource(index base.IndexID, prepare func() error) (s *source, err error) {
	defer addSince(&w.times.CatchingUp, time.Now())
	s = &source{worker: w, ctx: w.ctx, index: index}
	if s.life, err = w.Shards.Lifetime(w.shard); err != nil {
		return nil, err
	}
	if prepare == nil {
		prepare = func() error { return nil }
	}
	if err := s.withReplica(w.local.id, prepare); err != nil {
		return nil, err
	}
	return s, s.cover(store.Period{First: w.local.id.Snapshot, Last: w.local.id.Snapshot})
}

// cover makes the source's segments show what is visible in a period. None may have been read yet.
func (s *source) cover(period store.Period) (err error) {
	w := s.worker
	s.scan, err = w.Store.NewSSTScan(w.shard, s.index, period, func(describe func() error) error { return s.withReplica(w.local.id, describe) })
	return err
}

// readSegments has w's session process one segment after another, while any are left and w should
// not stop. If w is in no pool, they come in order.
func (w *worker) readSegments(s *source, process func(*bulk.Session, *store.Segment) error) error {
	for s.scan.More() && !w.shouldStop() {
		err := s.scan.ReadNext(w.ctx, func(segment *store.Segment) error {
			if err := w.openSession(); err != nil {
				return err
			}
			if s.scan.More() {
				w.addHelper()
			}
			return process(w.session, segment)
		})
		if errors.Is(err, store.ErrDiskFull) {
			return pgerr.New(pgerr.DiskFull, "could not read a whole index: no space left on device").
				WithDetail("Node %d has no disk space to flush its latest changes first.", w.Transport.Self())
		} else if err != nil {
			return err
		}
	}
	return nil
}

// readInParallel is readSegments by a worker pool, in no order. Each worker's session ends with
// finish, unless that is nil. It returns the sum of the sessions' totals, for each target.
func (w *worker) readInParallel(s *source, process func(*bulk.Session, *store.Segment) error, finish func(*bulk.Session) error) ([]bulk.Totals, error) {
	sums := make([]bulk.Totals, 1+len(w.companions))
	var mu sync.Mutex
	err := w.withPool(func(w *worker) error {
		defer w.closeSession()
		err := w.readSegments(s, process)
		if err != nil || w.session == nil {
			return err
		}
		if finish != nil {
			err = finish(w.session)
		}
		mu.Lock()
		defer mu.Unlock()
		for i, totals := range w.session.Result.Totals {
			sums[i].Merge(totals)
		}
		return err
	})
	return sums, err
}

// withReplica calls use while the replica holds all of the index up to a job's snapshot. For a
// build any replica will do, because the pin comes after all those writes in the Raft log. A
// read-only job has no pin, so it fails on a follower, and its dispatcher tries the next replica.
func (s *source) withReplica(id jobID, use func() error) (err error) {
	w := s.worker
	ctx, cancel := context.WithTimeoutCause(s.ctx, replicaTimeout, errBehind)
	defer cancel()
	if read := func(*store.Store) error { return use() }; id.isBuild() {
		err = w.Shards.ReadPinned(ctx, w.shard, id.Index, id.Snapshot, read)
	} else {
		err = w.Shards.ReadAsLeader(ctx, w.shard, s.index, id.Snapshot, read)
	}
	if s.life.Err() != nil {
		return errBehind
	}
	return err
}
