//go:build !invariants && !simulation

package invariant

// Enabled says that the costly checks run.
const Enabled = false
