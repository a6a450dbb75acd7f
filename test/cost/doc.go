// Package cost checks, on real processes, that statements and idle clusters use no more RPCs,
// Raft log entries and Raft frames than the design allows. Between machines these counts
// decide the speed, and unlike a speed they can be asserted.
package cost
