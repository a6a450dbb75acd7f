package catalog

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A statement of a block that must visit the rows of a shared table stages it: a job gives the published
// table an Alteration, builds its hidden indexes, and then waits with their gates open. The block's private schema
// has them as finished, and its commit installs that. A table has one such Alteration for all the block's statements.
//
// It is computed from the private schema alone, so if a failure or ROLLBACK TO has ended the job, another can do its work again.

// A Staging is what a block's statements so far require of a table's stored rows. It is immutable.
type Staging struct {
	Holder  uint64       // see Alteration.Holder; 0 if there is no job
	Step    int          // tells the job's state after one statement from that after another
	Primary base.IndexID // of the private definition; if that has another, the stored rows no longer matter
	// Direct says that the block has visited the rows itself, under a lock. No job can take up from there.
	Direct bool

	conversions []Conversion   // from a published row
	asserts     []Check        // of a converted one
	added       []Column       // those that the published table lacks, as they were added
	validated   []base.IndexID // foreign keys
}

// HasFilled reports whether the job gives the rows a volatile default.
func (st *Staging) HasFilled() bool {
	return slices.ContainsFunc(st.added, func(c Column) bool { return c.Filled })
}

// ErrCannotStage says that a job could not do a statement's work, as that involves something which only its block can see.
var ErrCannotStage = errors.New("catalog: the alteration cannot be staged")

// IsStaged reports whether t has the Alteration of a block. t may be nil.
func (t *Table) IsStaged() bool { return t != nil && t.Alteration != nil && t.Alteration.Holder != 0 }

// Staging returns that of a table in a private schema, or nil.
func (s *Schema) Staging(id TableID) *Staging { return s.stagings[id] }

// Staged returns the tables that have a Staging.
func (s *Schema) Staged() []TableID { return slices.Sorted(maps.Keys(s.stagings)) }

// holds reports whether a published definition has the Alteration of this schema's block.
func (s *Schema) holds(t *Table) bool {
	return t.IsStaged() && s.stagings[t.ID] != nil && s.stagings[t.ID].Holder == t.Alteration.Holder
}

// IsIntact reports whether the published table still has all that the block's job has built.
func (s *Schema) IsIntact(id TableID) bool {
	t := s.published.tables[id]
	if !s.holds(t) || t.Alteration.Abandoned {
		return false
	}
	copied := t.Index(s.stagings[id].Primary)
	return copied == nil || !copied.ForTarget || copied.Loaded || !s.Predates(copied)
}

func (s *Schema) withoutStaging(t *Table) *Table {
	if !s.holds(t) {
		return t
	}
	t = t.Clone()
	t.Alteration, t.Indexes = nil, slices.DeleteFunc(t.Indexes, func(ix *Index) bool { return ix.ForTarget })
	return t
}

// StagedGates returns the gates that the commit of a private schema must close.
func (s *Schema) StagedGates() (gates []base.IndexID) {
	for _, id := range s.Staged() {
		t := s.published.tables[id]
		if !s.holds(t) {
			continue
		}
		for _, ix := range t.Indexes {
			if ix.ForTarget && !ix.Loaded {
				gates = append(gates, ix.ID)
			}
		}
		if t.Alteration.Gate != 0 {
			gates = append(gates, t.Alteration.Gate)
		}
		if t.Alteration.FillGate != 0 {
			gates = append(gates, t.Alteration.FillGate)
		}
	}
	return gates
}

// SetStaging gives a table of a private schema a Staging, or none.
func (e *Edit) SetStaging(id TableID, staging *Staging) {
	e.next.stagings = withStaging(e.next.stagings, id, staging)
	e.Touch(id)
}

func withStaging(old map[TableID]*Staging, id TableID, staging *Staging) map[TableID]*Staging {
	stagings := map[TableID]*Staging{}
	maps.Copy(stagings, old)
	stagings[id] = staging
	if staging == nil {
		delete(stagings, id)
	}
	return stagings
}

// Skip takes the place of Stage for a table that has no stored row. It then MustBeEmpty, unless Unskip follows.
func (e *Edit) Skip(old *Table, a *Alteration) {
	staging := &Staging{Primary: old.Primary().ID}
	if e.next.MustBeEmpty(old.ID) {
		*staging = *cmp.Or(e.next.skipped[old.ID], new(Staging))
	}
	isVolatile := func(c Conversion) bool { return c.Value.Volatility() == expr.Volatile }
	if staging.Primary == old.Primary().ID && !slices.ContainsFunc(a.Conversions, isVolatile) && staging.add(e.next.published.tables[old.ID], old, a) {
		staging.Primary = a.Target.Primary().ID
	} else {
		staging = nil
	}
	e.next.skipped = withStaging(e.next.skipped, old.ID, staging)
	e.Require(old.ID, MustBeEmpty)
}

