package sql

import (
	"errors"
	"slices"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/plpgsql"
)

// An error that may only say that a call is outdated becomes 40001, which no handler gets. A call can hold two things
// from before a migration. Its code can fail on the new schema in any way. Its rows can only fail to fit.

// checkHandling is asked before a handler may end an error.
func (s *sightings) checkHandling(latest *catalog.Schema, err error) error {
	if s.first == latest {
		return nil
	}
	for id, was := range s.seen {
		if s.hasOtherCode(was, latest.ObjectByID(id)) && s.seesChangeBeyondCode(latest) {
			return errChangedDuringCall(was)
		}
	}
	if changed := s.outdated(latest); changed != nil && s.isMisfit(latest, err) {
		return errChangedDuringCall(changed)
	}
	return nil
}

// blameMigration is given the error of a nested statement, which is worth another try even if there is no handler.
// isBound tells whether all that the statement runs can be planned under the newest schema.
func (s *sightings) blameMigration(latest *catalog.Schema, err error, isBound func() bool) error {
	changed := s.outdated(latest)
	if changed == nil || !s.isMisfit(latest, err) {
		return err
	}
	if isAboutNames(pgerr.From(err).Code) && isBound() { // it has come from a value, such as the name of a setting
		s.fitting = err
		return err
	}
	return errChangedDuringCall(changed)
}

// outdated returns an object that has got other columns or another body since the call used it, or nil.
func (s *sightings) outdated(latest *catalog.Schema) *catalog.Table {
	for id, was := range s.seen {
		if is := latest.ObjectByID(id); changeBetween(was, is) != unchanged {
			return is
		}
	}
	return nil
}

// isMisfit reports whether an error says that a statement does not fit the schema, or a row a constraint that is newer than the call.
func (s *sightings) isMisfit(latest *catalog.Schema, err error) bool {
	failure, ok := errors.AsType[*pgerr.Error](err)
	if !ok || errors.Is(err, plpgsql.ErrRaised) || errors.Is(err, s.fitting) {
		return false
	}
	return isAboutNames(failure.Code) || slices.ContainsFunc(latest.Tables(), func(is *catalog.Table) bool {
		was := s.first.ObjectByID(is.ID)
		if was == nil && s.seen[is.ID] != nil {
			was = new(catalog.Table)
		}
		return was != nil && was != is && hasNewConstraint(was, is, failure.Code)
	})
}

func isAboutNames(code pgerr.Code) bool {
	return strings.HasPrefix(string(code), "42") && code != pgerr.InsufficientPrivilege
}

// hasNewConstraint reports whether a table has got one whose violation has the given code.
func hasNewConstraint(was, is *catalog.Table, code pgerr.Code) bool {
	switch {
	case code == pgerr.NotNullViolation:
		for slot, now := range is.Columns {
			if now.NotNull && !now.Hidden && (slot >= len(was.Columns) || !was.Columns[slot].NotNull) {
				return true
			}
		}
	case code == pgerr.CheckViolation:
		return hasNew(was.Checks, is.Checks, func(a, b catalog.Check) bool { return a.Expr.Equal(b.Expr) })
	case code == pgerr.ForeignKeyViolation:
		return hasNew(was.ForeignKeys, is.ForeignKeys, func(a, b catalog.ForeignKey) bool { return a.ID == b.ID })
	case code.IsDuplicate():
		return hasNew(was.Indexes, is.Indexes, func(old, now *catalog.Index) bool { return !now.Unique || old.Lineage() == now.Lineage() })
	}
	return false
}

func hasNew[T any](was, is []T, same func(old, now T) bool) bool {
	return slices.ContainsFunc(is, func(now T) bool {
		return !slices.ContainsFunc(was, func(old T) bool { return same(old, now) })
	})
}

// hasOtherCode reports whether a routine has been replaced or dropped, or the call writes a table whose triggers have changed since it began.
func (s *sightings) hasOtherCode(was, is *catalog.Table) bool {
	if was.Routine != nil {
		return is == nil || is.Routine.Body != was.Routine.Body || is.Routine.Definer != was.Routine.Definer
	}
	was = s.first.ObjectByID(was.ID)
	return was != nil && is != nil && slices.Contains(s.written, is.ID) && !slices.EqualFunc(was.Triggers, is.Triggers, func(a, b catalog.Trigger) bool {
		return a.ID == b.ID && a.Function == b.Function && a.Disabled == b.Disabled && slices.Equal(a.Args, b.Args)
	})
}

// seesChangeBeyondCode reports whether any relation or type has got another definition since the call began.
func (s *sightings) seesChangeBeyondCode(latest *catalog.Schema) bool {
	return slices.ContainsFunc(s.first.Objects(), func(was *catalog.Table) bool {
		return was.Routine == nil && latest.ObjectByID(was.ID) != was
	})
}
