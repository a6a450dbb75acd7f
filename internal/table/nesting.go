package table

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A statement that calls a routine is interrupted by the routine's statements. Those see what it has written so
// far, and their writes lie among its own in the write set. It sees none of them, and runs no foreign key's action
// for them, since they have. Its checks cover them, which does no harm.

// nesting is what a transaction knows of its interrupted statements.
type nesting struct {
	interrupted []*Statement
	spans       []positions // of the writes of the statements that have interrupted others, in order
	triggers    Triggers    // of the statement that is running
	checked     int         // likewise: the position up to which CheckInserted has looked
}

// positions are those of some writes, without the last.
type positions struct{ from, to int }

// Triggers is told of a statement's writes to the tables that have triggers.
type Triggers interface {
	// BeforeStatement comes before any row. It fires once for each table and event, however often it is called.
	BeforeStatement(Change) error
	// BeforeRow may change New in place. It reports false if the row is to be left alone.
	BeforeRow(Change) (bool, error)
	AfterRow(Change) error
	// AfterStatement ends a foreign key's action, which BeforeStatement has begun.
	AfterStatement(Change) error
	// AreWaiting comes before a round of actions, and is told how many writes there are. It reports whether any AFTER trigger has yet to fire.
	AreWaiting(writes int) (bool, error)
	// BeforeAction fires the AFTER triggers that precede the actions for the write at a position.
	BeforeAction(position int) error
}

// A Change is a write to a table, or to one row of it.
type Change struct {
	Table     *catalog.Table
	Event     catalog.Events
	Assigned  []int // the columns that an update sets
	Old, New  []datum.Datum
	IsAction  bool // of a foreign key
	IsPartial bool // see Statement.IsPartial

	ActionStart int // how many writes came before the action: see Statement.HideWritesFrom
	Position    int // for AFTER triggers: of the row's write, or of the first write after the statement

	movesAtOnce bool // no other row is about to leave the new primary key, so a trigger may find the row there
}

// IsPartial reports whether a locked row has been written since the snapshot, with columns that are newer than the statement.
func (s *Statement) IsPartial(table *catalog.Table, row Ref) bool {
	return s.Changed(row) && codec.RemainderOf(row.entry.Value, 0, 0).Columns > len(table.Columns)
}

var (
	errMissedTrigger = pgerr.New(pgerr.SerializationFailure, "could not serialize access: a foreign key's action has reached a table whose triggers can no longer fire")
	errTriggered     = pgerr.New(pgerr.TriggeredDataChange, "tuple to be updated or deleted was already modified by an operation triggered by the current command").
				WithHint("Consider using an AFTER trigger instead of a BEFORE trigger to propagate changes to other rows.")
)

// IsConcurrentUpdate reports whether a 40001 is for a row that another transaction has written.
func IsConcurrentUpdate(err error) bool { return errors.Is(err, errConcurrentUpdate) }

// AllowNesting comes before a statement that may be interrupted. Its transaction may then have several, whatever Begin was told.
func (t *Txn) AllowNesting() {
	if t.autocommit {
		t.autocommit = false
		t.kv.SetInteractive()
	}
}

// SetTriggers holds for the running statement, until it is called with nil.
func (t *Txn) SetTriggers(triggers Triggers) { t.nesting.triggers, t.nesting.checked = triggers, 0 }

// Triggers returns those of the running statement. They are nil if it expects no table to have any.
func (s *Statement) Triggers() Triggers { return s.txn.nesting.triggers }

// Fires reports whether Triggers must be told of a write to a table.
func (s *Statement) Fires(table *catalog.Table) bool {
	return len(table.Triggers) > 0 && s.txn.nesting.triggers != nil
}

// Sibling starts a statement that sees the rows that s does, though under the present schema. It must not write.
func (s *Statement) Sibling(ctx context.Context) (*Statement, error) {
	s.txn.SetConfirmation(Confirmed)
	sibling, err := s.txn.Statement(ctx)
	if err != nil {
		return nil, err
	}
	sibling.snapshot, sibling.start, sibling.overtaken, sibling.seesAs = s.snapshot, s.start, true, s
	return sibling, nil
}

// HideWritesFrom has a statement that has yet to read see only the writes before a position. It must not write.
func (s *Statement) HideWritesFrom(position int) { s.start = min(s.start, position) }

