// Package invariant panics if state contradicts what the code relies on, since carrying on could give a wrong answer.
// That stops the node if the state is shared, and otherwise only a statement, stream or job: see package contain.
//
// A cheap check always runs:
//
//	if index < applied {
//		invariant.Violated("entry %d is behind the applied index %d", index, applied)
//	}
//
// A costly one is guarded by "if invariant.Enabled", and runs only in a binary
// built with -tags invariants, as those of CI and of the checker are. Bad input
// and damaged files are errors, and never violations.
package invariant

import "fmt"

// Violated panics with a description of the broken invariant.
func Violated(format string, args ...any) {
	panic("invariant violated: " + fmt.Sprintf(format, args...))
}
