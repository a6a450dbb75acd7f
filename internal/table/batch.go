package table

import (
	"bytes"
	"context"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
)

// A bulk job runs an UPDATE or a DELETE as many small transactions, its batches. Each is the whole statement, but its
// scan gives only the next rows of one Task, in the order of their keys. So conditions, triggers, foreign keys and the
// feed work as for any statement.
//
// A batch's commit also moves the task's Cursor, and expects the version that the batch began from. So of two batches
// that have one row, at most one commits, whatever nodes have crashed or still believe that they have the task.
//
// A row that is new under its key since the job began is passed over. Otherwise one whose key a client or a trigger
// has changed could be met twice.

// These bound what a batch reads from one shard.
const batchPageBytes, batchExamined = 512 << 10, 16 << 10

// ErrExpiryChanged ends a job that deletes expired rows.
var ErrExpiryChanged = pgerr.New(pgerr.QueryCanceled, "the table's ttl has changed")

// A Batch is one transaction of a Task.
type Batch struct {
	Task  *Task
	From  Cursor
	Limit int // of its rows
	// Waits says that it takes one row, and waits for that row's lock. Any other batch ends before a locked row, so that it
	// keeps no client waiting while it waits itself.
	Waits bool
	// SkipsLocked says that it passes over a locked row, which then counts as Refused.
	SkipsLocked bool

	// The scan sets these.
	To      Cursor
	Rows    int  // that it has given the statement
	Blocked bool // it has ended before a locked row
	// LockedAt is when it began to lock its rows. It is zero if it has chosen none.
	LockedAt time.Time
	// Exhausted says that the statement has written all its rows. What follows is actions and AFTER triggers.
	Exhausted bool

	skipped [][]byte // the keys whose locks it has not got
}

// RunAs makes an UPDATE or DELETE that has yet to read a Batch. It must be its whole transaction.
func (s *Statement) RunAs(b *Batch) {
	b.To, s.batch, s.txn.batch = b.From, b, b
	s.txn.kv.Yield()
}

// IsBatch reports whether RunAs has been called.
func (s *Statement) IsBatch() bool { return s.batch != nil }

// noteSkipped follows SKIP LOCKED. b may be nil.
func (b *Batch) noteSkipped(key []byte) {
	if b != nil {
		b.skipped = append(b.skipped, key)
	}
}

// openBatch is Open for the scan of a batch's table. It reads the primary index, whatever the plan has chosen.
func (r *Rows) openBatch(s *Statement, planned *Scan) error {
	scan := &Scan{Table: planned.Table, Index: planned.Table.Primary(), Ranges: []Range{{}}, Filter: planned.Lock.Recheck, Lock: planned.Lock}
	if planned.Index.Primary || len(planned.Ranges) == 0 {
		scan.Ranges = planned.Ranges
	}
	p, err := s.choosePath(scan)
	r.statement, r.table, r.format, r.scan = s, scan.Table, p.index, scan
	r.row.Values, r.source = slices.Grow(r.values[:0], len(scan.Table.Columns))[:len(scan.Table.Columns)], &batchSource{statement: s, path: p}
	return err
}

// A batchSource gives a batch's rows, locked and in their newest versions.
type batchSource struct {
	statement *Statement
	path      path
	rows      []txn.Entry
	read      bool
	wide      wideRows
}

func (c *batchSource) next(ctx context.Context, limit int) (_ []txn.Entry, err error) {
	if !c.read {
		c.read, c.wide.txn = true, c.statement.txn
		c.rows, err = c.choose(ctx)
		if err == nil && len(c.rows) > 0 {
			c.rows, err = c.lock(ctx, c.rows)
		}
		if err != nil {
			return nil, err
		}
	}
	c.statement.batch.Exhausted = len(c.rows) == 0
	return take(&c.rows, limit), nil
}

// choose returns the next rows that meet the condition at the snapshot, and moves the cursor past them.
func (c *batchSource) choose(ctx context.Context) ([]txn.Entry, error) {
	s, b, p := c.statement, c.statement.batch, c.path
	spans := s.txn.db.spans(p.index, p.Ranges)
	for len(spans) > 0 && spans[0].end != nil && bytes.Compare(spans[0].end, b.From.Next) <= 0 {
		spans = spans[1:]
	}
	if len(spans) == 0 {
		b.To.Done = true
		return nil, nil
	}
	request := txn.Scan{Index: p.index.ID, Start: spans[0].start, End: spans[len(spans)-1].end, MaxEntries: b.Limit}
	if bytes.Compare(request.Start, b.From.Next) < 0 {
		request.Start = b.From.Next
	}
	pushdown, rest := p.pushDown(s.maxPushdownBytes(p.Scan))
	request.Pushdown = pushdown
	page, err := s.readInOrder(ctx, request, b.Task.Hashes)
	if err != nil {
		return nil, err
	}
	b.To.Next, b.To.Done, b.To.Passed = page.Resume, page.Resume == nil, b.From.Passed+int64(page.Examined)
	b.Rows = len(page.Entries) // in case that one fails the condition with an error
	chosen, row := page.Entries[:0], make([]datum.Datum, len(p.Table.Columns))
	for _, e := range page.Entries {
		ok := !b.Task.isNew(e)
		if ok && (rest != nil || p.Lock.Residual != nil) {
			ok, err = matches(s.env(), p.index, rest, e, row)
			if ok {
				ok, err = p.Lock.Residual.holds(row)
			}
		}
		if err != nil {
			return nil, err
		}
		if ok {
			chosen = append(chosen, e)
		}
	}
	return chosen, nil
}

