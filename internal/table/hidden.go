package table

import (
	"context"
	"errors"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/writeset"
)

// This file finds the published tables of which a commit would hide a write. Each gets a transcript (transcriber.go).

// Publications knows which tables a change feed may be sending.
type Publications interface {
	// Publishes reports whether a publication has a table, which may be nil. It knows every one that was made before the schema's version.
	Publishes(ctx context.Context, schema *catalog.Schema, t *catalog.Table) (bool, error)
}

// ddlHistory is what a transaction's DDL has done between its writes. A savepoint keeps an earlier one, so its lists are
// only ever copied and extended.
type ddlHistory struct {
	eras        []era
	truncations []truncation
	copies      []writeRange      // the writes with which rewrites have copied rows
	transcribed []catalog.TableID // see TranscribeDDL
	// onlyInserted has those of them that it has emptied, or found empty, and then only inserted into.
	onlyInserted []catalog.TableID

	spilled []spilledTable    // in order
	spoiled []catalog.TableID // the tables that it has truncated after a spill, or converted after any write
}

// An era is the writes to one primary index under a definition that the transaction has then changed or dropped.
type era struct {
	rows       *writeset.Table
	end        int // a position
	writes     int // how many the index had by then
	definition catalog.Excerpt
}

// A truncation is one TRUNCATE, with the definitions that its tables had.
type truncation struct {
	position int
	tables   []catalog.Excerpt
}

type writeRange struct{ from, to int }

// endEras follows a DDL statement.
func (h *ddlHistory) endEras(b *writeset.Buffer, before, after *catalog.Schema) {
	for _, rows := range b.Tables() {
		was, _ := before.IndexByID(rows.Primary.ID)
		if was == nil || rows.Rows() == 0 || before.IsTemporary(was.Namespace) {
			continue
		}
		if is := after.TableByID(rows.ID); is != nil && after.SendsLike(is, before, was) {
			continue
		}
		if !slices.ContainsFunc(h.eras, func(e era) bool { return e.rows == rows && e.writes == rows.Writes() }) {
			h.eras = append(slices.Clip(h.eras), era{rows, b.Len(), rows.Writes(), before.Excerpt(was)})
		}
	}
}

// NoteTruncation follows SetSchema. emptied has the tables of the earlier schema that the statement has truncated, if any.
func (t *Txn) NoteTruncation(before *catalog.Schema, emptied []*catalog.Table) {
	noted := truncation{position: t.buffer.Len()}
	for _, table := range emptied {
		if h := &t.ddl.history; before.Spilled(table.ID) {
			h.spoiled = append(slices.Clip(h.spoiled), table.ID)
		}
		if !before.IsTemporary(table.Namespace) {
			noted.tables = append(noted.tables, before.Excerpt(table))
		}
	}
	if h := &t.ddl.history; len(noted.tables) > 0 {
		h.truncations = append(slices.Clip(h.truncations), noted)
	}
}

// noteCopies says that a rewrite has made the writes from a position on. They are no statement's own.
func (t *Txn) noteCopies(from int) {
	if h := &t.ddl.history; from < t.buffer.Len() {
		h.copies = append(slices.Clip(h.copies), writeRange{from, t.buffer.Len()})
	}
}

func (h *ddlHistory) hasEra(id catalog.TableID) bool {
	return slices.ContainsFunc(h.eras, func(e era) bool { return e.rows.ID == id })
}

// truncated returns the tables that any TRUNCATE has named.
func (h *ddlHistory) truncated() (ids []catalog.TableID) {
	for _, truncation := range h.truncations {
		for _, table := range truncation.tables {
			ids = append(ids, table.Table().ID)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(ids)))
}

// hidesWrite reports whether the commit's outcome would lack one of the writes to a primary index, or would have it
// only among the rows that a rewrite has copied.
func (d *privateDDL) hidesWrite(rows *writeset.Table) bool {
	if rows.Rows() == 0 {
		return false
	}
	if rows.Writes() > rows.Rows() || d.history.hasEra(rows.ID) {
		return true
	}
	shared := d.schema.Published().TableByID(rows.ID)
	return shared != nil && shared.Primary().ID != rows.Primary.ID && !d.schema.Truncates(rows.ID) && !d.schema.MustBeEmpty(rows.ID)
}

// redefines reports whether the DDL has made, changed or dropped a table that the transaction has written. d may be nil.
func (d *privateDDL) redefines(id catalog.TableID) bool {
	return d != nil && (d.schema.Drafts(id) || d.history.hasEra(id))
}

// isPublished reports whether a publication has a table before or after the transaction's DDL, or had it meanwhile.
func (t *Txn) isPublished(ctx context.Context, id catalog.TableID) (bool, error) {
	schema, h := t.ddl.schema, &t.ddl.history
	if schema.Published().TableByID(id) != nil || schema.TableByID(id) != nil {
		return t.IsPublished(ctx, schema, id)
	}
	// The transaction has made and dropped the table, and perhaps its namespace too.
	if i := slices.IndexFunc(h.eras, func(e era) bool { return e.rows.ID == id }); i >= 0 {
		return t.db.publications.Publishes(ctx, h.eras[i].definition.Schema(), h.eras[i].rows.Table.Table)
	}
	if s := h.spillOf(id); s != nil {
		return t.db.publications.Publishes(ctx, s.definition.Schema(), s.Table)
	}
	return false, nil
}

