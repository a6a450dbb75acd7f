package sql

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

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
	f := &feed{client: s.client, copy: p.target.plan.Copy, batchRows: s.settings.CopyBatchRows}
	if f.batchRows > 0 && s.block.kind == explicit {
		s.noticef("ledgerline.copy_batch_rows does not apply inside a transaction block")
		f.batchRows = 0
	}
	if f.batchRows > 0 && !s.block.readOnly {
		if err := s.commitEarly(ctx, p); err != nil {
			return Tag{}, err
		}
		autocommit = true
	}
	var total int64
	for !f.ended {
		count, err := s.copyBatch(ctx, p, f, autocommit)
		if err != nil {
			return Tag{}, f.explain(err, total)
		}
		total += count
	}
	return tagOf(p.target.plan.Plan, total), nil
}

func (s *Session) copyBatch(ctx context.Context, p *Portal, f *feed, autocommit bool) (count int64, err error) {
	f.keep, f.kept, f.taken = autocommit, nil, 0
	defer func() { p.run.Feed = nil }() // or an idle session would hold the rows
	for attempt := 1; ; attempt++ {
		if err = s.start(ctx, p, autocommit, time.Now()); err == nil {
			p.run.Feed = f.next
			count, err = s.write(ctx, p, autocommit)
		}
		if err == nil || !autocommit || !s.prepareRetry(ctx, err, attempt) {
			return count, err
		}
		f.replay = slices.Clone(f.kept)
	}
}

// A feed hands out the rows of a COPY, a batch at a time. The client cannot
// send them again, so it keeps those of a batch that may have to be retried.
// They take less room than the transaction's writes, which are bounded.
type feed struct {
	client    Client
	copy      *Copy
	batchRows int64 // 0: all in one
	reader    CopyReader
	ended     bool

	taken        int64 // from the reader, in this batch
	onLine       bool  // the row that was handed out last is the reader's last
	keep         bool
	kept, replay [][]byte // in chunks of whole rows, so that growing never copies them all
}

// keptChunkBytes is the size at which a chunk of a feed's rows is full.
const keptChunkBytes = 32 << 10

func (f *feed) next(row []datum.Datum) (ok bool, err error) {
	f.onLine = false
	if len(f.replay) > 0 {
		if f.replay[0], err = datum.DecodeValues(f.replay[0], row); len(f.replay[0]) == 0 {
			f.replay = f.replay[1:]
		}
		return true, err
	}
	if f.ended || f.batchRows > 0 && f.taken == f.batchRows {
		return false, nil
	}
	if f.reader == nil {
		if f.reader, err = f.client.CopyIn(f.copy); err != nil {
			return false, err
		}
	}
	if err := f.reader.Next(row); err != nil {
		if f.ended = err == io.EOF; f.ended {
			return false, nil
		}
		return false, err
	}
	if f.keep {
		f.remember(row)
	}
	f.taken++
	f.onLine = true
	return true, nil
}

func (f *feed) remember(row []datum.Datum) {
	if len(f.kept) == 0 || len(f.kept[len(f.kept)-1]) >= keptChunkBytes {
		f.kept = append(f.kept, nil)
	}
	last := &f.kept[len(f.kept)-1]
	*last = datum.AppendValues(*last, row)
}

// explain adds the line to an error about one row, and says what has been committed.
func (f *feed) explain(err error, committed int64) error {
	explained := *pgerr.From(err)
	// In a transaction block, duplicates are looked for many rows at a time.
	if f.onLine && (f.keep || explained.Code != pgerr.UniqueViolation) {
		explained.Where = fmt.Sprintf("COPY %s, line %d", f.copy.Table, f.reader.Line())
	}
	if committed > 0 {
		explained.Hint = fmt.Sprintf("The first %d rows were committed.", committed)
	}
	return &explained
}
