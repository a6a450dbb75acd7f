//go:build !simulation

package machine

// Current returns the machine of the calling goroutine's node.
func Current() Host { return Host{} }

// A Local is a package variable of which each node has its own. Its zero value holds the zero T.
type Local[T any] struct{ value T }

// NewLocal returns a Local that each node prepares with initialize, before its first use.
func NewLocal[T any](initialize func(*T)) *Local[T] {
	l := new(Local[T])
	initialize(&l.value)
	return l
}

// Get returns the variable of the calling goroutine's node.
func (l *Local[T]) Get() *T { return &l.value }
