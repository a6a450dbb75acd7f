package catalog

import "slices"

// This file has the one comparison of two definitions of an object. It lists the differences that are harmless, and
// takes any other for harmful. So a new field of the catalog is safe until somebody decides here that it need not be.
//
// A difference is harmless if a statement that succeeds under both definitions reads and writes the same under both:
//
//   - Secondary indexes, and what only names or describes the primary one. Its id does count, since another id means
//     other stored rows: the table was emptied, filled or rewritten.
//   - Comments.
//   - Whether a constraint has been validated. Writes enforce it either way.
//   - What jobs keep in a definition while they work, or leave there when they fail.
//
// A new object is harmless too, since no earlier statement can have used it. It has no earlier definition to compare.

// ActsLike reports whether two definitions differ at most in what is harmless. Either may be nil.
func (t *Table) ActsLike(other *Table) bool {
	return t == other || sameDefinition(t.essence(), other.essence())
}

// Digest is the same for two definitions if one ActsLike the other, and is 0 for nil. It may be stored, since a new
// field of the catalog leaves the encoding alone for as long as it is zero. It says nothing of the objects that t uses.
func (t *Table) Digest() uint64 { return t.essence().Fingerprint() }

// essence returns a copy of t, which may be nil, in which all that is harmless is blank.
func (t *Table) essence() *Table {
	if t == nil {
		return nil
	}
	e := t.Clone()
	e.Comment, e.Revision, e.Alteration = "", 0, nil
	e.Sequence = e.Sequence.withoutComment()
	for len(e.Columns) > 0 && e.Columns[len(e.Columns)-1].Dropped { // a job that fails to fill a column leaves its slot
		e.Columns = e.Columns[:len(e.Columns)-1]
	}
	for slot := range e.Columns {
		c := &e.Columns[slot]
		c.Comment, c.Sequence = "", c.Sequence.withoutComment()
	}
	if t.IsTable() {
		e.Indexes = []*Index{t.Primary().essence()}
	}
	e.Checks = slices.DeleteFunc(e.Checks, func(check Check) bool { return check.State == Dropping })
	for i := range e.Checks {
		e.Checks[i].Comment, e.Checks[i].State = "", Valid
	}
	for i := range e.ForeignKeys {
		key := &e.ForeignKeys[i]
		key.Comment, key.State, key.Losses, key.Index = "", Valid, 0, 0
	}
	for i := range e.Triggers {
		e.Triggers[i].Comment = ""
	}
	return e
}

// essence is that of a primary index.
func (ix *Index) essence() *Index {
	e := *ix
	e.Name, e.Comment, e.ConstraintComment, e.Invisible = "", "", "", false
	e.ReadableAt, e.Losses, e.Sound, e.RoutedBy = 0, 0, false, 0
	e.Precursors = nil
	return &e
}

func (s *Sequence) withoutComment() *Sequence {
	if s == nil {
		return nil
	}
	bare := *s
	bare.Comment = ""
	return &bare
}
