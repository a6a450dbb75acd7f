package sql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/resource/pace"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/ddl"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/table"
	"ledgerline/internal/value/datum"
)

// savedChunkBytes is the size at which a chunk of a copyLoader's saved rows is full.
const savedChunkBytes = 32 << 10

// errCopyOvertaken is not retried by the node: only the client can say whether its rows still mean the same.
var errCopyOvertaken = pgerr.New(pgerr.SerializationFailure, "the table has been emptied, rewritten or replaced since the COPY began")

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
	// IsLong reports whether a row is one for LongRow, which never holds the whole text of an array.
	IsLong(row []datum.Datum) bool
	LongRow(ctx context.Context, row []datum.Datum) error
	Close() error // ends the data; it is not called after an error
}

// restrictCopy applies ledgerline.copy_shard to a statement, if that is a COPY TO.
func (s *Session) restrictCopy(q *query, at *table.Statement) error {
	switch statement := q.tree.GetCopyStmt(); {
	case s.settings.CopyShards == 0 || statement == nil || statement.IsFrom:
	case statement.Relation == nil || s.block.txn.WroteSince(table.Savepoint{}):
		return pgerr.Unsupported("ledgerline.copy_shard for a query, or after a write in the same transaction,")
	default:
		at.ScanOnly(hashspace.Part(s.settings.CopyShard, s.settings.CopyShards))
	}
	return nil
}

// AllowsWideRows implements writeset.RestoringSession.
func (v *variables) AllowsWideRows() bool { return v.settings.WideRows }

// rowsPerYield is about a hundred microseconds of a COPY's work.
const rowsPerYield = 64

// copyOut sends the rows of a started COPY TO.
func (s *Session) copyOut(ctx context.Context, p *Portal) (Tag, error) {
	fault.Reach("sql.copy-out")
	var paced *pace.Worker
	if s.settings.CopyPaced {
		paced = s.engine.Backfill.NewPacedWorker()
	}
	c := p.target.plan.Copy
	p.sent = true
	writer, err := s.client.CopyOut(c)
	for count := int64(0); err == nil; count++ {
		if paced != nil && count%rowsPerYield == 0 {
			paced.Yield(false)
		}
		var row []datum.Datum
		if row, err = p.run.Next(ctx); err != nil {
			break
		}
		if row == nil {
			return tagOf(p.target.plan.Plan, count), writer.Close()
		}
		row = row[:len(c.Columns)]
		if writer.IsLong(row) {
			err = writer.LongRow(ctx, row)
		} else {
			err = p.run.Deliver(row, writer.Row)
		}
	}
	return Tag{}, err
}

// A copyLoader runs one COPY FROM: as a single statement, or with
// ledgerline.copy_batch_rows as a series of transactions, one for each batch.
//
// The client cannot send a row twice, so the loader saves the rows of a batch that
// may have to be retried. They take less memory than the transaction's writes,
// which are bounded.
type copyLoader struct {
	session    *Session
	portal     *Portal
	batchRows  int64 // 0 if all rows are one batch
	autocommit bool  // each batch commits by itself, and is retried after a conflict

	format        *plan.Copy // in whose types the client sends its rows. A later plan may have wider ones.
	invited       *plan.Plan // under which the client was asked for them
	committed     *plan.Plan // of the last batch; nil during the first
	reader        CopyReader // nil until the first row is wanted
	ended         bool       // the reader has returned io.EOF
	read          int64      // rows of this batch that came from the reader
	onLine        bool       // the current row is the reader's latest, so its line is known
	saved, replay [][]byte   // chunks of whole rows, so that growing never copies them all
}

func (l *copyLoader) run(ctx context.Context, autocommit bool) (Tag, error) {
	s := l.session
	l.batchRows = s.settings.CopyBatchRows
	if l.batchRows > 0 && !autocommit { // a batch would commit a part of the transaction
		s.notices.notice(pgerr.New(pgerr.SuccessfulCompletion, "ledgerline.copy_batch_rows does not apply inside a transaction block"))
		l.batchRows = 0
	}
	l.autocommit, l.format = autocommit, l.portal.target.plan.Copy
	var total int64
	for !l.ended {
		count, err := l.writeBatch(ctx)
		if err != nil {
			return Tag{}, l.annotate(err, total)
		}
		total, l.committed = total+count, l.portal.target.plan.Plan
		fault.Reach("sql.copied-batch")
	}
	return tagOf(l.portal.target.plan.Plan, total), nil
}