// Interrupt comes before other statements run in the middle of s, and resume after them.
func (s *Statement) Interrupt() (resume func()) {
	t, n := s.txn, &s.txn.nesting
	release, env, zone, triggers, from := s.KeepSnapshot(), t.eval.env, t.eval.zone, n.triggers, t.buffer.Len()
	checked := n.checked
	if !s.interrupted {
		s.interrupted, s.followed = true, len(t.used.followed)
	}
	n.interrupted, n.triggers = append(n.interrupted, s), nil
	return func() {
		t.readAt(s.snapshot)
		release()
		t.eval.env, t.eval.zone = env, zone
		n.interrupted, n.triggers, n.checked = n.interrupted[:len(n.interrupted)-1], triggers, checked
		n.truncate(from)
		if to := t.buffer.Len(); to > from {
			n.spans = append(n.spans, positions{from, to})
		}
	}
}

// CheckInserted fails if a row that the statement has inserted so far is a duplicate. It comes before a nested statement
// that may delete or change either of the two rows, after which Finish would see none. Updates are left to Finish,
// since they may pass through a duplicate. So are deferrable keys.
func (s *Statement) CheckInserted(ctx context.Context) (err error) {
	b, n := &s.txn.buffer, &s.txn.nesting
	if n.triggers == nil { // it does not write
		return nil
	}
	var keys []uniqueKey
	err = s.checkResumed()
	for i := max(s.start, n.checked); i < b.Len() && err == nil; i++ {
		w := b.At(i)
		definition := s.schema.TableByID(w.Table.ID)
		isInsert := w.Base == nil
		if w.Previous() != writeset.None {
			isInsert = b.At(w.Previous()).Row == nil
		}
		if isInsert && w.Row != nil && !w.Superseded() && !n.made(i) && definition != nil {
			keys, err = s.appendUniqueKeys(ctx, keys, withoutDeferrable(s.txn.db.compile(definition)), w)
		}
		if err == nil && (len(keys) >= maxUniqueKeys || len(keys) > 0 && i == b.Len()-1) {
			err, keys = s.requireFree(ctx, keys), keys[:0]
		}
	}
	if err == nil {
		n.checked = b.Len()
	}
	return err
}

func withoutDeferrable(table *codec.Table) *codec.Table {
	immediate := *table
	immediate.Secondary = slices.DeleteFunc(slices.Clone(table.Secondary), func(index *codec.Index) bool { return index.Deferrable })
	return &immediate
}

// truncate forgets the writes from a position on.
func (n *nesting) truncate(position int) {
	for len(n.spans) > 0 && n.spans[len(n.spans)-1].from >= position {
		n.spans = n.spans[:len(n.spans)-1]
	}
}

// made reports whether a write that came after the start of the running statement is of one that has interrupted it.
func (n *nesting) made(position int) bool {
	at, _ := slices.BinarySearchFunc(n.spans, position, func(span positions, position int) int { return cmp.Compare(span.to-1, position) })
	return at < len(n.spans) && n.spans[at].from <= position
}

// checkNested refuses a read that could miss rows because of another statement.
func (s *Statement) checkNested(table *catalog.Table) error {
	n := &s.txn.nesting
	if s.seesAs != nil && s.seesAs.schema != s.schema {
		if known := s.seesAs.schema.TableByID(table.ID); known == nil || known.Primary().ID != table.Primary().ID {
			return catalog.ErrConflict(table.Name)
		}
	}
	for _, outer := range n.interrupted {
		if slices.ContainsFunc(outer.moved, func(m movedRow) bool { return m.table.ID == table.ID }) {
			return pgerr.Unsupported("reading %q in a function, while its caller changes the primary keys of several rows,", table.Name).
				WithHint("Use an AFTER trigger, or update one row at a time.")
		}
	}
	return nil
}

// checkResumed fails a write if a statement that interrupted it has taken the transaction's rows to a rewritten table,
// or if its values may be from the other side of a conversion.
func (s *Statement) checkResumed() error {
	if s.interrupted && s.followed != len(s.txn.used.followed) {
		return errConcurrentUpdate
	}
	return cmp.Or(s.checkNotConverted(), s.checkReadMeanings())
}

// HasWritten reports whether the statement has replaced a row already, so that Update or Delete would leave it alone.
func (s *Statement) HasWritten(table *catalog.Table, row Ref) (bool, error) {
	b := &s.txn.buffer
	return s.wrote(b.Last(b.Find(s.txn.db.compile(table)), row.entry.Key))
}

