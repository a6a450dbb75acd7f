package catalog

import (
	"cmp"
	"maps"
	"slices"

	"ledgerline/internal/value/datum"
)

// A Meaning is what a statement has taken a table or a view to be.
type Meaning struct {
	Relation *Table
	// namespace is nil if a view has led to the relation. That follows ids and slots, so no name matters to it.
	namespace *Table
}

// MeaningOf returns that of a relation, which is nil in it if s has none with the id.
func (s *Schema) MeaningOf(id TableID, byName bool) Meaning {
	m := Meaning{Relation: s.tables[id]}
	if byName && m.Relation != nil {
		m.namespace = s.Scope(m.Relation.Namespace)
	}
	return m
}

// Overlaps reports whether two meanings are of one relation, or of one name.
func (m Meaning) Overlaps(other Meaning) bool {
	return m.Relation.ID == other.Relation.ID || m.hasNameOf(other)
}

func (m Meaning) hasNameOf(other Meaning) bool {
	return m.Relation.Name == other.Relation.Name && m.namespace != nil && other.namespace != nil && m.namespace.FullName() == other.namespace.FullName()
}

// Covers reports whether a later meaning is lost only if m is.
func (m Meaning) Covers(later Meaning) bool {
	sameName := func(a, b Column) bool { return a.Name == b.Name }
	return m == later || m.Relation.ID == later.Relation.ID && sameQuery(m.Relation.View, later.Relation.View, nil) &&
		(later.namespace == nil || m.hasNameOf(later) && slices.EqualFunc(m.Relation.Columns, later.Relation.Columns, sameName))
}

// IsLostIn reports whether the same words lead to other rows or columns in a later schema: because the relation's name or
// a column's has passed to another, or a view has another query. A name that now means nothing misleads nobody.
// used has the views under a view. Without them, one that has been made again counts as another.
func (m Meaning) IsLostIn(s *Schema, used ...Meaning) bool {
	was := m.Relation
	is := cmp.Or(s.tables[was.ID], was)
	if !s.keepsQuery(was.View, is.View, used) {
		return true
	}
	if m.namespace == nil {
		return false
	}
	if namespace := s.Object(m.namespace.FullName()); namespace != nil {
		if heir := s.Object(Name{namespace.Inside(), was.Name}); heir != nil && heir.ID != was.ID {
			return was.View == nil || !s.keepsQuery(was.View, heir.View, used) || passesColumnName(was, heir)
		}
	}
	return is != was && passesColumnName(was, is)
}

func passesColumnName(was, is *Table) bool {
	for slot := range was.Columns {
		if name := was.Columns[slot].Name; slot >= len(is.Columns) || is.Columns[slot].Name != name {
			if _, taken := is.Column(name); taken {
				return true
			}
		}
	}
	return false
}

// keepsQuery reports whether a view of s has an earlier one's query. The views under it may have been made again with theirs.
func (s *Schema) keepsQuery(was, is *View, used []Meaning) bool {
	if was == is {
		return true
	}
	same := map[[2]TableID]bool{} // a view can be reached by many paths
	var remade func(old, heir TableID) bool
	remade = func(old, heir TableID) bool {
		pair := [2]TableID{old, heir}
		if same[pair] || s.tables[heir] == nil {
			return same[pair]
		}
		for _, m := range used {
			if m.Relation.ID != old {
				continue
			}
			same[pair] = m.Relation.View != nil && sameQuery(m.Relation.View, s.tables[heir].View, remade)
			if !same[pair] {
				break
			}
		}
		return same[pair]
	}
	return sameQuery(was, is, remade)
}

// sameQuery asks remade, unless that is nil, whether a relation with another id stands for one that a reads.
func sameQuery(a, b *View, remade func(old, heir TableID) bool) bool {
	if a == b || a == nil || b == nil {
		return a == b
	}
	return a.Query == b.Query && slices.EqualFunc(a.Relations, b.Relations, func(a, b Binding) bool {
		for slot := range a.Reads {
			if slot >= len(b.Columns) || a.Columns[slot] != b.Columns[slot] {
				return false
			}
		}
		return (a.ID == b.ID || remade != nil && remade(a.ID, b.ID)) && maps.EqualFunc(a.Reads, b.Reads, datum.Type.Same)
	})
}
