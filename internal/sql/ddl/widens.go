package ddl

import "ledgerline/internal/value/datum"

// KeepsValues reports whether each value of one type is, as it stands, the same value of another.
func KeepsValues(from, to datum.Type) bool { return from.Same(to) || widens(from, to, false) }