// Skipped returns the tables that MustBeEmpty.
func (s *Schema) Skipped() []TableID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.drafted)), func(id TableID) bool { return !s.MustBeEmpty(id) })
}

// CanUnskip reports whether Unskip can make up for Skip.
func (s *Schema) CanUnskip(id TableID) bool {
	return s.skipped[id] != nil && s.tables[id] != nil && s.tables[id].Primary().ID == s.skipped[id].Primary
}

// ErrNotEmpty returns the error for a table that MustBeEmpty, and is not.
func ErrNotEmpty(name string) *pgerr.Error {
	return pgerr.New(pgerr.SerializationFailure, "could not serialize access: table %q was altered as an empty one, and another transaction has since inserted into it", name)
}

// Unskip returns the work for a table that has got rows since Skip.
func (e *Edit) Unskip(id TableID) (*StagedWork, error) {
	e.SetStaging(id, e.next.skipped[id])
	e.next.skipped = withStaging(e.next.skipped, id, nil)
	e.next.drafted[id] &^= MustBeEmpty
	return e.Restage(id)
}

// A StagedWork is what a job must do for a Staging.
type StagedWork struct {
	Staging
	// Alteration is to replace the job's present one. Unless it keeps something of that, all is built anew.
	Alteration *Alteration
	Fills      bool           // there is a new volatile default
	Loads      []base.IndexID // see Index.Loaded

	target *Table // the private definition
}

// IsEmpty reports whether no row need be visited after all.
func (w *StagedWork) IsEmpty(published *Table) bool {
	return !w.Fills && len(w.Loads) == 0 && len(w.Alteration.References) == 0 && len(w.Alteration.Builds(published, 0)) == 0
}

// Stage returns the work for one more statement, which alters a table that was old. It changes neither a nor the schema.
func (e *Edit) Stage(old *Table, a *Alteration) (*StagedWork, error) {
	online := *a
	online.Target, online.Conversions = a.Target.Clone(), slices.Clone(a.Conversions)
	if online.MakeOnline(old) != nil {
		return nil, ErrCannotStage
	}
	published := e.next.published.tables[old.ID]
	w := &StagedWork{Staging: *cmp.Or(e.next.stagings[old.ID], new(Staging)), Fills: online.Fills(old), target: online.Target}
	if !w.add(published, old, &online) {
		return nil, ErrCannotStage
	}
	if !e.next.holds(published) || online.Rewrites(old) {
		return w, e.startOver(w)
	}
	return w, e.describe(w, published.Alteration, online.Asserts)
}

// Restage returns the work that brings a new job to where a table's Staging says.
func (e *Edit) Restage(id TableID) (*StagedWork, error) {
	w := &StagedWork{Staging: *e.next.stagings[id], target: e.next.tables[id].Clone()}
	w.Fills = w.HasFilled()
	return w, e.startOver(w)
}

// StageLoads returns the work that has a job answer for some indexes of a table, which the block is to fill by itself.
func (e *Edit) StageLoads(id TableID, loads []base.IndexID) *StagedWork {
	published, t := e.next.published.tables[id], e.next.tables[id]
	w := &StagedWork{Staging: *cmp.Or(e.next.stagings[id], new(Staging)), Loads: loads, Alteration: &Alteration{Target: published}}
	w.Primary, w.Direct = t.Primary().ID, true
	if e.next.holds(published) {
		running := published.Alteration
		w.Alteration = &Alteration{Target: running.Target, Conversions: running.Conversions, Gate: running.Gate, FillGate: running.FillGate, Built: hiddenIDs(published)}
	}
	return w
}

func hiddenIDs(t *Table) (ids []base.IndexID) {
	for _, ix := range t.Indexes {
		if ix.ForTarget {
			ids = append(ids, ix.ID)
		}
	}
	return ids
}

// add takes in one statement's alteration of old, and reports whether it could.
func (st *Staging) add(published, old *Table, a *Alteration) bool {
	for _, earlier := range st.conversions { // a KeptKey compares a value with the one that the published row has
		if slices.ContainsFunc(a.Conversions, func(c Conversion) bool { return c.Slot == earlier.Slot && (c.Keeps != nil || earlier.Keeps != nil) }) {
			return false
		}
	}
	st.added = slices.Clone(st.added)
	for slot := len(published.Columns) + len(st.added); slot < len(a.Target.Columns); slot++ {
		column := a.Target.Columns[slot]
		if slot < len(old.Columns) {
			column = old.Columns[slot]
		}
		st.added = append(st.added, column)
	}
	for _, fixed := range a.Defaults {
		st.added[fixed.Slot-len(published.Columns)].Default = fixed.Value
	}
	st.asserts = a.assertsAfter(st.asserts)
	earlier := st.conversions
	st.conversions = slices.DeleteFunc(slices.Clone(earlier), func(c Conversion) bool { return a.Converts(c.Slot) })
	for _, c := range a.Conversions {
		c.Value = c.Value.Rewrite(func(e *expr.Expr) *expr.Expr {
			if at := slices.IndexFunc(earlier, func(c Conversion) bool { return e.Op == expr.Column && c.Slot == e.Index }); at >= 0 {
				return asType(earlier[at].Value, e.Type)
			}
			return nil
		})
		c.Machine = c.Value.NeedsMachine() // a later statement may index the column
		st.conversions = append(st.conversions, c)
	}
	return true
}

