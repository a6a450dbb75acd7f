package change

import (
	"context"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
)

// ChangeRole begins CREATE, ALTER or DROP ROLE, GRANT or REVOKE, for one role.
func (js *Jobs) ChangeRole(ctx context.Context, statement string, change catalog.RoleChange) (JobID, error) {
	if js.Plane.Version() < wire.V3 {
		return 0, pgerr.New(pgerr.NotInPrerequisiteState, "roles cannot be used until every node has been upgraded")
	}
	return js.submit(ctx, job{Kind: changeRole, Statement: statement, Role: &change})
}

// changeRole takes the change out of the record, which outlives the job and need not keep a
// password's verifier.
func (j *job) changeRole(e *catalog.Edit) error {
	if e.Schema().Reserved(nil, []string{catalog.AllRoles}) {
		return catalog.ErrBusy
	}
	if err := e.ChangeRole(*j.Role); err != nil {
		return err
	}
	j.Role, j.InFinalState = nil, true
	return nil
}
