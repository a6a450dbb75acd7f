package sql

import "ledgerline/internal/schema/catalog"

// A table's owner attaches code to it: triggers, their conditions, and defaults. That runs with the privileges of
// whoever writes the table, with two exceptions.
//
//   - A foreign key's action runs as the child's owner, as in PostgreSQL. AFTER triggers come when it has ended.
//   - Nobody has chosen to run an expiry job, which may have the administrator's privileges. So it lends those to no other
//     user's table, whether it reaches that by an action or because the table's owner has been dropped.

// enterCodeOf gives the session the privileges for a table's code, until restore is called. An action counts as a trigger.
func (s *Session) enterCodeOf(schema *catalog.Schema, t *catalog.Table, inAction bool) (restore func(), err error) {
	restoreUser := func() {}
	switch {
	case s.calls.isExpiry && len(s.running) == 1 && t.Owner != 0 && t.Owner != s.variables.user.ID:
		restoreUser, err = s.confineToOwner(schema, t)
	case inAction && schema.OwnerOf(t).ID == t.Owner: // a dropped user's code must not run as the administrator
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

// EnterAction implements table.ActionSession.
func (v *variables) EnterAction(schema *catalog.Schema, child *catalog.Table) (restore func(), _ error) {
	return v.session.enterCodeOf(schema, child, true)
}