// asType returns an expression with another type of the same representation. Between two conversions, a
// statement that changes no stored value may have given their column a time zone, or its enum other labels.
func asType(e *expr.Expr, t datum.Type) *expr.Expr {
	if e.Type == t {
		return e
	}
	return &expr.Expr{Op: expr.Coalesce, Type: t, Args: []*expr.Expr{e}}
}

// assertsAfter returns the alteration's Asserts with those of earlier statements. It asserts again what a column that it converts
// must still meet, so their checks of one go. Such a check may also be all that has proved another of its columns NOT NULL.
func (a *Alteration) assertsAfter(earlier []Check) (asserts []Check) {
	for _, check := range earlier {
		slots := check.Expr.Columns()
		if !slices.ContainsFunc(slots, a.Converts) {
			asserts = append(asserts, check)
			continue
		}
		for _, slot := range slots {
			if a.Target.Columns[slot].NotNull && !a.Converts(slot) {
				asserts = append(asserts, a.Target.NotNullCheck(slot))
			}
		}
	}
	return append(asserts, a.Asserts...)
}

// startOver describes work that keeps nothing of an earlier job or step. What those have built is garbage, so it needs new ids.
func (e *Edit) startOver(w *StagedWork) error {
	published := e.next.withoutStaging(e.next.published.tables[w.target.ID])
	for _, ix := range slices.Clone(w.target.Indexes) {
		if published.Index(ix.ID) == nil {
			w.target.ChangeIndex(ix.ID, func(ix *Index) {
				ix.Origin = e.next.OriginAfter(w.target.ID, ix)
				ix.ID, ix.Losses = base.IndexID(e.NewID()), e.next.losses
			})
		}
	}
	for i, fk := range w.target.ForeignKeys {
		if slices.Contains(w.validated, fk.ID) && published.ForeignKey(fk.ID) == nil {
			w.target.ForeignKeys[i].ID = base.IndexID(e.NewID())
		}
	}
	w.validated = nil
	return cmp.Or(e.describe(w, nil, w.asserts), e.failure)
}

// maxConversionSize bounds the nodes of a conversion that is composed of several.
const maxConversionSize = 1000

// describe sets the Alteration of some work, which goes on from the running one unless that is nil. Its Target
// serves only to derive entries and to check rows, so it leaves out what other nodes could not understand.
func (e *Edit) describe(w *StagedWork, running *Alteration, asserts []Check) error {
	s, t := e.next.published, w.target.Clone()
	published := s.tables[t.ID]
	a := &Alteration{Target: t, Conversions: w.conversions, Asserts: asserts}
	w.Alteration, w.Primary = a, t.Primary().ID
	if e.next.holds(published) { // the rows stay as they were filled, even if all else starts over
		a.FillGate = published.Alteration.FillGate
	}
	if w.Fills && a.FillGate == 0 {
		a.FillGate = base.IndexID(e.NewID())
	}
	if running != nil {
		a.Gate, a.Built = running.Gate, hiddenIDs(published)
		for _, ix := range running.Target.Indexes[1:] { // one that the block has dropped is still maintained
			if t.Index(ix.ID) == nil && slices.Contains(a.Built, ix.ID) {
				t.Indexes = append(t.Indexes, ix)
			}
		}
	}
	for _, key := range t.UnprovenReferences(w.asStored(published)) {
		if fk := t.ForeignKey(key); !slices.Contains(w.validated, key) && !w.holdsForNulls(fk, published) {
			a.References = append(a.References, key)
		}
	}
	w.validated = slices.Concat(w.validated, a.References)
	t.ForeignKeys = slices.DeleteFunc(t.ForeignKeys, func(fk ForeignKey) bool {
		return published.ForeignKey(fk.ID) == nil && !slices.Contains(w.validated, fk.ID)
	})
	for i, was := range w.added {
		column := &t.Columns[len(published.Columns)+i]
		if was.Filled && (was.Sequence != nil && a.Converts(len(published.Columns)+i) || e.next.drawsPrivately(was.Default)) {
			return ErrCannotStage
		}
		column.Missing, column.Filled, column.Default, column.Sequence = was.Missing, was.Filled, was.Default, was.Sequence
		column.LaterDefault = false
	}
	for _, key := range w.validated {
		if fk := t.ForeignKey(key); fk != nil && (a.Rewrites(published) || !sameKey(fk, s, e.next)) {
			return ErrCannotStage
		}
	}
	if slices.ContainsFunc(a.Conversions, func(c Conversion) bool { return c.Value.Size() > maxConversionSize }) {
		return ErrCannotStage
	}
	return nil
}

