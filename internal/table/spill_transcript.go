package table

import (
	"context"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/transcript"
	"ledgerline/internal/table/writeset"
)

// The buffer lacks the rows that have spilled, so a transcript cannot list them. It has a transcript.Load in their
// place, for which the change feed reads the table's last primary index. That is right only if the index has each
// of those rows as it was inserted, and they were all inserted under one definition. This file lists when that is so.
// Any other transaction that spills a published table gets 54000, which is why such a table spills as late as it can.

// A spilledTable describes the last statement that has spilled a table.
type spilledTable struct {
	*catalog.Table
	definition            catalog.Excerpt
	position, truncations int  // how many writes and truncations came before it
	since                 int  // how many writes came before the table's last truncation; the later ones up to position have spilled too
	redefined             bool // an earlier statement has spilled rows that the feed would send otherwise
}

func (h *ddlHistory) spillOf(id catalog.TableID) *spilledTable {
	if i := slices.IndexFunc(h.spilled, func(s spilledTable) bool { return s.ID == id }); i >= 0 {
		return &h.spilled[i]
	}
	return nil
}

// noteSpill follows the SetSchema with which a statement begins to spill.
func (t *Txn) noteSpill(table *catalog.Table) {
	h := &t.ddl.history
	next := spilledTable{Table: table, definition: t.ddl.schema.Excerpt(table), position: t.buffer.Len(), truncations: len(h.truncations)}
	next.since = h.lastTruncation(table.ID)
	if last := h.spillOf(table.ID); last != nil {
		next.redefined = last.redefined || !last.definition.IsSentLike(next.definition)
	}
	h.spilled = append(slices.DeleteFunc(slices.Clone(h.spilled), func(s spilledTable) bool { return s.ID == table.ID }), next)
}

// noteRewrite comes before an alteration gives the rows of a table another primary index.
func (t *Txn) noteRewrite(old *catalog.Table, a *catalog.Alteration) {
	if (len(a.Conversions) > 0 || a.Fills(old)) && (t.HasWritten(old.ID) || t.ddl.schema.Spilled(old.ID)) {
		t.ddl.history.spoiled = append(slices.Clip(t.ddl.history.spoiled), old.ID)
	}
}

// lastTruncation returns how many writes came before the last TRUNCATE of a table, or 0.
func (h *ddlHistory) lastTruncation(id catalog.TableID) int {
	for _, truncation := range slices.Backward(h.truncations) {
		if slices.ContainsFunc(truncation.tables, func(e catalog.Excerpt) bool { return e.Table().ID == id }) {
			return truncation.position
		}
	}
	return 0
}

// canLoad reports whether a Load can stand for all the rows that have spilled.
func (t *Txn) canLoad(s *spilledTable) bool {
	h, last := &t.ddl.history, t.ddl.schema.TableByID(s.ID)
	if last == nil || s.redefined || slices.Contains(h.spoiled, s.ID) {
		return false
	}
	keepsValues := func(was, is catalog.Column) bool { return was.Hidden || !is.Hidden }
	if last.Primary().ID != s.Primary().ID && !slices.EqualFunc(s.Columns, last.Columns, keepsValues) {
		return false
	}
	isOther := func(e era) bool {
		return e.rows.ID == s.ID && s.since < e.end && e.end <= s.position && !e.definition.IsSentLike(s.definition)
	}
	// Only the outcome of the writes to an earlier index has reached the last.
	for position := s.since; position < t.buffer.Len(); position++ {
		if w := t.buffer.At(position); w.Table.ID == s.ID && w.Table.Primary.ID != last.Primary().ID && t.buffer.Before(w) != nil {
			return false
		}
	}
	return !slices.ContainsFunc(h.eras, isOther)
}

// publishedSpills returns the published tables that have spilled. It fails unless a transcript can tell of them all.
func (t *Txn) publishedSpills(ctx context.Context) (ids []catalog.TableID, _ error) {
	for _, s := range t.ddl.history.spilled {
		const tooLarge = "transaction is too large for the change feed: it fills published table %q, "
		switch published, err := t.isPublished(ctx, s.ID); {
		case err != nil:
			return nil, err
		case !published:
		case !t.db.reached(wire.V8):
			return nil, pgerr.New(pgerr.ProgramLimitExceeded, tooLarge+"before every node is upgraded", s.Name).WithHint("%s", writeset.ErrTooLarge.Hint)
		case !t.canLoad(&s):
			return nil, pgerr.New(pgerr.ProgramLimitExceeded, tooLarge+"and does not keep the rows as they were inserted", s.Name).
				WithDetail("It empties, drops or converts the table, or changes the table or its rows between two inserts.").
				WithHint("Fill the table in a transaction of its own.")
		default:
			ids = append(ids, s.ID)
		}
	}
	return ids, nil
}

// IsPublished reports whether a publication has a table of a schema, or of the version that this is based on.
func (t *Txn) IsPublished(ctx context.Context, schema *catalog.Schema, id catalog.TableID) (bool, error) {
	shared := schema.Published()
	if published, err := t.db.publications.Publishes(ctx, shared, shared.TableByID(id)); published || err != nil {
		return published, err
	}
	return t.db.publications.Publishes(ctx, schema, schema.TableByID(id))
}

// planLoads comes before any other step.
func (t *transcriber) planLoads() {
	for _, s := range t.history.spilled {
		table := t.tables[s.ID]
		if table == nil {
			continue
		}
		t.loads = append(t.loads, s)
		// A subscriber has not heard of what an unlogged table has lost, so it begins with the empty table.
		if shared := table.former; shared != nil && shared.Unlogged && !t.schema.Truncates(s.ID) {
			emptied := t.replace(table, t.schema.Published().Excerpt(shared))
			t.addReplacement(transcript.Replacement{Refill: true, Tables: []transcript.Replaced{emptied}})
		}
	}
}

// addLoads adds those that came before the write at a position, and before the truncations that are yet to be added.
func (t *transcriber) addLoads(position int) {
	for ; len(t.loads) > 0 && t.loads[0].position <= position && t.loads[0].truncations <= t.truncations; t.loads = t.loads[1:] {
		s := &t.loads[0]
		t.addLoad(s.definition.StoredIn(t.schema.TableByID(s.ID).Primary()), false)
	}
}

func (t *transcriber) addLoad(definition catalog.Excerpt, committed bool) {
	t.steps++
	t.header.Loads = append(t.header.Loads, transcript.Load{Step: t.steps, Definition: t.define(definition), Committed: committed})
	t.tables[definition.Table().ID].rows = nil // a later write begins a later step
}
