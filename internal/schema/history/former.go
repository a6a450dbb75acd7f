package history

import (
	"cmp"
	"context"
	"math"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
)

// A Record has only what it takes to read a table's rows. A restore needs all of a moment: its indexes, views, triggers,
// users, privileges and counters. Those are in records of the type catalog.Former, which this file reads.

// Formers are the records from some time on, oldest first.
type Formers []catalog.Former

// FormersSince reads the records from a time at or above the GC safe point. The caller has read the present state of
// their subjects before, so that no change falls between the two.
func FormersSince(ctx context.Context, etcd clientv3.KV, since base.Timestamp) (all Formers, err error) {
	err = scanKeys(ctx, etcd, catalog.FormersFrom(since), catalog.FormerPrefix, func(f catalog.Former) { all = append(all, f) })
	return all, err
}

// Atomic dates all the records of a job at its last, so that no moment has only a part of a transaction's DDL. Those of
// a job that has yet to finish under the present schema come after every moment.
func (all Formers) Atomic(present *catalog.Schema) Formers {
	ends := map[int64]base.Timestamp{}
	for _, f := range all {
		ends[f.Job] = f.At
	}
	for _, job := range present.Reservers() {
		ends[job] = math.MaxInt64
	}
	for i, f := range all {
		if f.Job != 0 {
			all[i].At = ends[f.Job]
		}
	}
	slices.SortStableFunc(all, func(f, g catalog.Former) int { return cmp.Compare(f.At, g.At) })
	return all
}

// Changes returns the times at which a definition or a role has changed.
func (all Formers) Changes() (times []base.Timestamp) {
	for _, f := range all {
		if f.Counter == nil {
			times = append(times, f.At)
		}
	}
	return slices.Compact(times)
}

// Split returns the records before a time, and the others.
func (all Formers) Split(at base.Timestamp) (before, from Formers) {
	i := slices.IndexFunc(all, func(f catalog.Former) bool { return f.At >= at })
	if i < 0 {
		return all, nil
	}
	return all[:i], all[i:]
}

// Counters has the positions of some counters at one time.
type Counters map[catalog.SequenceID]catalog.Position

// Rewind takes the counters back to before some records. It shows visit, unless that is nil, each position with the
// last time at which the counter had it, newest first.
func (c Counters) Rewind(records Formers, visit func(base.Timestamp, catalog.Position)) {
	for _, f := range slices.Backward(records) {
		if f.Counter == nil {
			continue
		}
		if later, found := c[f.Counter.Sequence]; found && later.Revision < f.Counter.Revision {
			continue // the write with the later time came first
		}
		c[f.Counter.Sequence] = *f.Counter
		if visit != nil {
			visit(f.At, *f.Counter)
		}
	}
}