// asStored returns the published table with the columns that the block has added.
func (st *Staging) asStored(published *Table) *Table {
	t := published.Clone()
	t.Columns = append(t.Columns, st.added...)
	return t
}

// holdsForNulls reports whether a key is on new columns, in which every stored row will have NULL.
func (w *StagedWork) holdsForNulls(fk *ForeignKey, published *Table) bool {
	return !slices.ContainsFunc(fk.Columns, w.Alteration.Converts) && fk.holdsForNulls(w.asStored(published), published)
}

// drawsPrivately reports whether a default, which may be nil, names a sequence that is not the same in the published schema.
func (s *Schema) drawsPrivately(value *expr.Expr) bool {
	return value.Contains(func(e *expr.Expr) bool {
		name, draws := DrawsFrom(e)
		if !draws {
			return false
		}
		own, _ := s.Sequence(name)
		shared, found := s.published.Sequence(name)
		return !found || own.Sequence != shared.Sequence
	})
}

// sameKey reports whether a foreign key looks its values up in the same index under two schemas.
func sameKey(fk *ForeignKey, a, b *Schema) bool {
	keyIn := func(s *Schema) base.IndexID {
		return cmp.Or(cmp.Or(s.tables[fk.Parent], new(Table)).KeyOn(fk.ParentColumns), new(Index)).ID
	}
	return keyIn(a) != 0 && keyIn(a) == keyIn(b)
}

// checkPendingKeys refuses a change to a table that takes its index from a foreign key which a block has staged since the change was drafted.
func (s *Schema) checkPendingKeys(before *Schema, parent TableID) error {
	for _, r := range s.Dependents(parent) {
		if r.Pending && s.tables[r.Child.ID].IsStaged() && !sameKey(r.ForeignKey, before, s) {
			return ErrConflict(before.tables[parent].Name)
		}
	}
	return nil
}

// Adopt follows the job of some work. It gives the private schema, which must be based on the job's last version, what that has built.
// copiedAt and filledAt are when it has copied the rows and given them their defaults, if it has.
func (e *Edit) Adopt(w *StagedWork, copiedAt, filledAt base.Timestamp) {
	published, t := e.next.published.tables[w.target.ID], w.target.Clone()
	for _, built := range published.Indexes {
		if built.ForTarget && t.Index(built.ID) != nil {
			t.ChangeIndex(built.ID, func(ix *Index) {
				ix.Routing, ix.Local, ix.Heavy, ix.BucketWidth, ix.RoutedBy = built.Routing, built.Local, built.Heavy, built.BucketWidth, built.RoutedBy
				ix.ReadableAt = built.ReadableAt
			})
		}
	}
	if len(w.Alteration.Built) == 0 {
		t = (&Alteration{Target: t, Conversions: w.conversions}).Result(w.asStored(published), copiedAt)
		if w.HasFilled() && w.Alteration.Rewrites(published) {
			t.Rewritten = new(Rewrite) // the final definition may not say how to fill a row that is to be converted
		}
	}
	t.ChangeIndex(t.Primary().ID, func(ix *Index) { ix.ReadableAt = max(ix.ReadableAt, filledAt) })
	e.Put(t)
	e.SetStaging(t.ID, &w.Staging)
}

// BeginStep gives a published table a block's next Alteration, and indexes that stand for those which the block loads.
func (e *Edit) BeginStep(a *Alteration, loads []base.IndexID) error {
	t := a.Begin(e.next.tables[a.Target.ID])
	for _, fk := range a.Target.ForeignKeys {
		if !slices.Contains(a.References, fk.ID) {
			continue
		}
		if e.next.Reserved([]TableID{fk.Parent}, nil) {
			return ErrBusy
		}
		if !sameKey(&fk, e.next, e.next) {
			return ErrConflict(t.Name)
		}
	}
	for _, id := range loads {
		ix := EmptyIndex(id)
		ix.Hidden, ix.ForTarget, ix.Loaded = true, true, true
		t.Indexes = append(t.Indexes, ix)
	}
	e.Put(t)
	return nil
}