// IsRewritten reports whether the transaction has replaced a row since s began: in s, in a routine, or in a later statement.
// FOR UPDATE asks as it passes a row on, and so skips the same rows however far ahead it has locked.
func (s *Statement) IsRewritten(table *catalog.Table, row Ref) bool {
	b := &s.txn.buffer
	return b.Len() > s.start && b.Last(b.Find(s.txn.db.compile(table)), row.entry.Key) >= s.start
}

// wrote is given the position of the last write to a row that the statement wants to write. If a routine
// has made that meanwhile, neither version may be dropped in silence.
func (s *Statement) wrote(position int) (bool, error) {
	if position >= s.start && s.txn.nesting.made(position) {
		return true, errTriggered
	}
	return position >= s.start, nil
}

func (fk *foreignKey) changeFor(r *removal) Change {
	change := Change{Table: fk.child.Table, IsAction: true, ActionStart: r.actedAt, Event: catalog.OnUpdate, Assigned: fk.Columns}
	switch {
	case r.next == nil && fk.actionFor(*r) == catalog.Cascade:
		change.Event, change.Assigned = catalog.OnDelete, nil
	case r.next == nil && len(fk.Cleared) > 0:
		change.Assigned = fk.Cleared
	}
	if change.Event == catalog.OnUpdate {
		change.Assigned = change.Table.WithGenerated(change.Assigned)
	}
	return change
}

func (c *Change) firesTriggers() bool {
	return slices.ContainsFunc(c.Table.Triggers, func(t catalog.Trigger) bool { return t.FiresOn(c.Event, c.Assigned) })
}

// Replace updates a locked row or, without New, deletes it. It checks the new row, and fires the table's triggers.
// It reports false if it has left the row alone. No column after the first n has been assigned.
func (s *Statement) Replace(c Change, row Ref, n int) (done bool, err error) {
	fires := s.Fires(c.Table)
	if len(c.Assigned) > 0 {
		c.Assigned = c.Table.WithGenerated(c.Assigned)
	}
	if fires {
		if written, err := s.HasWritten(c.Table, row); written {
			return false, err
		}
		c.IsPartial = s.IsPartial(c.Table, row)
		if proceed, err := s.Triggers().BeforeRow(c); !proceed || err != nil {
			return false, err
		}
		n = len(c.New)
	} else if c.firesTriggers() {
		return false, errMissedTrigger // the action runs in the commit, or under a later schema than its statement
	}
	if c.New == nil {
		done, err = s.Delete(c.Table, row)
	} else if err = s.completeReplacement(c, row); err == nil {
		done, err = s.Update(c.Table, row, c.New, n)
	}
	c.Position = s.txn.buffer.Len() - 1
	if c.movesAtOnce && err == nil {
		err = s.placeMovedRows()
	}
	if done && err == nil && fires {
		err = s.Triggers().AfterRow(c)
	}
	return done, err
}

// completeReplacement computes the new row's generated columns, and checks it.
func (s *Statement) completeReplacement(c Change, row Ref) error {
	if err := c.Table.Generate(s.env(), c.New, c.Old); err != nil {
		return err
	}
	if row.entry.Time == writeset.Uncommitted { // it may be older than a check
		return c.Table.CheckRow(s.env(), s.schema.Revision(), c.New, c.Old)
	}
	return c.Table.CheckUpdate(s.env(), s.schema.Revision(), c.New, c.Old)
}

// Propose comes before Insert or Conflict. It has the table's triggers change a row, and checks it. It reports false if the row is to be left out.
func (s *Statement) Propose(env *expr.Env, table *catalog.Table, row []datum.Datum) (bool, error) {
	if s.Fires(table) {
		if proceed, err := s.Triggers().BeforeRow(Change{Table: table, Event: catalog.OnInsert, New: row}); !proceed || err != nil {
			return false, err
		}
	}
	if err := table.Generate(env, row, nil); err != nil {
		return false, err
	}
	return true, table.CheckRow(env, s.schema.Revision(), row, nil)
}

// IsInterrupted reports whether s has yet to be resumed.
func (s *Statement) IsInterrupted() bool { return slices.Contains(s.txn.nesting.interrupted, s) }
