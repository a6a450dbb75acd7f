package backfill

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/pace"
	"ledgerline/internal/store"
)

const (
	// stride is how many entries a worker handles between looks at the clock.
	stride = 256
	// boutKeys is how much of a replica is read in one go. Meanwhile it cannot
	// be closed, and the store cannot free the memtables and files being read.
	boutKeys = 32 << 10
	// replicaPatience is how long a replica may take to reach the snapshot
	// before the task goes to another.
	replicaPatience = 3 * time.Second
)

var errBehind = errors.New("the replica has not caught up with the snapshot")

// slots bounds the tasks that hold memory at one time.
type slots chan struct{}

// A worker runs one task, on one goroutine at a time.
type worker struct {
	*Config
	job       *job
	shard     store.ShardID
	pace      *pace.Worker
	slot      slots // where it holds one, if it does
	untold    int64 // entries not yet added to the job's tally
	installed bool  // the shard's piece, which what it reads must include
	inBout    bool  // and so must not stop for a pause
}

// occupy waits for a slot. The worker must vacate it.
func (w *worker) occupy(s slots) error {
	select {
	case s <- struct{}{}:
		w.slot = s
		return nil
	case <-w.job.ctx.Done():
		return context.Cause(w.job.ctx)
	}
}

func (w *worker) vacate() {
	if w.slot != nil {
		<-w.slot
		w.slot = nil
	}
}

// count notes one entry of progress, and now and then yields.
func (w *worker) count(progress *atomic.Int64) error {
	if w.untold++; w.untold < stride {
		return nil
	}
	progress.Add(w.untold)
	w.untold = 0
	return w.yield()
}

// yield keeps to the pace, and waits while the job is paused. It fails once the
// job has ended.
func (w *worker) yield() error {
	fault.Reach("backfill.stride")
	w.pace.Yield(w.job.fullPace.Load())
	if resumed := w.job.resumed.Load(); resumed != nil && !w.inBout {
		// A paused job must not hold up the others.
		slot := w.slot
		w.vacate()
		select {
		case <-*resumed:
		case <-w.job.ctx.Done():
		}
		if slot != nil {
			return w.occupy(slot)
		}
	}
	return context.Cause(w.job.ctx)
}

// A visitor is shown entries in order. Their bytes are valid during the call.
type visitor func(key, value []byte) error

// read visits the shard's part of an index as of the job's snapshot.
func (w *worker) read(index store.IndexID, visit visitor) error {
	for from := []byte{}; from != nil; {
		err := w.withReplica(index, func(s *store.Store) (err error) {
			if err := w.checkInstalled(); err != nil {
				return err
			}
			from, err = w.readBout(s, index, from, visit)
			return err
		})
		if err != nil {
			return err
		}
		if err := w.yield(); err != nil {
			return err
		}
	}
	return nil
}

// withReplica calls use once this node's replica holds all of an index up to
// the snapshot. For a build any replica will do, because the pin follows all
// that in the log. A query has no pin, so it fails but on the leader, and its
// owner tries the next replica.
func (w *worker) withReplica(index store.IndexID, use func(*store.Store) error) error {
	ctx, cancel := context.WithTimeoutCause(w.job.ctx, replicaPatience, errBehind)
	defer cancel()
	id := w.job.id
	if id.isBuild() {
		return w.Shards.ReadPinned(ctx, w.shard, id.Index, id.Snapshot, use)
	}
	return w.Shards.ReadLed(ctx, w.shard, index, id.Snapshot, use)
}

// readBout visits up to boutKeys keys, and returns the next one, if any.
func (w *worker) readBout(s *store.Store, index store.IndexID, from []byte, visit visitor) (next []byte, err error) {
	reader, err := s.NewReader(w.shard)
	if err != nil {
		return nil, err
	}
	w.inBout = true
	defer func() { w.inBout, err = false, errors.Join(err, reader.Close()) }()
	cursor := reader.Scan(index, from, nil, w.job.id.Snapshot, false)
	for keys := 0; cursor.Step(); keys++ {
		switch {
		case keys == boutKeys:
			return bytes.Clone(cursor.Key), nil
		case cursor.Live:
			err = visit(cursor.Key, cursor.Value)
		case keys%stride == 0:
			err = w.yield()
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, cursor.Err()
}
