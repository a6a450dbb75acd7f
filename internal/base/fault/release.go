//go:build !faults

package fault

import "net/http"

// Reach marks a point that a test may count, hold, or stop the process at.
func Reach(point string) {}

// Then is Reach followed by next, for a goroutine that must not block. If a test holds the point,
// next runs on another goroutine after the release.
func Then(point string, next func()) { next() }

// On reports whether a test has switched the named fault on.
func On(name string) bool { return false }

// Register adds the endpoints that steer faults.
func Register(*http.ServeMux) {}

// Enabled lets a caller skip work, such as building a name, that only a fault needs.
const Enabled = false

// Switches returns the names of the faults that are on, for a child process to Adopt.
func Switches() []string { return nil }

// Adopt switches the named faults on, and all others off.
func Adopt([]string) {}
