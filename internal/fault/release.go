//go:build !faults

package fault

import "net/http"

// Reach marks a point that a test may count, hold, or stop the process at.
func Reach(point string) {}

// Then is Reach followed by next, for a goroutine that must not be held. If a test
// holds the point, next is left to another.
func Then(point string, next func()) { next() }

// On reports whether a test has switched the named fault on.
func On(name string) bool { return false }

// Register adds the endpoints that steer faults.
func Register(*http.ServeMux) {}

// Enabled lets a caller skip work, such as building a name, that only a fault needs.
const Enabled = false
