package backfill

import (
	"context"
	"errors"
	"sync"
	"time"

	"ledgerline/internal/pgerr"
	"ledgerline/internal/store"
)

// replicaPatience is how long a replica may take to reach the snapshot before
// the task goes to another.
const replicaPatience = 3 * time.Second

var errBehind = errors.New("the replica has not caught up with the snapshot")

// A visitor is shown entries in order. Their bytes are valid during the call.
type visitor func(key, value []byte) error

// A source is a replica whose files hold all of its part of an index, up to the
// job's snapshot.
type source struct {
	worker *worker
	index  store.IndexID
	// life ends with the replica. One that took its place would have to file
	// its versions afresh.
	life context.Context
}

// openSource waits until this node's replica has an index in its files. Call
// it before waiting for a slot, so that a node's tasks share one flush. Once
// the replica has reached the snapshot it calls prepare, unless that is nil.
func (w *worker) openSource(index store.IndexID, prepare func() error) (*source, error) {
	defer addSince(&w.spent.Flushing, time.Now())
	life, err := w.Shards.Lifetime(w.shard)
	if err != nil {
		return nil, err
	}
	s := &source{worker: w, index: index, life: life}
	if prepare == nil {
		prepare = func() error { return nil }
	}
	if err := s.withReplica(prepare); err != nil {
		return nil, err
	}
	if err = w.Store.File(w.ctx); errors.Is(err, store.ErrNoRoom) {
		err = pgerr.New(pgerr.DiskFull, "could not read a whole index: no space left on device").
			WithDetail("Node %d has no room to write out its latest changes first.", w.Transport.Self())
	}
	return s, err
}

// read visits the index's entries in order, as of the job's snapshot.
func (s *source) read(visit visitor) error {
	sweep := s.newSweep()
	defer sweep.Close()
	for sweep.More() {
		if err := s.withReplica(sweep.Open); err != nil {
			return err
		}
		if err := sweep.Read(visit, s.worker.yield); err != nil {
			return err
		}
	}
	return nil
}

// findings are what a worker has counted in its part of a sweep.
type findings struct {
	rows   int64
	digest digest
}

// divide is read by a crew, in no order. Each worker's shift is given a read of
// its own stretches. divide returns the sum of what they found.
func (s *source) divide(shift func(w *worker, read func(visitor) error) error) (sum findings, err error) {
	whole := s.newSweep()
	defer whole.Close()
	var mu sync.Mutex
	err = s.worker.withCrew(func(w *worker) error {
		own := source{worker: w, index: s.index, life: s.life}
		err := shift(w, func(visit visitor) error { return own.readPart(whole, visit) })
		mu.Lock()
		defer mu.Unlock()
		sum.rows += w.found.rows
		sum.digest.merge(w.found.digest)
		return err
	})
	return sum, err
}

func (s *source) readPart(whole *store.Sweep, visit visitor) error {
	w, sweep := s.worker, whole.Fork()
	defer sweep.Close()
	for sweep.More() && !w.dismissed() {
		if err := s.withReplica(sweep.Open); err != nil {
			return err
		}
		if sweep.More() {
			w.recruit()
		}
		if err := sweep.Read(visit, w.yield); err != nil {
			return err
		}
	}
	return nil
}

func (s *source) newSweep() *store.Sweep {
	return s.worker.Store.NewSweep(s.worker.shard, s.index, s.worker.job.id.Snapshot)
}

// withReplica calls use while the replica holds all of the index up to the
// snapshot. For a build any replica will do, because the pin follows all that
// in the log. A query has no pin, so it fails but on the leader, and its owner
// tries the next replica.
func (s *source) withReplica(use func() error) (err error) {
	w, id := s.worker, s.worker.job.id
	ctx, cancel := context.WithTimeoutCause(w.ctx, replicaPatience, errBehind)
	defer cancel()
	if read := func(*store.Store) error { return use() }; id.isBuild() {
		err = w.Shards.ReadPinned(ctx, w.shard, id.Index, id.Snapshot, read)
	} else {
		err = w.Shards.ReadLed(ctx, w.shard, s.index, id.Snapshot, read)
	}
	if err == nil && s.life.Err() != nil {
		return errBehind
	}
	return err
}
