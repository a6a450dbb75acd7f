package catalog

import (
	"cmp"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
	"ledgerline/internal/value/expr"
)

// An Alteration is an ALTER TABLE that has to visit every row before it can take effect.
//
// Apart from giving rows their volatile defaults, all its work is done by building hidden indexes on
// the table as it is, so it needs no states of its own:
//
//   - A new UNIQUE constraint is an index.
//   - A new CHECK or NOT NULL is an index that has no entries, and that cannot be built
//     if a row violates it (Index.Asserts).
//   - A rewritten table is an index whose entries are the new rows, and one for each
//     secondary index that changes with them.
//
// When all are built, Target is installed like any other Change.
type Alteration struct {
	Target      *Table
	Conversions []Conversion   `json:",omitempty"`
	Defaults    []Conversion   `json:",omitempty"` // the volatile defaults of Target's new columns, with the statement's time and time zone
	Asserts     []Check        `json:",omitempty"` // what Target requires of its rows, and is not known to hold
	References  []base.IndexID `json:",omitempty"` // the foreign keys of Target that are not known to hold
	// Gate is set once writes are to take notice of the foreign keys that Target adds. See Reference.
	Gate base.IndexID `json:",omitzero"`
	// FillGate is where a write objects if it cannot compute one of the volatile defaults. It is set only since wire.V6.
	FillGate base.IndexID `json:",omitzero"`

	// These are set, since wire.V6, if it is a block's: see staging.go.
	Holder    uint64         `json:",omitzero"`  // a random number, which the block knows
	Built     []base.IndexID `json:",omitempty"` // the hidden indexes of the block's earlier statements
	Abandoned bool           `json:",omitzero"`  // they are being retired
}

// Rewrites reports whether the rows of t move to a new primary index.
func (a *Alteration) Rewrites(t *Table) bool { return a.Target.Primary().ID != t.Primary().ID }

// OnlyRekeys reports whether the rows of t get new primary keys, but no new values and no foreign key.
func (a *Alteration) OnlyRekeys(t *Table) bool {
	return a.Rewrites(t) && a.Rekeys(t) && !a.Fills(t) && len(a.Conversions) == 0 && len(a.References) == 0
}

// Rekeys reports whether the rows of t get new primary keys, or move to other shards. Either changes the entries of every index.
func (a *Alteration) Rekeys(t *Table) bool {
	from, to := t.Primary(), a.Target.Primary()
	return !slices.Equal(from.Routing, to.Routing) || from.BucketWidth != to.BucketWidth || !slices.EqualFunc(from.Keys, to.Keys, func(old, key Key) bool {
		return old.Expr.Index == key.Expr.Index && !a.Converts(key.Expr.Index)
	})
}

// Converts reports whether a column gets new values.
func (a *Alteration) Converts(slot int) bool {
	return slices.ContainsFunc(a.Conversions, func(c Conversion) bool { return c.Slot == slot })
}

// Fills reports whether each row of t must be given a volatile default.
func (a *Alteration) Fills(t *Table) bool {
	return slices.ContainsFunc(a.Target.Columns[len(t.Columns):], func(c Column) bool { return c.Filled })
}

// Scans reports whether there is anything to do to the rows of t.
func (a *Alteration) Scans(t *Table) bool {
	return a.Fills(t) || len(a.Builds(t, 0)) > 0 || len(a.References) > 0
}

// Fold fixes the statement's time and time zone in the expressions, so that any node can evaluate them.
// t is the table as it was.
func (a *Alteration) Fold(env *expr.Env, t *Table) (err error) {
	for slot := len(t.Columns); slot < len(a.Target.Columns) && err == nil; slot++ {
		if column := &a.Target.Columns[slot]; column.Filled && column.Default != nil {
			a.Defaults = append(a.Defaults, Conversion{Slot: slot})
			a.Defaults[len(a.Defaults)-1].Value, err = column.Default.Fold(env)
		}
	}
	for i := 0; i < len(a.Conversions) && err == nil; i++ {
		a.Conversions[i].Value, err = a.Conversions[i].Value.Fold(env)
		a.Conversions[i].Now = env.TransactionTime.UnixMicro()
	}
	for i := 0; i < len(a.Asserts) && err == nil; i++ {
		a.Asserts[i].Expr, err = foldAssert(env, a.Asserts[i].Expr)
	}
	if err == nil && datetime.IsDayFirst(env.Zone) && a.parsesTime() { // the stored expressions keep only the zone's rules
		return pgerr.Unsupported("casting a table's texts to dates in ALTER TABLE under the DateStyle DMY").
			WithHint("Use to_date(value, 'DD/MM/YYYY') or to_timestamp, or SET DateStyle = MDY if the texts begin with the year.")
	}
	return err
}

func (a *Alteration) parsesTime() bool {
	return slices.ContainsFunc(slices.Concat(a.Defaults, a.Conversions), func(c Conversion) bool { return c.Value.ParsesTime() }) ||
		slices.ContainsFunc(a.Asserts, func(c Check) bool { return c.Expr.ParsesTime() })
}

