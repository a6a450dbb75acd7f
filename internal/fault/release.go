//go:build !faults

// Package fault lets a test stop a real process at a chosen line, or switch
// off one safeguard to show that something notices. It does so only in a
// binary built with the tag "faults"; in any other, its calls compile to
// nothing.
package fault

import "net/http"

// Reach marks a point that a test may count, hold, or stop the process at.
func Reach(point string) {}

// On reports whether a test has switched the named fault on.
func On(name string) bool { return false }

// Register adds the endpoints that steer faults.
func Register(*http.ServeMux) {}
