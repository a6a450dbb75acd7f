// Package torture runs the checker of internal/tools/torture: on a few seeds, where it must
// find nothing, and with each safeguard switched off, where it must find a violation.
package torture