// TranscribeDDL comes before the commit of DDL. It chooses which of the tables that this redefines get a transcript.
// That cannot wait for an attempt, since the catalog's history must tell of it.
func (t *Txn) TranscribeDDL(ctx context.Context) error {
	chosen, err := t.publishedSpills(ctx)
	if err != nil {
		return err
	}
	h := &t.ddl.history
	choose := func(id catalog.TableID) error {
		published, err := t.isPublished(ctx, id)
		if published && !slices.Contains(chosen, id) {
			chosen = append(chosen, id)
		}
		return err
	}
	for _, rows := range t.buffer.Tables() {
		if t.ddl.redefines(rows.ID) && t.ddl.hidesWrite(rows) {
			if err := choose(rows.ID); err != nil {
				return err
			}
		}
	}
	if !t.db.reached(wire.V7) {
		if slices.ContainsFunc(chosen, h.hasEra) {
			return pgerr.Unsupported("a transaction that writes a published table and then changes it, before every node is upgraded,")
		}
		return nil
	}
	hiding, more, loads := len(chosen), h.truncated(), t.db.reached(wire.V8)
	if loads && (t.buffer.Len() > 0 || len(h.spilled) > 0) {
		// The catalog's history would tell of a new primary index only at the install, apart from the transaction's rows.
		more = append(more, t.ddl.schema.Replaced()...)
	} else if !slices.ContainsFunc(more, func(id catalog.TableID) bool { return slices.Contains(chosen, id) }) {
		more = nil // or else a subscriber must truncate a table in the same message as those that refer to it
	}
	for _, id := range more {
		if err := choose(id); err != nil {
			return err
		}
	}
	h.transcribed = chosen
	h.onlyInserted = slices.DeleteFunc(slices.Clone(chosen[hiding:]), func(id catalog.TableID) bool { return !loads || !t.HasWritten(id) })
	return nil
}

// markTranscribed has the catalog's history say for which tables the feed must send no refill of its own.
func (h *ddlHistory) markTranscribed(published *catalog.Schema, changes []catalog.Change) []catalog.Change {
	for i, c := range changes {
		old := published.TableByID(c.ID)
		if slices.Contains(h.transcribed, c.ID) && c.New != nil && (c.Needs&catalog.Spilled != 0 || old != nil && c.New.Primary().ID != old.Primary().ID) {
			changes[i].Needs |= catalog.Transcribed
		}
	}
	return changes
}

// prepareTranscript sets c.transcribed for the attempt's schema, and readies the rows and the memory for that.
func (c *commit) prepareTranscript(ctx context.Context) error {
	c.transcribed = nil
	if c.ddl != nil {
		c.transcribed = slices.Clip(c.ddl.history.transcribed)
	}
	for _, rows := range c.buffer.Tables() {
		if rows.Writes() == rows.Rows() || c.ddl.redefines(rows.ID) || !c.db.reached(wire.V7) {
			continue
		}
		published, err := c.db.publications.Publishes(ctx, c.schema, c.schema.TableByID(rows.ID))
		if err != nil {
			return err
		}
		if published {
			c.transcribed = append(c.transcribed, rows.ID)
		}
	}
	if len(c.transcribed) == 0 {
		return nil
	}
	// A subscriber's new column may be NOT NULL, so a superseded row needs its default too.
	if err := c.fillOwnRows(ctx, c.schema); err != nil {
		return err
	}
	if bytes := c.transcriptBytes(c.transcribed); bytes > c.transcriptWeight+writeset.SmallBytes {
		c.transcriptWeight = bytes
		return errUnweighed
	}
	return nil
}

// errUnweighed ends an attempt that has taken no memory for a large transcript. The next one takes it.
var errUnweighed = errors.New("table: a commit needs memory for its transcript")

// transcriptBytes returns about how large the transcript of some tables is.
func (t *Txn) transcriptBytes(tables []catalog.TableID) (bytes int64) {
	for position := 0; len(tables) > 0 && position < t.buffer.Len(); position++ {
		if w := t.buffer.At(position); slices.Contains(tables, w.Table.ID) && !t.ddl.leavesToLoad(w.Table.ID, position) {
			bytes += int64(len(w.Key) + len(t.buffer.Before(w)) + len(w.Row))
		}
	}
	return min(bytes, writeset.MaxBytes)
}

// leavesToLoad reports whether a transcript can do without the write at a position. d may be nil.
func (d *privateDDL) leavesToLoad(id catalog.TableID, position int) bool {
	if d == nil {
		return false
	}
	if s := d.history.spillOf(id); s != nil {
		return s.since <= position && position < s.position
	}
	return slices.Contains(d.history.onlyInserted, id)
}