// writeBatch writes the next batch, and returns its number of rows.
func (l *copyLoader) writeBatch(ctx context.Context) (count int64, err error) {
	s, p := l.session, l.portal
	l.saved, l.read, s.block.mayHaveCommitted = nil, 0, false
	defer func() { p.run.Feed = nil }() // otherwise an idle session would keep the saved rows in memory
	before := s.markAttempt()
	for attempt := 1; ; attempt++ {
		err = s.openPortal(ctx, p, l.autocommit && p.last)
		if err == pgerr.ErrResultChanged && l.nameColumns(ctx) {
			err = s.openPortal(ctx, p, l.autocommit && p.last)
		}
		if err == nil && l.mayHaveBeenConverted() {
			return 0, l.failToBegin(ctx, errCopyOvertaken)
		}
		began := err == nil
		if began {
			l.replay, p.run.Feed = slices.Clone(l.saved), func(row []datum.Datum) (bool, error) { return l.nextRow(ctx, row) }
			count, err = s.writeOpened(ctx, p, l.autocommit && p.last)
		}
		switch {
		case err != nil && err != table.ErrSwept && l.autocommit && retryable(err, attempt) && s.canReturnTo(&before):
		case began:
			return count, err
		default:
			return 0, l.failToBegin(ctx, err)
		}
		s.block.rollbackWrites()
		s.returnTo(&before)
		backOff(ctx, attempt)
	}
}

// failToBegin returns the outcome of a batch that cannot begin. That is nil if the batch before it has ended with the
// client's last row, since the COPY has then succeeded.
func (l *copyLoader) failToBegin(ctx context.Context, cause error) error {
	if l.committed == nil || l.read > 0 || ctx.Err() != nil {
		return cause
	}
	l.onLine, l.ended = false, l.ended || l.reader.Next(make([]datum.Datum, len(l.format.Columns))) == io.EOF
	if !l.ended {
		return cause
	}
	l.session.block.rollbackWrites()
	return nil
}

// nameColumns gives a COPY that has no list of columns that of the rows which the client is sending, and reports whether it can go on so.
// A column that has been added since then gets its default, as in the rows of earlier batches.
func (l *copyLoader) nameColumns(ctx context.Context) bool {
	was, earlier := l.portal.target.query.tree.GetCopyStmt(), cmp.Or(l.committed, l.invited)
	if earlier == nil || len(was.Attlist) > 0 {
		return false
	}
	named := &pg.CopyStmt{Relation: was.Relation, IsFrom: true, Options: was.Options, WhereClause: was.WhereClause}
	for _, column := range earlier.Copy.Columns {
		named.Attlist = append(named.Attlist, pg.MakeStrNode(column.Name))
	}
	statement, err := l.session.describe(ctx, &query{tree: &pg.Node{Node: &pg.Node_CopyStmt{CopyStmt: named}}})
	if err != nil || !copyGoesOn(earlier.Copy, statement.plan.Copy) {
		return false
	}
	l.portal.target, l.portal.source = statement, source{} // which would bring back the old text
	return true
}

