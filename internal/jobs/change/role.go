package change

import (
	"context"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
)

type roleState struct {
	Role *catalog.RoleChange `json:",omitempty"`
}

// A roleJob changes one role, outside a transaction.
type roleJob struct {
	basicJob
	*roleState
}

// ChangeRole begins CREATE, ALTER or DROP ROLE, GRANT or REVOKE, for one role.
func (js *Jobs) ChangeRole(ctx context.Context, statement string, change catalog.RoleChange) (JobID, error) {
	j := newJob(changeRole, statement)
	j.Role = &change
	return js.submit(ctx, j)
}

// transition takes the change out of the record, which outlives the job and need not keep a
// password's verifier.
func (j roleJob) transition(e *catalog.Edit, _ base.Timestamp) (*gcRecord, error) {
	if e.Schema().Reserved(nil, []catalog.Name{catalog.AllRoles}) {
		return nil, catalog.ErrBusy
	}
	if err := e.Schema().CheckGrantor(*j.Role); err != nil {
		return nil, err
	}
	if err := e.ChangeRole(*j.Role); err != nil {
		return nil, err
	}
	j.Role, j.InFinalState = nil, true
	return nil, nil
}

func (j roleJob) extraBytes(s *catalog.Schema) int {
	if j.Role == nil {
		return 0
	}
	return len(encode(s.Role(j.Role.Name))) + len(encode(j.Role))
}
