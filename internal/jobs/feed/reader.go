package feed

import (
	"context"
	"errors"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/resource/admission"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/schema/history"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/transcript"
	"ledgerline/internal/value/datum"
)

const (
	// pollInterval is how often a reader that has caught up asks the shards.
	pollInterval = 200 * time.Millisecond
	// sortBytes is the memory in which a period is sorted. A reader that is behind chooses periods that about fill it.
	sortBytes = 4 << 20
	// readerBytes also covers the pages that are on their way.
	readerBytes = 6 << 20
	// The length of a period stays within these, unless a shard has to be scanned for it.
	minSpan, maxSpan = 2 * pollInterval, 10 * time.Minute
)

// A Sink takes the transactions of a feed. The rows that it is given have a value for each of their
// table's slots, and are valid only during the call.
type Sink interface {
	Begin(Transaction) error
	// Row has no before for an insertion, and no after for a deletion.
	Row(in Relation, before, after []datum.Datum) error
	Truncate([]Relation) error
	Commit() error
}

// A Transaction is the commits of one timestamp.
type Transaction struct {
	At base.Timestamp
	// Number counts the slot's transactions from 1. It is 0 until every node has format 7.
	Number uint64
	Extent
}

// A Relation is a definition of a table, with a schema that has its namespace and its types.
type Relation struct {
	Schema *catalog.Schema
	Table  *catalog.Table
}

// A Reader reads the feed from some position on. It serves one goroutine, and must be closed.
type Reader struct {
	// Position is the time up to which it has given all commits.
	Position base.Timestamp

	service      *Service
	claim        *Claim
	publications []string
	authorize    func(*catalog.Schema) error
	start        base.Timestamp // the consumer has the commits up to this, so they are read only to be counted
	counted      uint64         // the number of the last transaction
	span         time.Duration  // of the next period
	covered      coverages
	hasWarned    bool // of a circle of unique values

	horizon  base.Timestamp  // a time that has passed, up to which present and its history describe all rows
	present  *catalog.Schema // the newest version after that
	polled   time.Time       // when the horizon was last to advance
	selected selection

	candidate base.Timestamp // the next horizon, once the awaited jobs have installed their definitions or given up
	awaited   []int64        // those that had reservations just after it

	past     history.Past // just after Position, unless it is zero
	compiled map[*catalog.Table]*codec.Table
}

// Read returns a Reader of some publications, or without any, of all databases. It begins after a position, or after the slot's if that is later.
// Each period is delivered only if authorize accepts a schema that is at least as new as its commits.
func (c *Claim) Read(ctx context.Context, after base.Timestamp, publications []string, authorize func(*catalog.Schema) error) (*Reader, error) {
	s := c.service
	from := c.progress.restart()
	r := &Reader{
		Position: from.at, start: after, counted: from.number,
		service: s, claim: c, publications: publications, authorize: authorize, span: minSpan, covered: coverages{},
	}
	if len(publications) == 0 || r.checkRetained() != nil { // a backup needs no numbers
		r.Position = max(r.Position, after)
	}
	if err := r.checkRetained(); err != nil {
		return nil, err
	}
	if err := s.Leases.Confirm(ctx, false); err != nil {
		return nil, err
	}
	if now, err := s.Clock.Now(); err != nil {
		return nil, err
	} else if after > now.Latest {
		return nil, pgerr.New(pgerr.InvalidParameterValue, "the requested starting point is ahead of this cluster")
	}
	return r, admission.Reserve(ctx, s.Memory, "change feed", readerBytes, false)
}

// Close frees the Reader's memory.
func (r *Reader) Close() { r.service.Memory.Release(readerBytes) }

func (r *Reader) checkRetained() error {
	if r.Position >= r.service.Txns.SafePoint() {
		return nil
	}
	return r.errSlotLost()
}

func (r *Reader) errSlotLost() error {
	return pgerr.New(pgerr.NotInPrerequisiteState, "can no longer get changes from replication slot %q", r.claim.Name).
		WithDetail("It was over %v behind, or a disk was short of space.", txn.MaxSlotAge).WithHint("Drop it, and copy the tables again.")
}

// Next gives a sink the transactions of the next period, which may be none. If it has caught up, it first waits a moment.
// After an error the sink may have a part of a transaction.
func (r *Reader) Next(ctx context.Context, sink Sink) error {
	if r.claim.lost.Load() {
		return errClaimLost
	}
	p, err := r.gatherNext(ctx)
	if p != nil {
		defer p.close()
	}
	switch failure, known := errors.AsType[*pgerr.Error](err); {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case known && failure.Code == pgerr.SnapshotTooOld:
		return r.errSlotLost()
	case errors.Is(err, txn.ErrRetired), known && failure.Code == pgerr.CannotConnectNow: // the next call tries again
		async.Sleep(ctx, pollInterval)
		return nil
	case err != nil || p == nil:
		return err
	}
	if err := r.authorize(r.newestSchema()); err != nil {
		return err
	}
	if err := p.deliver(sink); err != nil {
		return err
	}
	if p.bytes > sortBytes {
		r.span = max(r.span/2, minSpan)
	} else if p.bytes < sortBytes/2 && p.through < r.horizon {
		r.span = min(r.span*2, maxSpan)
	}
	r.Position = p.through
	return nil
}

