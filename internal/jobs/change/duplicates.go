package change

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/backfill"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/gate"
)

// These bound the list of one build's duplicates, which is one value in etcd.
const (
	maxValueBytes      = 200
	maxDuplicatesBytes = 256 << 10
)

// A search looks for duplicates on every shard. The first that it finds fail the
// job, so that writers stop maintaining the index at once. It then goes on beside
// the rollback, to list the rest. If the owner is lost, the list stays short.
type search struct {
	table *catalog.Table
	index *catalog.Index
	stop  context.CancelFunc

	done  chan struct{} // closed once these are set
	pairs []backfill.DuplicatePair
	err   error
}

// searchForDuplicates returns the first duplicate pairs that any shard reports, or none once all
// shards have reported. It leaves the search running, in r.search.
func (r *run) searchForDuplicates(ctx context.Context, t *catalog.Table, ix *catalog.Index, snapshot base.Timestamp, known *backfill.Uniqueness) ([]backfill.DuplicatePair, error) {
	r.stopSearch()
	searching, stop := context.WithCancel(context.WithoutCancel(ctx))
	s := &search{table: t, index: ix, stop: stop, done: make(chan struct{})}
	r.search.Store(s)
	first := make(chan []backfill.DuplicatePair, 1)
	r.working.Go(func() {
		defer close(s.done)
		defer contain.Catch(&s.err)
		s.pairs, s.err = r.Backfill.Duplicates(searching, t, ix, snapshot, known, func(found []backfill.DuplicatePair) {
			select {
			case first <- found:
			default:
			}
		})
	})
	select {
	case found := <-first:
		return found, nil
	case <-s.done:
		return s.pairs, s.err
	case <-ctx.Done():
		r.stopSearch()
		return nil, context.Cause(ctx)
	}
}

func (r *run) stopSearch() {
	if s := r.search.Swap(nil); s != nil {
		s.stop()
	}
}

// awaitSearch waits for the job's search, if it has one and nobody calls it off.
// It returns the write, if any, that records the whole list of duplicates.
func (r *run) awaitSearch(ctx context.Context) ([]clientv3.Op, error) {
	s := r.search.Load()
	if s == nil {
		return nil, nil
	}
	r.waiting.setText("the search for more duplicates")
	defer r.waiting.set(nil)
	for j := r.current(); !j.SkipSearch && !j.cancelled() && !gate.IsInconclusive(j.Error); j = r.current() {
		select {
		case <-s.done:
			if len(s.pairs) == 0 {
				return nil, nil
			}
			_, rows := describe(j.ID, s.table, s.index, s.pairs)
			return []clientv3.Op{putJSON(j.ID.key(duplicatesPrefix), rows)}, nil
		case <-time.After(reportInterval):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return nil, nil
}

// isSearching reports whether a search still needs the keys of one of the indexes.
func (o *owner) isSearching(indexes []base.IndexID) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, r := range o.runs {
		if s := r.search.Load(); s != nil && slices.Contains(indexes, s.index.ID) {
			return true
		}
	}
	return false
}

// failForDuplicates fails the job, and records the duplicate rows.
func (r *run) failForDuplicates(ctx context.Context, t *catalog.Table, ix *catalog.Index, pairs []backfill.DuplicatePair) error {
	id := r.current().ID
	cause, rows := describe(id, t, ix, pairs)
	return r.failBuild(ctx, ix.ID, cause, putJSON(id.key(duplicatesPrefix), rows))
}

// A Duplicate is a row whose value another row has too.
type Duplicate struct{ Value, PrimaryKey string }

func describe(id JobID, t *catalog.Table, ix *catalog.Index, pairs []backfill.DuplicatePair) (*pgerr.Error, []Duplicate) {
	index := codec.NewTable(t).Index(ix.ID)
	var rows []Duplicate
	seen, size := map[string]bool{}, 0
	for _, pair := range pairs {
		for _, key := range [][]byte{pair.First, pair.Second} {
			if !seen[string(key)] {
				d := index.Describe(key)
				row := Duplicate{clip(d.Values, maxValueBytes), clip(d.PrimaryKey, maxValueBytes)}
				rows, seen[string(key)], size = append(rows, row), true, size+len(encode(row))
			}
		}
		if size > maxDuplicatesBytes {
			break
		}
	}
	names := index.Describe(pairs[0].First)
	code, what := pgerr.UniqueViolation, "unique index"
	if ix.Exclusion {
		code, what = pgerr.ExclusionViolation, "exclusion constraint"
	}
	cause := pgerr.New(code, "could not create %s %q", what, ix.Name).
		WithDetail("Key (%s)=(%s) is duplicated. It is in the rows (%s)=(%s) and (%[3]s)=(%[5]s).",
			names.Columns, rows[0].Value, names.PrimaryColumns, rows[0].PrimaryKey, rows[1].PrimaryKey).
		WithHint("SELECT * FROM ledgerline.duplicates(%d) lists the duplicate rows.", id)
	cause.Table, cause.Constraint = t.Name, ix.Name
	return cause, rows
}

// Duplicates returns the duplicate rows that made a unique build fail.
func (js *Jobs) Duplicates(ctx context.Context, id JobID) ([]Duplicate, error) {
	j, err := js.load(ctx, id)
	if err != nil {
		return nil, err
	}
	reply, err := js.Plane.Get(ctx, id.key(duplicatesPrefix))
	if err == nil && len(reply.Kvs) == 0 && j.ended() && j.Error != nil && j.Error.Code.IsDuplicate() {
		return nil, pgerr.New(pgerr.NotInPrerequisiteState, "job %d has no list of duplicates: only the last %d lists are kept", id, maxDuplicateLists)
	}
	if err != nil || len(reply.Kvs) == 0 {
		return nil, err
	}
	var rows []Duplicate
	err = json.Unmarshal(reply.Kvs[0].Value, &rows)
	return rows, err
}
