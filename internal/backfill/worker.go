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
	"ledgerline/internal/txn"
)

const (
	// stride is how many entries a worker handles between looks at the clock.
	stride = 256
	// boutKeys is how much of a replica is read in one go. Meanwhile it cannot
	// be closed, and the store cannot free the memtables and files being read.
	boutKeys = 32 << 10
	// pinPatience is how long a replica may take to apply the pin before the
	// task goes to another.
	pinPatience = 3 * time.Second
	// A page read through a shard's leader is about one slice of work.
	pageEntries = 4096
	pageBytes   = 512 << 10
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
	if w.job.id.isBuild() {
		return w.readPinned(index, visit)
	}
	return w.readThroughLeader(index, visit)
}

// readPinned reads this node's own replica. That is right even on a follower:
// the pin follows, in the log, everything at or below the snapshot.
func (w *worker) readPinned(index store.IndexID, visit visitor) error {
	for from := []byte{}; from != nil; {
		ctx, cancel := context.WithTimeoutCause(w.job.ctx, pinPatience, errBehind)
		err := w.Shards.ReadPinned(ctx, w.shard, w.job.id.Index, w.job.id.Snapshot, func(s *store.Store) (err error) {
			if err := w.checkInstalled(); err != nil {
				return err
			}
			from, err = w.readBout(s, index, from, visit)
			return err
		})
		if cancel(); err != nil {
			return err
		}
		if err := w.yield(); err != nil {
			return err
		}
	}
	return nil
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

// readThroughLeader reads as a transaction does. Tasks go to the preferred
// leader first, so the pages seldom cross the network.
func (w *worker) readThroughLeader(index store.IndexID, visit visitor) error {
	t := w.Txns.Begin(txn.RepeatableRead)
	defer t.Rollback()
	t.SetSnapshot(w.job.id.Snapshot)
	scans := []txn.Scan{{Shard: w.shard, Index: index, MaxEntries: pageEntries, MaxBytes: pageBytes}}
	for {
		pages, err := t.Scan(w.job.ctx, scans)
		if err != nil {
			return err
		}
		for i := range pages[0].Entries {
			if err := visit(pages[0].Entries[i].Key, pages[0].Entries[i].Value); err != nil {
				return err
			}
		}
		if scans[0].Start = pages[0].Resume; scans[0].Start == nil {
			return nil
		}
		if err := w.yield(); err != nil {
			return err
		}
	}
}
