package sql

import (
	"slices"

	"ledgerline/internal/schema/catalog"
)

// checkHandling is asked before a handler may end an error. It fails if the call runs code that
// a migration has replaced along with something else. The error may then only say that the old code does not fit the
// new tables, constraints or types, which the sightings miss if the failed statement never got to use them.
func (s *sightings) checkHandling(latest *catalog.Schema) error {
	if s.first == latest {
		return nil
	}
	for id, was := range s.seen {
		if is := latest.ObjectByID(id); hasOtherCode(was, is) && s.seesChangeBeyondCode(latest) {
			return errChangedDuringCall(was)
		}
	}
	return nil
}

// hasOtherCode reports whether a routine has been replaced or dropped. A replaced trigger fails the commit anyway.
func hasOtherCode(was, is *catalog.Table) bool {
	return was.Routine != nil && (is == nil || is.Routine.Body != was.Routine.Body || is.Routine.Definer != was.Routine.Definer)
}

// seesChangeBeyondCode reports whether any relation or type has got another definition since the call began.
func (s *sightings) seesChangeBeyondCode(latest *catalog.Schema) bool {
	return slices.ContainsFunc(s.first.Objects(), func(was *catalog.Table) bool {
		return was.Routine == nil && latest.ObjectByID(was.ID) != was
	})
}
