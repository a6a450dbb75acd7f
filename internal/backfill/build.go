package backfill

import (
	"context"
	"sync"
	"time"

	"ledgerline/internal/catalog"
	"ledgerline/internal/clock"
	"ledgerline/internal/fault"
	"ledgerline/internal/pgerr"
)

// A Build asks for an index's entries as of a snapshot to be put in place.
// Every shard must be fenced, and pinned at that snapshot.
type Build struct {
	Table    *catalog.Table
	Index    *catalog.Index
	Snapshot clock.Timestamp
	Rows     int64 // an estimate, for progress
	// Steering is asked often, from many goroutines.
	Steering func() Steering
	// Report is called a few times a second, and on success. It must not block.
	Report func(Progress)
}

// Steering is an operator's say over a build.
type Steering struct {
	Paused   bool
	FullPace bool // take every core, whatever that does to the foreground
}

// Build succeeds once the index is stored and verified. Its profile is one line
// for people, on where the time went.
//
// It retries through the loss of nodes, so an error while ctx lasts is final.
// When ctx ends the nodes keep their work for a while: Build, called on any
// node with the same index and snapshot, picks it up, and Discard drops it.
func (s *Service) Build(ctx context.Context, b Build) (profile string, err error) {
	o := s.own(jobID{Index: b.Index.ID, Snapshot: b.Snapshot}, b.Table, b.Index, allShards(s.config.Placement), b.Steering)
	m := newMeter(time.Now(), b.Rows)

	reporting, stopReporting := context.WithCancel(ctx)
	var reporter sync.WaitGroup
	reporter.Go(func() {
		for reporting.Err() == nil {
			done, waitingFor := o.status()
			progress := m.read(time.Now(), done)
			progress.WaitingFor = waitingFor
			b.Report(progress)
			sleep(reporting, pollInterval)
		}
	})
	rows, err := o.build(ctx, b.Index, m)
	stopReporting()
	reporter.Wait()

	if ctx.Err() != nil {
		o.stop()
		return o.profile(), context.Cause(ctx)
	}
	o.finish()
	if err == nil {
		b.Report(Progress{RowsDone: rows, RowsTotal: rows, Phase: loadingPhase})
	}
	return o.profile(), err
}

func (o *owner) build(ctx context.Context, index *catalog.Index, m *meter) (rows int64, err error) {
	scans, err := o.runPhase(ctx, scanStep, nil)
	if err != nil {
		return 0, err
	}
	table := totalOf(scans)
	m.scanned(table.Rows, table.Digest.Count)
	fault.Reach("backfill.between-phases")
	loads, err := o.runPhase(ctx, loadStep, scans)
	if err != nil {
		return 0, err
	}
	verifications, err := o.runPhase(ctx, verifyStep, loads)
	if err != nil {
		return 0, err
	}
	if stored := totalOf(verifications).Digest; stored != table.Digest && !fault.On("backfill.stamp-late") {
		return 0, pgerr.New(pgerr.IndexCorrupted, "index %q does not match its table", index.Name).
			WithDetail("The table yields %d entries with hash %016x. The index holds %d with hash %016x.",
				table.Digest.Count, table.Digest.Sum, stored.Count, stored.Sum)
	}
	return table.Rows, nil
}