// foldAssert lets a row meet a check on now() at the statement's time, or else at the time of whoever judges it.
// The job does not keep writers out, so a row may be younger than the statement.
func foldAssert(env *expr.Env, check *expr.Expr) (*expr.Expr, error) {
	then, err := check.Fold(env)
	if err != nil || !check.Contains((*expr.Expr).IsNow) {
		return then, err
	}
	later, err := check.FoldButNow(env)
	return expr.NewOr(then, later), err
}

// MakeOnline readies the alteration of t for a job, or returns why none can carry it out.
func (a *Alteration) MakeOnline(t *Table) error {
	if a.Rewrites(t) && len(a.References) > 0 {
		return pgerr.Unsupported("validating a foreign key in a statement that rewrites a table with rows").WithHint("Use two statements.")
	}
	// A write finds a row's new entries by converting it again, so that must always give the same values.
	// A volatile one is therefore first stored in the row, as the default of a column that nobody sees.
	for i, c := range a.Conversions {
		if c.Value.Volatility() != expr.Volatile {
			if !slices.ContainsFunc(a.Target.Indexes, func(ix *Index) bool { return slices.Contains(ix.Columns(), c.Slot) }) {
				continue
			}
			if err := a.Conversions[i].makeRepeatable(); err != nil {
				return err
			}
			continue
		}
		if len(c.Value.Columns()) > 0 {
			return pgerr.Unsupported("a USING expression that is volatile and reads a column, on a table that has rows,")
		}
		slot := len(a.Target.Columns)
		a.Target.Columns = append(a.Target.Columns, Column{Type: c.Value.Type, Missing: expr.NewConst(datum.Null, c.Value.Type)})
		a.Target.DropColumn(slot)
		a.Target.Columns[slot].Default, a.Target.Columns[slot].Filled = c.Value, true
		a.Conversions[i].Value = expr.NewColumn(slot, c.Value.Type)
	}
	return a.Target.CheckColumns()
}

// Begin returns t as it is while a job carries the alteration out.
func (a *Alteration) Begin(t *Table) *Table {
	t = t.Clone()
	t.Alteration = a
	return t
}

// withGate returns t with another Gate in its Alteration.
func (t *Table) withGate(gate base.IndexID) *Table {
	a := *t.Alteration
	a.Gate = gate
	return a.Begin(t)
}

// BeginValidation has writes take notice of the foreign keys that a table's Alteration adds. A key that
// the table has already, as NOT VALID, needs no gate: it refuses writes.
func (e *Edit) BeginValidation(id TableID) {
	t, gate := e.next.tables[id], base.IndexID(0)
	for _, key := range t.Alteration.References {
		if t.ForeignKey(key) == nil {
			gate = key
		}
	}
	e.Put(t.withGate(cmp.Or(t.Alteration.Gate, gate)))
}

// Builds returns the hidden indexes to build on t, in order, including those that it has already. spare is an id for one that Target will not keep.
func (a *Alteration) Builds(t *Table, spare base.IndexID) (builds []*Index) {
	add := func(ix Index) {
		ix.Hidden, ix.ForTarget, ix.State, ix.Published, ix.ReadableAt, ix.Round = true, true, Absent, false, 0, 0
		builds = append(builds, &ix)
	}
	if primary := a.Target.Primary(); a.Rekeys(t) && primary.Constraint && !slices.Contains(a.Built, primary.ID) {
		// Two rows with one new key would be one entry in the new primary index, so that cannot
		// find them. An ordinary unique index must do so first.
		add(Index{ID: spare, Name: primary.Name, Keys: primary.Keys, Routing: primary.Routing, Unique: true})
	}
	for _, ix := range a.Target.Indexes {
		if built := t.Index(ix.ID); built == nil || built.ForTarget && !slices.Contains(a.Built, ix.ID) {
			add(*ix)
			builds[len(builds)-1].Unique = ix.Unique && !ix.Primary
		}
	}
	if len(a.Asserts) == 0 {
		return builds
	}
	if len(builds) == 0 {
		add(*EmptyIndex(spare))
	}
	builds[0].Asserts = a.Asserts
	return builds
}

// RetireBuilds is Retire for an Alteration that is to start again, and so stays. It reports whether there was anything left to retire.
func (e *Edit) RetireBuilds(id TableID, garbage *Garbage) bool {
	old := e.next.tables[id]
	if old.Alteration.Gate == 0 && !slices.ContainsFunc(old.Indexes, func(ix *Index) bool { return ix.Hidden }) {
		return false
	}
	t := old.withHiddenDown()
	garbage.AddLost(old, t)
	e.Put(t)
	return true
}

