//go:build simulation

package machine

// A Simulated machine also holds its node's Locals. A simulation runs one goroutine at a time, so
// nothing here needs a lock.
type Simulated struct {
	Machine
	locals []any // by Local.number
}

// Current returns the machine of the calling goroutine's node. The simulation replaces it, once
// all packages have been initialized.
var Current = func() *Simulated { return &beforeSimulation }

var beforeSimulation = Simulated{Machine: Host{}}

// A Local is a package variable of which each node has its own. Its zero value holds the zero T.
type Local[T any] struct {
	number     int // 0 until its first use
	initialize func(*T)
}

var localsInUse int

// NewLocal returns a Local that each node prepares with initialize, before its first use.
func NewLocal[T any](initialize func(*T)) *Local[T] { return &Local[T]{initialize: initialize} }

// Get returns the variable of the calling goroutine's node.
func (l *Local[T]) Get() *T {
	if l.number == 0 {
		localsInUse++
		l.number = localsInUse
	}
	m := Current()
	for len(m.locals) <= l.number {
		m.locals = append(m.locals, nil)
	}
	value, exists := m.locals[l.number].(*T)
	if !exists {
		value = new(T)
		m.locals[l.number] = value
		if l.initialize != nil {
			l.initialize(value)
		}
	}
	return value
}
