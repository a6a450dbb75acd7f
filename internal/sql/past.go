package sql

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	cataloghistory "ledgerline/internal/schema/history"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// This file reads tables as they were before DDL, and copies them.

const (
	// A copy commits its rows in batches, which must fit a transaction on the smallest node.
	pastBatchBytes, pastBatchRows = 512 << 10, 4096
	pastWriters                   = 3
	// cleanUpTimeout bounds the drop of a copy that has failed.
	cleanUpTimeout = 30 * time.Second
)

// readPast makes a block that has imported a snapshot read-only, and gives it the definitions of that time.
func (b *txnBlock) readPast(ctx context.Context, at base.Timestamp) error {
	statement, err := b.txn.Statement(ctx) // which waits until that time has passed
	if err != nil {
		return err
	}
	if !b.user.Role(statement.Schema()).Superuser {
		return pgerr.New(pgerr.InsufficientPrivilege, "permission denied: only a superuser may use ledgerline.past_definitions")
	}
	present, err := b.engine.settledCatalog(ctx)
	if err != nil {
		return err
	}
	past, err := cataloghistory.At(ctx, b.engine.Plane, present, at)
	if err != nil {
		return err
	}
	if r := past.Committing; r != nil {
		return pgerr.New(pgerr.NotInPrerequisiteState, "a transaction that changes table %q was committing at that moment", r.Object.Name).AsOurLimit().
			WithHint("Take a moment %v earlier or %v later: the snapshot %d or %d.", at.Sub(r.ReservedAt), r.At.Sub(at)+1, r.ReservedAt, r.At+1)
	}
	b.txn.ReadPast(past.WithoutHeirs())
	return nil
}

// settledCatalog returns a version that has the DDL of every transaction which has committed, unless the former definitions are safe
// with its rows. The catalog's history tells of a transaction only from its install on.
func (e *Engine) settledCatalog(ctx context.Context) (*catalog.Schema, error) {
	present, err := e.Leases.Newest(ctx)
	if err != nil {
		return nil, err
	}
	for jobs := present.OfflineReservers(); err == nil && slices.ContainsFunc(jobs, present.HasReservation); {
		fault.Reach("sql.past-awaits-ddl")
		if err = e.Leases.AwaitVersion(ctx, present.Version+1); err == nil {
			present, err = e.Leases.Newest(ctx)
		}
	}
	return present, err
}

// CopyAsOf makes a new table with the columns and rows that another had at a time, and returns the number of rows.
// Sessions of its own do the work, so it is no part of the caller's transaction, and has no limit of size.
// The new table gets its name only once it is complete, and is unlogged until then, so that no subscriber meets the other name.
func (v *variables) CopyAsOf(ctx context.Context, source string, at base.Timestamp, target string) (rows int64, err error) {
	if err := v.block.checkWritable("copy_as_of()"); err != nil {
		return 0, err
	}
	from, err := syntax.SplitName(source)
	if err != nil {
		return 0, err
	}
	to, err := syntax.SplitName(target)
	if err != nil {
		return 0, err
	}
	last := len(to) - 1
	c := pastCopy{caller: v, source: joinName(from), target: joinName(to), unfinished: joinName(append(to[:last:last], fmt.Sprint("ledgerline_copy_", v.Statement().Snapshot())))}
	if c.reader, err = c.connect(); err != nil {
		return 0, err
	}
	defer c.reader.Close()
	definer, err := c.connect()
	if err != nil {
		return 0, err
	}
	defer definer.Close()
	columns, err := c.open(ctx, from, at)
	if err == nil { // a name that is taken fails at once
		err = definer.Query(ctx, fmt.Sprintf("BEGIN; CREATE TABLE %s (%s); ROLLBACK; CREATE UNLOGGED TABLE %s (%[2]s)", c.target, columns, c.unfinished))
	}
	if err != nil {
		return 0, withoutPosition(err)
	}
	rows, err = c.copyRows(ctx)
	if err == nil {
		err = definer.Query(ctx, fmt.Sprintf("ALTER TABLE %s RENAME TO %s; ALTER TABLE %s SET LOGGED", c.unfinished, joinName(to[last:]), c.target))
	}
	if err != nil {
		cleaning, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanUpTimeout)
		defer cancel()
		_ = definer.Query(cleaning, "DROP TABLE IF EXISTS "+c.unfinished) // or its name says what it is
		return 0, withoutPosition(err)
	}
	return rows, nil
}

func joinName(parts []string) string {
	var quoted []string
	for _, part := range parts {
		quoted = append(quoted, expr.QuoteIdentifier(part))
	}
	return strings.Join(quoted, ".")
}

