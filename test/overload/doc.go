// Package overload tests, on real processes, what a cluster does with more work
// than it has cores or memory for, and that it mistakes nothing else for that.
package overload
