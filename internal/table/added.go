package table

import (
	"bytes"
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// Once a job has committed a block's ADD COLUMN or CREATE TABLE, others can write the new columns. In PostgreSQL that write would come
// after the block. So the block cannot replace or delete a value that another has given to such a column, whatever it has read.
//
//   - A row that lacks the column has no such value.
//   - A row that is new since the block last stored rows must have a value that the column gets when nobody names it.
//   - An older row must have had the same value then. If that time is later than the column, nobody else must have written the table in between.
//
// To discard all the values of such a column, the block counts as having read the table when the column appeared (copied.go).

// Added has the columns that a block has added and committed so far. It holds garbage collection back until Release.
type Added struct {
	groups []addedColumns
	keeper *txn.Txn
	kept   base.Timestamp // the last result of Keep, which is from before the block's last DDL took effect
}

// addedColumns are those that one commit or job has added to a table.
type addedColumns struct {
	firstRead   // as if the block had read the table when they appeared
	first, end  int
	definitions []definition // that others may have seen
	pending     bool         // their commit is still to come
	awaited     bool         // a detached job is still to add them
	replaced    bool         // the commit that is to come moves the table to another primary index
}

// A definition is one that no row from before a time can have been written under.
type definition struct {
	table *catalog.Table
	from  base.Timestamp
}

// An unnamedValue is a constant that a row may have though nobody has named the column, if it was inserted after a time.
type unnamedValue struct {
	value datum.Datum
	from  base.Timestamp
}

// Release comes at the end of the block.
func (a *Added) Release() {
	if a.keeper != nil {
		a.keeper.Rollback()
	}
	*a = Added{}
}

// IsEmpty reports whether there are none, so that a commit need not pass Check or be noted.
func (a *Added) IsEmpty() bool { return len(a.groups) == 0 }

// Keep returns a time that has passed, at which tables can be read until Release.
func (a *Added) Keep(db *DB) (base.Timestamp, error) {
	now, err := db.clock.Now()
	if err == nil && a.keeper == nil {
		a.keeper = db.txns.Begin(txn.ReadCommitted)
		a.keeper.SetSnapshot(now.Earliest)
	}
	a.kept = now.Earliest
	return now.Earliest, err
}

// BeforeCommit is given a transaction after which the block goes on. Checkpoint must follow its commit.
func (a *Added) BeforeCommit(t *Txn) error {
	t.added = a
	if t.ddl == nil {
		return nil
	}
	if !a.IsEmpty() { // it may set a default
		if _, err := a.Keep(t.db); err != nil {
			return err
		}
	}
	for _, id := range t.ddl.schema.Altered() {
		table, was, first := t.ddl.schema.TableByID(id), t.ddl.schema.Published().TableByID(id), 0
		if table == nil || !table.IsTable() {
			continue
		}
		if was != nil {
			first = len(was.Columns)
		}
		if was != nil && was.Primary().ID != table.Primary().ID { // all its rows are now the block's
			for i := range a.groups {
				if g := &a.groups[i]; g.table.ID == id {
					first, g.replaced = min(first, g.first), true
				}
			}
		}
		if first < len(table.Columns) {
			at, err := a.Keep(t.db)
			if err != nil {
				return err
			}
			g := a.add(table, first, at)
			g.pending, g.copies = true, slices.Clone(t.targets[id].assigned)
		}
	}
	return nil
}

func (a *Added) add(table *catalog.Table, first int, at base.Timestamp) *addedColumns {
	read := firstRead{table: table, name: table.Name, at: at}
	a.groups = append(a.groups, addedColumns{firstRead: read, first: first, end: len(table.Columns), definitions: []definition{{table: table}}})
	return &a.groups[len(a.groups)-1]
}

func (a *Added) noteOwnWrites(writes []txn.Write, at base.Timestamp) {
	for i := range a.groups {
		if g := &a.groups[i]; g.pending {
			g.at = max(g.at, at)
		} else {
			g.noteOwnWrites(writes, at)
		}
	}
}

// Checkpoint follows a commit or a job of the block. alteration is the job's, if it has one.
func (a *Added) Checkpoint(ctx context.Context, db *DB, alteration *catalog.Alteration) {
	a.groups = slices.DeleteFunc(a.groups, func(g addedColumns) bool { return g.replaced })
	if a.IsEmpty() {
		return
	}
	hold, err := db.leases.Hold(ctx)
	if err == nil {
		hold.Release()
	}
	for i := range a.groups {
		g := &a.groups[i]
		g.pending = false
		if err != nil {
			g.changed = true // for all that we can tell
			continue
		}
		g.inUse = true // which keeps its intervals apart
		g.advance(hold.Schema.TableByID(g.table.ID), alteration, hold.Now)
		if g.definitions[len(g.definitions)-1].table != g.table {
			g.definitions = append(g.definitions, definition{g.table, a.kept})
		}
		if alteration != nil && alteration.Target.ID == g.table.ID && alteration.Copies() {
			for _, c := range alteration.Conversions {
				g.copies = append(g.copies, c.Slot)
			}
		}
	}
}

// AfterJob follows a job that has altered a table. began is a result of Keep from before the job.
func (a *Added) AfterJob(ctx context.Context, db *DB, before *catalog.Schema, alteration *catalog.Alteration, began base.Timestamp) error {
	hold, err := db.leases.Hold(ctx)
	if err != nil {
		return err
	}
	hold.Release()
	old, table := before.TableByID(alteration.Target.ID), hold.Schema.TableByID(alteration.Target.ID)
	if old != nil && table != nil && len(alteration.Target.Columns) > len(old.Columns) {
		// Nobody could name the columns before the end of a fill or a rewrite.
		a.add(table, len(old.Columns), max(began, min(table.Primary().ReadableAt, hold.Now))).end = len(alteration.Target.Columns)
	}
	return nil
}

// AfterDetach is AfterJob for a job that may still be running.
func (a *Added) AfterDetach(before *catalog.Schema, alteration *catalog.Alteration, began base.Timestamp) {
	target := alteration.Target
	if old := before.TableByID(target.ID); old != nil && len(target.Columns) > len(old.Columns) {
		g := a.add(old, len(old.Columns), began)
		g.end, g.awaited = len(target.Columns), true
	}
}

// NoteDetached looks in a published schema for the columns of detached jobs.
func (a *Added) NoteDetached(published *catalog.Schema) {
	for i := range a.groups {
		g := &a.groups[i]
		table := published.TableByID(g.table.ID)
		if !g.awaited || table == nil || len(table.Columns) < g.end {
			continue
		}
		if at := table.Primary().ReadableAt; at > g.since() || table.Primary().ID != g.primary() { // the end of a fill or a rewrite
			g.firstRead = firstRead{name: table.Name, at: max(at, g.since())}
		}
		g.table, g.definitions, g.awaited = table, []definition{{table: table}}, false
	}
}

// Check comes before the commit of a block's transaction, after CheckCopies.
func (a *Added) Check(ctx context.Context, t *Txn) error {
	if slices.ContainsFunc(a.groups, func(g addedColumns) bool { return g.awaited }) {
		hold, err := t.db.leases.Hold(ctx)
		if err != nil {
			return err
		}
		hold.Release()
		a.NoteDetached(hold.Schema)
	}
	for i := range a.groups {
		if g := &a.groups[i]; !g.pending && !g.awaited {
			if err := g.check(ctx, t); err != nil {
				return err
			}
			// Only now: the values that this transaction replaces are not those that it assigns.
			g.copies = addSlots(g.copies, t.wrote(&g.firstRead).assigned)
		}
	}
	// Last, since the reads that this gives the transaction are only for the validation of what it discards.
	for i := range a.groups {
		if g := &a.groups[i]; !g.pending && !g.awaited && g.isDiscardedBy(t) && g.countAsRead(t, t.ddl.schema.Published()) {
			if err := t.db.checkPast(ctx, &g.firstRead); err != nil {
				return err
			}
		}
	}
	return nil
}

// BeforeDiscard comes before a job that discards the values of some columns of a table.
// If the block has added one of them it returns true, and the table counts as read from when that appears.
func (a *Added) BeforeDiscard(t *Txn, schema *catalog.Schema, id catalog.TableID, slots []int) bool {
	a.NoteDetached(schema.Published())
	for i := range a.groups {
		if g := &a.groups[i]; g.table.ID == id && !g.awaited && slices.ContainsFunc(slots, g.has) {
			g.countAsRead(t, schema.Published())
			return true
		}
	}
	if slices.Max(slots) < len(schema.Published().TableByID(id).Columns) {
		return false
	}
	t.ReadAtCommit(schema, id)
	return true
}

func (g *addedColumns) has(slot int) bool { return g.first <= slot && slot < g.end }

// isDiscardedBy reports whether a transaction drops or truncates the table, or drops one of the columns.
func (g *addedColumns) isDiscardedBy(t *Txn) bool {
	if !t.discards(&g.firstRead) {
		return false
	}
	was, table := t.ddl.schema.Published().TableByID(g.table.ID), t.ddl.schema.TableByID(g.table.ID)
	if table == nil || table.Primary().ID != was.Primary().ID {
		return true
	}
	for slot := g.first; slot < min(g.end, len(was.Columns)); slot++ {
		if table.Columns[slot].Dropped && !was.Columns[slot].Dropped {
			return true
		}
	}
	return false
}

// countAsRead has a transaction's first read of the table date from when the columns appeared. It returns false if that read is older.
func (g *addedColumns) countAsRead(t *Txn, published *catalog.Schema) bool {
	r := t.readOf(g.table.ID)
	if r == nil {
		t.firstReads = append(t.firstReads, firstRead{name: published.TableByID(g.table.ID).Name})
		r = &t.firstReads[len(t.firstReads)-1]
	} else if r.since() <= g.since() {
		return false
	}
	r.table, r.at, r.past, r.changed, r.inUse = g.table, g.at, slices.Clone(g.past), r.changed || g.changed, true
	if t.kv == nil {
		t.open()
	}
	return true
}

func (g *addedColumns) check(ctx context.Context, t *Txn) error {
	since, unnamed := g.unwrittenSince(), g.unnamedValues()
	var updated []*write
	var keys []txn.Key
	isOlder := false // a replaced value is from before since, and somebody has assigned it
	for i := range t.buffer.writes.len {
		w := t.buffer.writes.at(i)
		if w.table.ID != g.table.ID || w.superseded || w.base == nil {
			continue
		}
		replaced, err := g.replacedValues(w)
		if err != nil {
			return err
		}
		inserted := codec.RemainderOf(w.base, 0, w.baseTime).Inserted
		isNew := w.table.Primary.ID != g.primary() || isNewer(inserted, since)
		for slot, value := range replaced {
			named := !slices.ContainsFunc(unnamed[slot], func(u unnamedValue) bool {
				// A rewrite hides when a row was inserted.
				return sameValue(u.value, value) && (u.from == 0 || isNewer(inserted, max(u.from, g.table.Primary().ReadableAt)))
			})
			if named && isNew {
				return g.errOverwrites()
			}
			isOlder = isOlder || !isNew && (named || slices.Contains(g.copies, slot))
		}
		if len(replaced) > 0 && !isNew && isNewer(w.baseTime, since) {
			key, err := t.db.locate(w.table.Primary, w.key)
			if err != nil {
				return err
			}
			updated, keys = append(updated, w), append(keys, key)
		}
	}
	if differs, err := t.db.anyRowAt(ctx, since, keys, func(i int, then txn.Entry) bool { return g.differs(updated[i], then) }); err != nil {
		return err
	} else if differs {
		return g.errOverwrites()
	}
	if !isOlder {
		return nil
	}
	earlier := g.firstRead
	earlier.past = slices.DeleteFunc(slices.Clone(g.past), func(in interval) bool { return in.from >= since })
	return t.db.checkPast(ctx, &earlier)
}

func (g *addedColumns) errOverwrites() error {
	return pgerr.New(pgerr.SerializationFailure, "could not serialize access: another transaction may have written a column that this one has added to relation %q", g.name).
		WithHint("Its value was kept. Fill the column in a new transaction, and spare such values.")
}

// unwrittenSince returns the earliest time, from the first read on, after which neither the block nor its jobs have stored a row of the table.
func (r *firstRead) unwrittenSince() base.Timestamp {
	since := r.at
	for _, in := range slices.Backward(r.past) {
		if in.filled || in.table.Primary().ID != r.primary() {
			break
		}
		if in.own.at != 0 {
			return in.own.at
		}
		since = in.from
	}
	return since
}

// unnamedValues returns, by slot, the constants that a row may have if nobody has named the column.
func (g *addedColumns) unnamedValues() map[int][]unnamedValue {
	values := map[int][]unnamedValue{}
	for slot := g.first; slot < g.end; slot++ {
		var last unnamedValue // the default so far
		var lastType datum.Type
		for _, d := range g.definitions {
			if slot >= len(d.table.Columns) {
				continue
			}
			column := &d.table.Columns[slot]
			if column.Missing != nil && !column.Filled {
				values[slot] = append(values[slot], unnamedValue{value: column.Missing.Value})
			}
			if value, ok := constantDefault(column); ok {
				if column.Type == lastType && !sameValue(value, last.value) { // with a new type, the older rows are converted too
					last.from = d.from
				}
				last.value = value
				values[slot] = append(values[slot], last)
			}
			lastType = column.Type
		}
	}
	return values
}

func constantDefault(column *catalog.Column) (datum.Datum, bool) {
	if column.Default == nil {
		return datum.Null, column.Sequence == nil
	}
	folded, err := column.Default.Fold(nil)
	if err != nil || folded.Op != expr.Const {
		return datum.Null, false
	}
	return folded.Value, true
}

// replacedValues returns, by slot, the stored values of the columns that an update changes or a deletion removes.
func (g *addedColumns) replacedValues(w *write) (map[int]datum.Datum, error) {
	end := min(g.end, len(w.table.Columns), codec.RemainderOf(w.base, 0, 0).Columns)
	if end <= g.first {
		return nil, nil
	}
	before, after := make([]datum.Datum, len(w.table.Columns)), make([]datum.Datum, len(w.table.Columns))
	err := w.table.Decode(w.base, before)
	if err == nil && w.row != nil {
		err = w.table.Decode(w.row, after)
	}
	values := map[int]datum.Datum{}
	for slot := g.first; slot < end; slot++ {
		if !w.table.Columns[slot].Dropped && (w.row == nil || !sameValue(before[slot], after[slot])) {
			values[slot] = before[slot]
		}
	}
	return values, err
}

// differs reports whether an earlier version of a row did not store one of a write's replacedValues.
func (g *addedColumns) differs(w *write, then txn.Entry) bool {
	earlier := make([]datum.Datum, len(w.table.Columns))
	replaced, err := g.replacedValues(w)
	if err != nil || absent(then) || w.table.Decode(then.Value, earlier) != nil {
		return true
	}
	for slot, value := range replaced {
		if slot >= codec.RemainderOf(then.Value, 0, 0).Columns || !sameValue(value, earlier[slot]) {
			return true
		}
	}
	return false
}

func sameValue(a, b datum.Datum) bool {
	return bytes.Equal(datum.AppendValues(nil, []datum.Datum{a}), datum.AppendValues(nil, []datum.Datum{b}))
}
