package bind

import (
	"slices"

	"ledgerline/internal/value/datum"
)

// Labels are the versions of enums by which a statement's literals were read. If it is prepared, they keep that meaning.
type Labels []*datum.EnumType

// with adds a literal's enum, if it has one.
func (l Labels) with(t datum.Type) Labels {
	if t.Enum == nil || slices.Contains(l, t.Enum) {
		return l
	}
	return append(l, t.Enum)
}

// of returns a type with its enum as it was.
func (l Labels) of(t datum.Type) datum.Type {
	for _, enum := range l {
		if t.Enum != nil && t.Enum.ID == enum.ID {
			t.Enum = enum
		}
	}
	return t
}

// AreRenamed reports whether one of them has another label in the version that link gives.
func (l Labels) AreRenamed(link func(datum.Type) datum.Type) bool {
	renames := func(enum *datum.EnumType) (count int) {
		for _, value := range enum.Values {
			count += value.Renames
		}
		return count
	}
	return slices.ContainsFunc(l, func(then *datum.EnumType) bool { return renames(then) != renames(link(then.Type()).Enum) })
}
