package exec

import (
	"ledgerline/internal/resource/quota"
	"ledgerline/internal/storage/spool"
)

// allowance is the memory that a statement may hold without drawing on the node's quota.
const allowance = 256 << 10

// nestedAllowance is the same for each subquery or other part of it that is running.
const nestedAllowance = 32 << 10

// A Workspace is the memory and the scratch disk that a node's statements share.
type Workspace struct {
	memory *quota.Quota
	disk   *spool.Space
}

// NewWorkspace returns a workspace that spills to files in dir.
func NewWorkspace(memory *quota.Quota, dir string) *Workspace {
	return &Workspace{memory: memory, disk: spool.NewSpace(dir, 0)}
}

// Limited returns the workspace of a statement or cursor with a temp_file_limit, which is negative for none.
func (w *Workspace) Limited(fileBytes int64) *Workspace {
	if fileBytes < 0 {
		return w
	}
	return &Workspace{memory: w.memory, disk: w.disk.Limited(fileBytes)}
}

// Account opens the account of one statement.
func (w *Workspace) Account() quota.Account { return w.memory.Account(allowance) }

// spillThreshold is how much memory a sort or a grouping takes before it spills. It is
// a fraction of what is free, so that each of many concurrent ones still gets some.
func (w *Workspace) spillThreshold() int {
	const most = 64 << 20
	return int(min(w.memory.Free()/4, most))
}

// spillThreshold is how much memory a table of rows or groups takes before it spills.
func (x *Execution) spillThreshold() int { return max(x.Workspace.spillThreshold(), allowance) }
