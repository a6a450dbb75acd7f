package exec

import (
	"sync/atomic"

	"ledgerline/internal/pgerr"
	"ledgerline/internal/spool"
)

// allowance is what a statement may keep without asking, so that small ones
// neither touch the shared counter nor fail because of large ones. It is also
// the step in which a statement asks for more.
const allowance = 256 << 10

// A Workspace is the memory and the scratch disk that a node's statements share.
type Workspace struct {
	limit int64
	used  atomic.Int64
	disk  *spool.Space
}

// NewWorkspace returns a workspace of the given size that spills to files in dir.
func NewWorkspace(memoryBytes int64, dir string) *Workspace {
	return &Workspace{limit: memoryBytes, disk: spool.NewSpace(dir, 0)}
}

// share is how much an operator that can spill takes before it does. It is a
// part of what is free, so each of many at once still gets some.
func (w *Workspace) share() int {
	const most = 64 << 20
	return int(min((w.limit-w.used.Load())/4, most))
}

// An account is one execution's part of a workspace.
type account struct {
	workspace     *Workspace
	used, granted int
}

// tryGrow charges bytes, which may be negative, and reports whether there was room.
func (a *account) tryGrow(bytes int) bool {
	if lack := a.used + bytes - a.granted - allowance; lack > 0 {
		lack += allowance
		if a.workspace.used.Add(int64(lack)) > a.workspace.limit {
			a.workspace.used.Add(-int64(lack))
			return false
		}
		a.granted += lack
	}
	a.used += bytes
	return true
}

func (a *account) grow(bytes int, what string) error {
	if a.tryGrow(bytes) {
		return nil
	}
	return a.exhausted(what)
}

func (a *account) exhausted(what string) error {
	return pgerr.New(pgerr.OutOfMemory, "out of memory for %s", what).
		WithDetail("The statements of this node may use %d MB together.", a.workspace.limit>>20).
		WithHint("Narrow the query, or start the node with a larger --memory.")
}

func (a *account) shrink(bytes int) {
	a.used -= bytes
	if spare := a.granted - a.used; spare > 0 {
		a.workspace.used.Add(-int64(spare))
		a.granted -= spare
	}
}

func (a *account) close() { a.shrink(a.used) }
