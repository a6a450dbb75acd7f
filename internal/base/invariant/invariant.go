// Package invariant stops a node whose state contradicts what its code relies on.
// A crash costs a failover, while carrying on could give a wrong answer.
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