// lock locks rows, up to the first that another has locked or that there is no memory for. It takes the cursor back to that one.
func (c *batchSource) lock(ctx context.Context, rows []txn.Entry) ([]txn.Entry, error) {
	s, b := c.statement, c.statement.batch
	l := locker{s, c.path.table, *c.path.Lock, false}
	if !b.Waits {
		l.how.Wait = txn.SkipLocked
	}
	b.LockedAt = time.Now()
	locked, err := l.lockRows(ctx, slices.Clone(rows), &c.wide)
	if err != nil {
		return nil, err
	}
	for _, key := range b.skipped { // a row that has moved has another key by now, and is passed over anyway
		if at, found := slices.BinarySearchFunc(rows, key, func(e txn.Entry, key []byte) int { return bytes.Compare(e.Key, key) }); found && at < len(locked) {
			if b.SkipsLocked {
				b.To.Refused++
			} else {
				locked, b.Blocked = locked[:at], true
			}
		}
	}
	if left := len(rows) - len(locked); left > 0 { // the count leaves out the rows in between that the condition has rejected
		b.To.Next, b.To.Done, b.To.Passed = rows[len(locked)].Key, false, b.From.Passed+int64(len(locked))
	}
	return slices.DeleteFunc(locked, func(e txn.Entry) bool { return absent(e) || b.Task.isNew(e) }), nil
}

func (t *Task) isNew(row txn.Entry) bool { return codec.InsertTime(row.Value, row.Time) > t.Began }

// readInOrder returns the first entries of a span that have some hashes, in order, as one page. The hashes must be those of whole shards.
func (s *Statement) readInOrder(ctx context.Context, request txn.Scan, hashes hashspace.Range) (all txn.Page, err error) {
	request.MaxBytes, request.Count, request.MaxExamined = batchPageBytes, true, batchExamined
	var pages []txn.Page
	for err = txn.ErrRetired; err == txn.ErrRetired; {
		var requests []txn.Scan
		for _, request.Shard = range s.txn.db.txns.Layout().Overlapping(hashes) {
			if own := s.txn.db.txns.Layout().Range(request.Shard); !hashes.Contains(own.First) || !hashes.Contains(own.Last) {
				return all, pgerr.New(pgerr.CannotConnectNow, "this node has yet to learn of the split of shard %d", request.Shard)
			}
			requests = append(requests, request)
		}
		pages, err = s.reads().Scan(ctx, requests)
	}
	if err != nil {
		return all, err
	}
	for _, page := range pages {
		all.Entries = append(all.Entries, page.Entries...)
		if page.Resume != nil && (all.Resume == nil || bytes.Compare(page.Resume, all.Resume) < 0) {
			all.Resume = page.Resume
		}
	}
	if len(pages) == 1 {
		all.Examined = max(pages[0].Examined, len(all.Entries))
		return all, s.txn.db.requireLease(ctx)
	}
	slices.SortFunc(all.Entries, func(a, b txn.Entry) int { return bytes.Compare(a.Key, b.Key) })
	if len(all.Entries) > request.MaxEntries && (all.Resume == nil || bytes.Compare(all.Entries[request.MaxEntries].Key, all.Resume) < 0) {
		all.Resume = all.Entries[request.MaxEntries].Key
	}
	found := len(all.Entries)
	all.Entries = slices.DeleteFunc(all.Entries, func(e txn.Entry) bool { return all.Resume != nil && bytes.Compare(e.Key, all.Resume) >= 0 })
	for _, page := range pages {
		all.Examined += max(page.Examined, len(page.Entries))
	}
	if found > 0 { // the rest are examined again
		all.Examined = all.Examined * len(all.Entries) / found
	}
	return all, s.txn.db.requireLease(ctx)
}

// addCursor is the part of derive for a batch.
func (d *derivation) addCursor(b *Batch) error {
	if table, _ := d.schema.IndexByID(b.Task.Primary); b.Task.Expiry != "" && (table == nil || table.ExpiredCondition() != b.Task.Expiry) {
		return ErrExpiryChanged
	}
	d.batch.Writes, d.batch.Locked = append(d.batch.Writes, d.db.cursorWrite(b.Task, b.From, &b.To)), false
	return nil
}

// Committed returns the cursor that a batch has stored at a time.
func (b *Batch) Committed(at base.Timestamp) Cursor {
	b.To.version = at
	return b.To
}

// Check fails unless a table, as a batch's plan has it, is still the task's.
func (t *Task) Check(table *catalog.Table) error {
	switch {
	case table.Primary().ID == t.Primary:
		return nil
	case t.Expiry != "":
		return ErrExpiryChanged
	}
	return pgerr.New(pgerr.NotInPrerequisiteState, "relation %q has been truncated, rewritten or replaced since the job began", table.Name)
}
