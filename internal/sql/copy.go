package sql

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ledgerline/internal/clock"
	"ledgerline/internal/datum"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/sql/plan"
)

// What a Client needs to know of a COPY.
type (
	Copy       = plan.Copy
	CopyFormat = plan.CopyFormat
)

// The formats of COPY.
const (
	CopyText   = plan.CopyText
	CopyCSV    = plan.CopyCSV
	CopyBinary = plan.CopyBinary
)

// A CopyReader parses the data of a COPY FROM.
type CopyReader interface {
	// Next fills row with values that fit their columns and own their memory.
	// It returns io.EOF after the last row. Its errors name the line.
	Next(row []datum.Datum) error
	// Line returns the number of the line that held the last row.
	Line() int64
}

// A CopyWriter prints the data of a COPY TO.
type CopyWriter interface {
	Row(row []datum.Datum) error
	Close() error // ends the data, if all went well
}

func (s *Session) copyOut(ctx context.Context, p *Portal) (Tag, error) {
	c := p.target.plan.Copy
	p.shown = true
	writer, err := s.client.CopyOut(c)
	for count := int64(0); err == nil; count++ {
		var row []datum.Datum
		if row, err = p.run.Next(ctx); err != nil {
			break
		}
		if row == nil {
			return tagOf(p.target.plan.Plan, count), writer.Close()
		}
		err = writer.Row(row[:len(c.Columns)])
	}
	return Tag{}, err
}

// copyIn loads the client's rows: as one statement, or with
// ledgerline.copy_batch_rows as a series of transactions.
func (s *Session) copyIn(ctx context.Context, p *Portal, autocommit bool) (Tag, error) {
	f := &feed{client: s.client, copy: p.target.plan.Copy, batchRows: s.settings.CopyBatchRows, keep: autocommit}
	if f.batchRows > 0 && s.block.kind == explicit {
		s.noticef("ledgerline.copy_batch_rows does not apply inside a transaction block")
		f.batchRows = 0
	}
	if f.batchRows == 0 || s.block.readOnly {
		count, err := s.copyBatch(ctx, p, f, autocommit)
		if err != nil {
			return Tag{}, f.explain(err, 0)
		}
		return tagOf(p.target.plan.Plan, count), nil
	}
	if err := s.commitEarly(ctx, p); err != nil {
		return Tag{}, err
	}
	f.keep = true
	load := batchedCopy{Session: s, portal: p, feed: f}
	if err := load.run(ctx); err != nil {
		return Tag{}, f.explain(err, load.committed)
	}
	return tagOf(p.target.plan.Plan, load.committed), nil
}

// copyBatch writes the feed's current batch from its beginning.
func (s *Session) copyBatch(ctx context.Context, p *Portal, f *feed, autocommit bool) (int64, error) {
	for attempt := 1; ; attempt++ {
		count, err := s.bufferBatch(ctx, p, f, autocommit)
		if err == nil && autocommit {
			err = s.commitWrites(ctx)
		}
		if err == nil || !autocommit || !s.prepareRetry(ctx, err, attempt) {
			return count, err
		}
	}
}

// bufferBatch adds the feed's current batch to the session's transaction.
func (s *Session) bufferBatch(ctx context.Context, p *Portal, f *feed, autocommit bool) (int64, error) {
	if err := s.start(ctx, p, autocommit, time.Now()); err != nil {
		return 0, err
	}
	f.replay, p.run.Feed = slices.Clone(f.kept), f.next
	defer func() { p.run.Feed = nil }() // or an idle session would hold the rows
	return p.run.Drain(ctx, 0)
}

// A batchedCopy reads each batch while the one before it commits. Commits do not
// overlap, so what has been committed is always the first so many rows.
type batchedCopy struct {
	*Session
	portal    *Portal
	feed      *feed
	committed int64 // rows

	pending chan error // tells how the commit under way has ended; nil if there is none
	rows    int64      // of that commit
	kept    [][]byte   // likewise
	time    clock.Timestamp
}

func (c *batchedCopy) run(ctx context.Context) error {
	for !c.feed.ended {
		c.feed.kept, c.feed.taken = nil, 0
		rows, err := c.bufferBatch(ctx, c.portal, c.feed, true)
		crowded := c.pending != nil && pgerr.Is(err, pgerr.OutOfMemory)
		if earlier := c.awaitCommit(ctx); earlier != nil {
			return earlier
		}
		switch {
		case err == nil && c.block.txn != nil:
			c.startCommit(ctx, rows)
		case err == nil || crowded || c.prepareRetry(ctx, err, 1):
			c.rollbackWrites()
			if rows, err = c.copyBatch(ctx, c.portal, c.feed, true); err != nil {
				return err
			}
			c.committed += rows
		default:
			return err
		}
	}
	return c.awaitCommit(ctx)
}

func (c *batchedCopy) startCommit(ctx context.Context, rows int64) {
	t, done := c.block.txn, make(chan error, 1)
	c.block.txn, c.pending, c.rows, c.kept = nil, done, rows, c.feed.kept
	go func() {
		var err error
		defer func() {
			if failure := recover(); failure != nil {
				err = panicked(failure)
			}
			done <- err
		}()
		c.time, err = t.Commit(ctx)
	}()
}

// awaitCommit sees the commit under way through. To try its batch again, it first
// rolls back the next.
func (c *batchedCopy) awaitCommit(ctx context.Context) error {
	if c.pending == nil {
		return nil
	}
	err := <-c.pending
	c.pending, c.lastCommit = nil, cmp.Or(c.time, c.lastCommit)
	if err != nil && c.prepareRetry(ctx, err, 1) {
		_, err = c.copyBatch(ctx, c.portal, &feed{kept: c.kept, ended: true}, true)
	}
	if err != nil {
		c.feed.onLine = false
		return err
	}
	c.committed += c.rows
	return nil
}