// RenumberBuilds follows RetireBuilds, and returns the new Target. It gives new ids to the indexes and foreign
// keys that the Alteration adds, because the old ones' entries and gates are garbage.
func (e *Edit) RenumberBuilds(id TableID) *Table {
	t := e.next.tables[id]
	a := *t.Alteration
	a.Target, a.References = a.Target.Clone(), slices.Clone(a.References)
	for _, ix := range t.Alteration.Target.Indexes {
		if t.Index(ix.ID) == nil {
			a.Target.ChangeIndex(ix.ID, func(ix *Index) { ix.ID = base.IndexID(e.NewID()) })
		}
	}
	for i, fk := range a.Target.ForeignKeys {
		if at := slices.Index(a.References, fk.ID); at >= 0 && t.ForeignKey(fk.ID) == nil {
			a.References[at] = base.IndexID(e.NewID())
			a.Target.ForeignKeys[i].ID = a.References[at]
		}
	}
	e.Put(a.Begin(t))
	return a.Target
}

// EmptyIndex returns an index that no row is in.
func EmptyIndex(id base.IndexID) *Index {
	never := expr.NewConst(datum.NewBool(false), datum.Bool.Type())
	return &Index{ID: id, Keys: []Key{{Expr: never}}, Routing: []int{0}, Predicate: never}
}

// A Rewrite is what an open transaction needs to convert the rows that it wrote before an Alteration.
type Rewrite struct {
	From        base.IndexID   // the old primary index; 0 if the rows have new keys, or volatile values
	Snapshot    base.Timestamp // at which they were copied
	Conversions []Conversion   `json:",omitempty"`
	Missing     []*expr.Expr   `json:",omitempty"` // for each conversion, its column's before
}

// Result returns the definition that takes the place of t, once a job has done all the alteration's work.
// snapshot is that of the new primary index's backfill, if there is one.
func (a *Alteration) Result(t *Table, snapshot base.Timestamp) *Table {
	result := a.Target.Clone()
	if !a.Rewrites(t) {
		return result
	}
	result.Rewritten = new(Rewrite)
	followable := !a.Rekeys(t)
	for slot, column := range result.Columns {
		if column.Dropped && column.Filled { // see MakeOnline
			result.DropColumn(slot)
			followable = false
		}
	}
	if followable {
		result.Rewritten = &Rewrite{From: t.Primary().ID, Snapshot: snapshot, Conversions: a.Conversions}
		for _, c := range a.Conversions {
			was := a.Target // which alone has a new generated column
			if c.Slot < len(t.Columns) {
				was = t
			}
			result.Rewritten.Missing = append(result.Rewritten.Missing, was.Columns[c.Slot].Missing)
		}
	}
	return result
}

// BeforeRewrite returns a definition by which to decode the rows that t had before it was Rewritten.
func (t *Table) BeforeRewrite() *Table {
	old := t.Clone()
	old.Alteration, old.Indexes = nil, old.Indexes[:1]
	for i, c := range t.Rewritten.Conversions {
		old.Columns[c.Slot].Missing = t.Rewritten.Missing[i]
	}
	return old
}

// LacksDefaults reports whether a row with that many columns lacks one with a volatile default.
func (t *Table) LacksDefaults(stored int) bool {
	return slices.ContainsFunc(t.Columns[min(stored, len(t.Columns)):], func(c Column) bool { return c.Filled })
}

// CannotFill reports whether a row with that many columns lacks a volatile default that has since been dropped or replaced.
func (t *Table) CannotFill(stored int) bool {
	return slices.ContainsFunc(t.Columns[min(stored, len(t.Columns)):], func(c Column) bool {
		return c.Filled && (c.LaterDefault || c.Default == nil && c.Sequence == nil)
	})
}

// MayHaveLostDefault reports whether a row with that many columns, from before t was Rewritten, may lack a volatile
// default that has since been converted, or read by a conversion and dropped.
// The catalog no longer has the default that the conversion expects.
func (t *Table) MayHaveLostDefault(stored int) bool {
	mayHaveBeenFilled := func(slot int) bool { // a dropped column no longer says
		c := &t.Columns[slot]
		return slot >= stored && c.Dropped && (c.Missing == nil || c.Missing.Value.IsNull())
	}
	for i, c := range t.Rewritten.Conversions {
		column, missing := &t.Columns[c.Slot], t.Rewritten.Missing[i]
		if c.Slot >= stored && missing != nil && missing.Value.IsNull() && (column.Default != nil || column.Sequence != nil || column.LaterDefault) {
			return true
		}
		if slices.ContainsFunc(c.Value.Columns(), mayHaveBeenFilled) {
			return true
		}
	}
	return t.CannotFill(stored)
}

// abandonAlteration ends a failed Alteration. If rows may have been given values for its new columns,
// those stay as dropped columns, so that a column which is added later does not inherit the values.
func (t *Table) abandonAlteration(garbage *Garbage) {
	a := t.Alteration
	t.Alteration = nil
	garbage.AddLost(&Table{Columns: a.Target.Columns}, t)
	if !a.Fills(t) {
		return
	}
	for _, column := range a.Target.Columns[len(t.Columns):] {
		t.Columns = append(t.Columns, column)
		t.DropColumn(len(t.Columns) - 1)
	}
}