// newestSchema needs both: a reader that is behind keeps its horizon for long, and a node that was frozen has an old Latest.
func (r *Reader) newestSchema() *catalog.Schema {
	if latest := r.service.Leases.Latest(); latest.Version > r.present.Version {
		return latest
	}
	return r.present
}

// gatherNext returns the next period with its changes, or nil if there is none yet.
func (r *Reader) gatherNext(ctx context.Context) (*period, error) {
	if r.Position >= r.horizon {
		if err := r.advanceHorizon(ctx); err != nil || r.Position >= r.horizon {
			return nil, err
		}
	}
	layout := r.service.Txns.Layout()
	shards, headerShard := layout.Overlapping(r.selected[0].hashes()), layout.ShardOf(transcript.HeaderHash)
	asked := shards
	if !slices.Contains(shards, headerShard) {
		asked = append(slices.Clip(shards), headerShard)
	}
	if err := r.covered.extend(ctx, r.service, asked); err != nil {
		return nil, err
	}
	through := min(r.Position.Add(r.span), r.horizon)
	for _, id := range asked { // one scan must do for all that a log lacks
		through = max(through, r.covered[id].After)
	}
	if through > r.horizon {
		return nil, r.advanceHorizon(ctx)
	}
	past, err := r.pastAt(ctx, r.Position+1)
	if err != nil {
		return nil, err
	}
	if past.Schema != r.past.Schema {
		r.past, r.compiled = past, map[*catalog.Table]*codec.Table{}
	}
	through, following, err := r.endOfDefinitions(ctx, through)
	if err != nil {
		return nil, err
	}
	p := r.newPeriod(ctx, shards, headerShard, through)
	if err := p.gather(ctx, following.Schema); err != nil {
		return p, err
	}
	return p, r.checkRetained() // or the catalog's history may have been incomplete
}

// endOfDefinitions returns a time, up to a limit, through which r.past describes the published tables, and the catalog after it.
// It passes the changes to other tables, since each period may cost a scan, unless such a table would be published once it is logged.
func (r *Reader) endOfDefinitions(ctx context.Context, through base.Timestamp) (base.Timestamp, history.Past, error) {
	for id, last := range r.past.Through {
		logged := *r.past.ObjectByID(id)
		logged.Unlogged = false
		if !logged.IsTable() || r.selected.operationsOn(r.past.Schema, &logged) != 0 {
			through = min(through, last)
		}
	}
	following, err := r.pastAt(ctx, through+1)
	return through, following, err
}

// advanceHorizon moves the horizon to the present, unless a transaction with DDL is committing. Its rows may be
// stored before its definitions, and the time at which those take effect is chosen before they show.
// The horizon then moves to this time later, when those transactions have ended, whichever have begun since.
func (r *Reader) advanceHorizon(ctx context.Context) error {
	s := r.service
	if wait := pollInterval - time.Since(r.polled); wait > 0 {
		async.Sleep(ctx, wait)
	}
	r.polled = time.Now()
	now, err := s.Clock.Now()
	if err != nil {
		return err
	}
	if err := s.Clock.WaitPast(ctx, now.Latest); err != nil {
		return err
	}
	present, err := s.Leases.Newest(ctx)
	if err != nil {
		return err
	}
	horizon, reservers := now.Latest, present.Reservers()
	if len(reservers) > 0 {
		fault.Reach("feed.awaits-ddl")
		if slices.ContainsFunc(r.awaited, present.HasReservation) {
			return nil
		}
		horizon = r.candidate
	}
	r.candidate, r.awaited = now.Latest, reservers
	if horizon <= r.horizon {
		return nil
	}
	selected, err := s.selectPublications(ctx, r.claim.Database, r.publications)
	if err != nil {
		return err
	}
	if present != r.present {
		r.past = history.Past{}
	}
	r.horizon, r.present, r.selected = horizon, present, selected
	return nil
}

// pastAt returns the catalog as of a time after Position.
func (r *Reader) pastAt(ctx context.Context, at base.Timestamp) (history.Past, error) {
	holds := r.past.Schema != nil
	for _, last := range r.past.Through {
		holds = holds && at <= last
	}
	if holds {
		return r.past, nil
	}
	return history.At(ctx, r.service.Plane, r.present, at)
}
