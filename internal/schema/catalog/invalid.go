package catalog

import (
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/expr"
)

// A Flaw says why an index is invalid. Writes maintain an invalid index, but statements do not read it.
type Flaw string

// The flaws. All but the first two are mended by the migration: see change.Jobs.Migrate.
const (
	// LostWrites: see loss.go. A unique index refuses new values.
	LostWrites Flaw = "a shard has lost writes"
	// OldDuplicates: see Index.KeepsDuplicates. The index refuses new ones.
	OldDuplicates Flaw = "its rebuild has found duplicates"
	// FormerValues: its entries are not under the values that statements compute. A unique index refuses new values.
	FormerValues Flaw = "it has the former values of a function that has been corrected"
	// OtherMachine: likewise, for a unique index that is MachineDependent.
	OtherMachine Flaw = "it was built with another processor's arithmetic, or other rules for time zones"
	// LaterValues: see Index.SinceRevision. A unique index refuses what would be a duplicate by them.
	LaterValues Flaw = "it has the corrected values of a function, which statements do not call yet"
	// StrayEntries: see doubt.go. A unique index goes on judging.
	StrayEntries Flaw = "an earlier release's ALTER TABLE may have left wrong entries in it"
	// MachineDependent is for good. No release makes such an index: see Index.CheckReproducible.
	MachineDependent Flaw = "its values can depend on the processor, or on the rules for time zones"
)

// MisplacesRows reports whether the flaw may hide a row from one that has the same value.
func (f Flaw) MisplacesRows() bool { return f == FormerValues || f == OtherMachine }

// Err returns the error of a statement that cannot do without an index that has the flaw.
func (f Flaw) Err(ix *Index) error {
	if f == LostWrites {
		return pgerr.New(pgerr.IndexCorrupted, "index %q may not match its table, because %s", ix.Name, f).WithHint("Rebuild it with REINDEX.")
	}
	return pgerr.New(pgerr.NotInPrerequisiteState, "unique index %q cannot judge this row, because %s", ix.Name, f).AsOurLimit().
		WithHint("It is being rebuilt. ledgerline.jobs shows how far that has come, or why it fails.")
}

// Invalid returns the gravest flaw of an index, or "" if it has none.
func (s *Schema) Invalid(ix *Index) Flaw {
	if s.Suspect(ix) {
		return LostWrites
	}
	flaw := s.flawOfDefinition(ix)
	if flaw == "" && !ix.Sound && s.mayHaveStrays(s.byIndex[ix.ID], ix) {
		return StrayEntries
	}
	return flaw
}

func (s *Schema) flawOfDefinition(ix *Index) Flaw {
	if !ix.anyExpression(func(e *expr.Expr) bool { return e.Op != expr.Column }) {
		return ""
	}
	// To judge a pattern takes as long as a write, and every write asks.
	type key struct {
		*Index
		revision wire.Version
	}
	flaw, known := s.flaws.Load(key{ix, s.Revision()})
	if !known {
		flaw = ix.FlawIn(s.Revision())
		s.flaws.Store(key{ix, s.Revision()}, flaw)
	}
	return flaw.(Flaw)
}

// FlawIn returns the gravest flaw that follows from the index's definition, given a Schema.Revision.
func (ix *Index) FlawIn(revision wire.Version) Flaw {
	dependsOnMachine := ix.CheckReproducible() != nil
	switch {
	case ix.outdated() || ix.anyExpression(func(e *expr.Expr) bool { return e.DiffersIn(revision) }):
		return FormerValues
	case dependsOnMachine && ix.Unique && revision >= wire.V6 && ix.Machine != expr.Machine():
		return OtherMachine
	case ix.SinceRevision > revision:
		return LaterValues
	case ix.KeepsDuplicates:
		return OldDuplicates
	case dependsOnMachine:
		return MachineDependent
	}
	return ""
}

// anyExpression reports whether a key or the predicate meets a condition.
func (ix *Index) anyExpression(meets func(*expr.Expr) bool) bool {
	return ix.Predicate != nil && meets(ix.Predicate) || slices.ContainsFunc(ix.Keys, func(k Key) bool { return meets(k.Expr) })
}

// outdated reports whether the index may hold what format version 2 made of a regular expression, under the
// functions of version 3. No index of format version 2 says who routed it.
func (ix *Index) outdated() bool {
	return !ix.NewRegexps && ix.RoutedBy == UnknownChooser && ix.anyExpression((*expr.Expr).DifferedInVersion2)
}

// MarkCurrent is for an index whose entries are all still to be derived and validated.
func (ix *Index) MarkCurrent() {
	ix.NewRegexps, ix.KeepsDuplicates = ix.NewRegexps || ix.outdated(), false
}

// Revise gives an index without entries the functions of a revision, as this machine computes them.
func (ix *Index) Revise(version wire.Version) {
	ix.Keys, ix.Predicate = slices.Clone(ix.Keys), ix.Predicate.Revised(version)
	for i := range ix.Keys {
		ix.Keys[i].Expr = ix.Keys[i].Expr.Revised(version)
	}
	if ix.Unique && version >= wire.V6 && ix.CheckReproducible() != nil {
		ix.Machine = expr.Machine()
	}
}

// IsPaired reports whether the index is one of two that wait for their swap: see Index.SinceRevision.
func (ix *Index) IsPaired() bool {
	return ix.State.Reads() && (ix.SinceRevision != 0 || ix.UntilRevision != 0)
}

func errPaired(ix *Index) error {
	return pgerr.New(pgerr.ObjectInUse, "index %q is being replaced for the upgrade", ix.Name).
		WithHint("That ends once the other indexes have been rebuilt too: see ledgerline.jobs.")
}

// Superseded reports whether the revision has put another index in the place of this one, which is about to be dropped.
func (s *Schema) Superseded(ix *Index) bool {
	return ix.UntilRevision != 0 && ix.UntilRevision <= s.Revision()
}

// Revision returns the format version whose functions statements, checks and defaults call (expr.Func.In).
// It follows the cluster version once the indexes have been rebuilt for that.
// The releases before wire.V6 stored none, and are all taken for wire.V5, whichever version this binary serves from.
func (s *Schema) Revision() wire.Version { return max(s.revision, wire.V5) }

// SetRevision sets Schema.Revision.
func (e *Edit) SetRevision(revision wire.Version) {
	e.next.revision, e.head = revision, true
}
