package sql

import "ledgerline/internal/schema/catalog"

// A table's owner attaches code to it: triggers, their conditions, and defaults. That runs with the privileges of
// whoever writes the table, with two exceptions.
//
//   - A foreign key's action runs as the child's owner, as in PostgreSQL. AFTER triggers come when it has ended.
//   - Nobody has chosen to run an expiry job, which may have the administrator's privileges. So it lends those to no user, at any
//     depth. The triggers of a user's table run as that user, and no user's routine runs as a superuser, however it is reached.
//     What a dropped role has left does not run at all.

// enterCodeOf gives the session the privileges for a table's code, until restore is called. An action counts as a trigger.
func (s *Session) enterCodeOf(schema *catalog.Schema, t *catalog.Table, inAction bool) (restore func(), err error) {
	restoreUser := func() {}
	switch {
	case s.calls.isExpiry && t.Owner != 0 && t.Owner != s.variables.user.ID:
		restoreUser, err = s.expireAsOwner(schema, t)
	case inAction && schema.ActingOwner(t) != nil: // a dropped user's code must not run as the administrator
		restoreUser, err = s.becomeOwner(schema, t)
	}
	if err != nil || !inAction {
		return restoreUser, err
	}
	s.calls.triggers++
	return func() {
		s.calls.triggers--
		restoreUser()
	}, nil
}

// enterRoutine gives the session the privileges for a routine, until restore is called. Unless the routine is SECURITY DEFINER,
// it never gains any: its owner has not written it for the callers that it would then have to distrust.
func (s *Session) enterRoutine(schema *catalog.Schema, routine *catalog.Table) (restore func(), _ error) {
	if routine.Routine.Definer {
		return s.becomeOwner(schema, routine)
	}
	if s.calls.isExpiry && routine.Owner != 0 && s.variables.user.Role(schema).Superuser {
		if owner := schema.ActingOwner(routine); owner == nil || !owner.Superuser {
			return s.expireAsOwner(schema, routine)
		}
	}
	return func() {}, nil
}

// expireAsOwner is confineToOwner within an expiry. The code gets the search_path of its owner's own sessions,
// since another user's trigger may have set one that leads to that user's functions.
func (s *Session) expireAsOwner(schema *catalog.Schema, object *catalog.Table) (restore func(), err error) {
	if restore, err = s.confineToOwner(schema, object); err != nil {
		return nil, err
	}
	if err := s.settings.Set("search_path", schema.ValueSettings(schema.OwnerOf(object), object)["search_path"], true); err != nil {
		restore()
		return nil, err
	}
	return restore, nil
}

// EnterAction implements table.ActionSession.
func (v *variables) EnterAction(schema *catalog.Schema, child *catalog.Table) (restore func(), _ error) {
	return v.session.enterCodeOf(schema, child, true)
}
