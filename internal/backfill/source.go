package backfill

import (
	"context"
	"errors"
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
	if err = w.Store.File(w.job.ctx); errors.Is(err, store.ErrNoRoom) {
		err = pgerr.New(pgerr.DiskFull, "could not read a whole index: no space left on device").
			WithDetail("Node %d has no room to write out its latest changes first.", w.Transport.Self())
	}
	return s, err
}

// read visits the index's entries as of the job's snapshot.
func (s *source) read(visit visitor) error {
	w := s.worker
	sweep := w.Store.NewSweep(w.shard, s.index, w.job.id.Snapshot)
	defer sweep.Close()
	for sweep.More() {
		if err := s.withReplica(sweep.Open); err != nil {
			return err
		}
		if err := sweep.Read(visit, w.yield); err != nil {
			return err
		}
	}
	return nil
}

// withReplica calls use while the replica holds all of the index up to the
// snapshot. For a build any replica will do, because the pin follows all that
// in the log. A query has no pin, so it fails but on the leader, and its owner
// tries the next replica.
func (s *source) withReplica(use func() error) (err error) {
	w, id := s.worker, s.worker.job.id
	ctx, cancel := context.WithTimeoutCause(w.job.ctx, replicaPatience, errBehind)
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