// A pastCopy is one call of CopyAsOf.
type pastCopy struct {
	caller                     *variables
	source, target, unfinished string // as SQL
	reader                     *copySession
}

// connect starts a session that has the caller's user, and resolves names as the caller does.
func (c *pastCopy) connect() (s *copySession, err error) {
	s = new(copySession)
	if s.Session, err = c.caller.block.engine.Connect(Login{User: c.caller.user, Superuser: true, Internal: true}, nil, s); err != nil {
		return nil, err
	}
	s.settings.Planner.Path = c.caller.settings.Planner.Path
	s.settings.Planner.NoDefaultPrivileges = true // they could open the copy of a table that is closed
	return s, nil
}

// open begins the reader's transaction, and returns the definitions of the source's columns.
func (c *pastCopy) open(ctx context.Context, name []string, at base.Timestamp) (columns string, err error) {
	const begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SET ledgerline.past_definitions = on; SET TRANSACTION SNAPSHOT '%d'; TABLE %s LIMIT 0"
	if err := c.reader.Query(ctx, fmt.Sprintf(begin, at, c.source)); err != nil {
		return "", err
	}
	past, path := c.reader.variables.Schema(), c.reader.settings.Planner.Path
	if len(name) == 3 { // a superuser can name another database's table
		path.Database = name[0]
	}
	if t := past.Object(past.FindParts(path, name)); t != nil && t.IsTable() {
		return t.BareColumns(past.Published()), nil
	}
	return "", pgerr.New(pgerr.WrongObjectType, "%s was not a table with columns at that time", c.source)
}

// copyRows passes the values on as text, since the type of a column may be gone.
func (c *pastCopy) copyRows(ctx context.Context) (rows int64, err error) {
	all, ctx := contain.WithContext(ctx)
	batches := make(chan []byte)
	for range pastWriters {
		all.Go(func() error { return c.write(ctx, batches) })
	}
	var batch []byte
	send := func() error {
		select {
		case batches <- batch:
			batch = nil
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	c.reader.receive = func(texts []datum.Datum) error {
		batch, rows = datum.AppendValues(batch, texts), rows+1
		if len(batch) < pastBatchBytes && rows%pastBatchRows != 0 {
			return nil
		}
		return send()
	}
	all.Go(func() error {
		defer close(batches)
		if err := c.reader.Query(ctx, "TABLE "+c.source); err != nil {
			return err
		}
		return send()
	})
	err = all.Wait()
	return rows, err
}

func (c *pastCopy) write(ctx context.Context, batches <-chan []byte) error {
	writer, err := c.connect()
	if err != nil {
		return err
	}
	defer writer.Close()
	for writer.batch = range batches {
		fault.Reach("sql.copy-as-of")
		if err := writer.Query(ctx, "COPY "+c.unfinished+" FROM STDIN"); err != nil {
			return err
		}
	}
	return nil
}

// A copySession is a session of a pastCopy, and its Client.
type copySession struct {
	*Session
	columns []plan.Column
	receive func(texts []datum.Datum) error // takes a query's rows
	batch   []byte                          // what is left of a COPY's
}

func (*copySession) Notice(string, *pgerr.Error)            {}
func (*copySession) ParameterStatus(string, string)         {}
func (*copySession) Terminate(*pgerr.Error)                 {}
func (*copySession) Complete(Tag) error                     { return nil }
func (*copySession) Empty() error                           { return nil }
func (*copySession) CopyOut(*plan.Copy) (CopyWriter, error) { return nil, pgerr.Unsupported("COPY TO") }
func (*copySession) Line() int64                            { return 0 }

func (s *copySession) Columns(columns []plan.Column, _ []plan.Origin) error {
	s.columns = columns
	return nil
}

func (s *copySession) Row(row []datum.Datum) error {
	texts := make([]datum.Datum, len(s.columns))
	for i, column := range s.columns {
		texts[i] = datum.Null
		if !row[i].IsNull() {
			texts[i] = datum.NewText(string(datum.AppendText(nil, column.Type, row[i], time.UTC)))
		}
	}
	return s.receive(texts)
}

func (s *copySession) CopyIn(_ context.Context, c *plan.Copy) (CopyReader, error) {
	s.columns = c.Columns
	return s, nil
}

func (s *copySession) Next(row []datum.Datum) (err error) {
	if len(s.batch) == 0 {
		return io.EOF
	}
	s.batch, err = datum.DecodeValues(s.batch, row)
	for i := 0; err == nil && i < len(row); i++ {
		if !row[i].IsNull() {
			row[i], err = datum.ParseText(s.columns[i].Type, row[i].Text(), time.UTC)
		}
	}
	return err
}