// mayHaveBeenConverted reports whether a rewrite or a swap may have changed the table's values since the client was asked for its rows.
// Those that are not yet stored would lack that change.
func (l *copyLoader) mayHaveBeenConverted() bool {
	earlier := cmp.Or(l.committed, l.invited)
	if earlier == nil {
		return false
	}
	now := l.portal.target.plan
	was, is := earlier.Uses[0].Table, now.Uses[0].Table
	isSwapped := func(sent plan.Column) bool {
		from, existed := was.Column(sent.Name)
		to, _ := is.Column(sent.Name)
		return existed && from != to
	}
	switch {
	case was.ID != is.ID || slices.ContainsFunc(now.Copy.Columns, isSwapped):
		return true
	case is.Continues(was):
		return false
	case is.Rewritten == nil || is.Rewritten.From != was.Primary().ID: // nothing tells a TRUNCATE from a conversion that has left no record
		return true
	}
	return slices.ContainsFunc(is.Rewritten.Conversions, func(c catalog.Conversion) bool {
		return slices.ContainsFunc(now.Copy.Columns, func(sent plan.Column) bool { return sent.Name == is.Columns[c.Slot].Name })
	})
}

// nextRow fills in the batch's next row: first those saved by earlier attempts, then the client's.
func (l *copyLoader) nextRow(ctx context.Context, row []datum.Datum) (ok bool, err error) {
	l.onLine = false
	if len(l.replay) > 0 {
		l.replay[0], err = datum.DecodeValues(l.replay[0], row)
		if len(l.replay[0]) == 0 {
			l.replay = l.replay[1:]
		}
		return true, err
	}
	if l.ended || l.batchRows > 0 && l.read == l.batchRows {
		return false, nil
	}
	if l.reader == nil {
		l.portal.sent, l.invited = true, l.portal.target.plan.Plan
		if l.format.Format != plan.CopyBinary {
			l.format = l.portal.target.plan.Copy
		}
		if l.reader, err = l.session.client.CopyIn(ctx, l.format); err != nil {
			return false, err
		}
	}
	l.session.block.txn.NoteOutside()
	if err := l.reader.Next(row); err != nil {
		l.ended = err == io.EOF
		if l.ended {
			return false, l.lookAhead()
		}
		return false, err
	}
	if l.session.block.txn.IsSpilling() { // after which there is no retry
		l.saved = nil
	} else if l.autocommit {
		l.save(row)
	}
	l.read++
	l.onLine = true
	return true, nil
}

// lookAhead follows the data. A Sync from before its end does not count, so the transaction may go on after all.
func (l *copyLoader) lookAhead() (err error) {
	p := l.portal
	if !p.last || p.ahead == nil || l.batchRows > 0 {
		return nil
	}
	p.last, err = p.ahead.SyncFollows()
	if !p.last {
		l.session.block.txn.AllowNesting()
	}
	return err
}

func (l *copyLoader) save(row []datum.Datum) {
	if len(l.saved) == 0 {
		l.saved = append(l.saved, nil)
	} else if len(l.saved[len(l.saved)-1]) >= savedChunkBytes {
		l.saved = append(l.saved, make([]byte, 0, savedChunkBytes+savedChunkBytes/8)) // a chunk's last row passes the limit
	}
	last := &l.saved[len(l.saved)-1]
	*last = datum.AppendValues(*last, row)
}

// annotate adds the line number to an error about one row, and says how many rows were committed.
func (l *copyLoader) annotate(err error, committed int64) error {
	if (err == errRetyped || err == errCopyOvertaken || err == table.ErrSwept) && committed > 0 { // it must not simply be run again
		err = pgerr.ErrResultChanged
	}
	annotated := *pgerr.From(err)
	// A transaction block checks many rows for duplicates at once, so the line of one is not known.
	if l.onLine && (l.autocommit || !annotated.Code.IsDuplicate()) && !errors.As(err, new(table.BatchError)) {
		annotated.Where = fmt.Sprintf("COPY %s, line %d", l.portal.target.plan.Copy.Table, l.reader.Line())
	}
	if committed > 0 {
		annotated.Hint = fmt.Sprintf("The first %d rows were committed.", committed)
	}
	return &annotated
}

// copyGoesOn reports whether a COPY can go on under another plan. The rows of a COPY FROM also fit wider columns.
func copyGoesOn(old, now *plan.Copy) bool {
	if !old.In {
		return sameColumns(old.Columns, now.Columns)
	}
	return slices.EqualFunc(old.Columns, now.Columns, func(a, b plan.Column) bool { return a.Name == b.Name && ddl.KeepsValues(a.Type, b.Type) })
}
