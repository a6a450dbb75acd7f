// Package contain keeps a panic within the statement, replication stream or job that has caused it. Otherwise one bad
// input could stop each node in turn, as its client reconnects or the next node takes its job over.
//
// Such work turns a panic into its error, on its own goroutine and on each that it starts:
//
//	func (s *Stream) Next() (err error) {
//		defer contain.Catch(&err)
//		calls := contain.NewGroup()
//		...
//
// That is safe only if the broken state ends with the work. A panic that arises in state which other work
// relies on stops the node, whoever catches it: origin.go draws that line.
package contain

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
)

// hint marks the error of a panic, also once that has come from another node.
const hint = "This is a bug. The log of the node that met it has the details."

// Error logs a recovered panic, and returns it as an error. It must be called by the deferred function
// that has recovered. If the panic has arisen in shared state, Error stops the node and does not return.
func Error(cause any) *pgerr.Error {
	stack := string(debug.Stack())
	if stopsAlways || isShared(panickingFunctions()) {
		go panic(fmt.Sprintf("%v\n\n%s", cause, stack)) // on a goroutine that nothing recovers
		select {}
	}
	slog.Error("work panicked", "panic", cause, "stack", stack)
	return pgerr.New(pgerr.InternalError, "internal error: %v", cause).WithHint(hint)
}

// Panic returns the contained panic that an error stands for, or nil. To try the same work again is unlikely to help.
func Panic(err error) *pgerr.Error {
	if e, ok := errors.AsType[*pgerr.Error](err); ok && e.Code == pgerr.InternalError && e.Hint == hint {
		return e
	}
	return nil
}

// Catch is deferred. It turns a panic into its function's error.
func Catch(err *error) {
	if cause := recover(); cause != nil {
		*err = Error(cause)
	}
}

// Run returns the error of work, or that of its panic.
func Run(work func() error) (err error) {
	defer Catch(&err)
	return work()
}

// Do is Run for work that has no error of its own.
func Do(work func()) error {
	return Run(func() error { work(); return nil })
}

// RetryDelay is the pause before work that has panicked, and that cannot be given up, is tried again.
const RetryDelay = 2 * time.Second

// Keep runs a background loop, and starts it again after each panic, until it returns or ctx ends.
func Keep(ctx context.Context, loop func(context.Context)) {
	for Do(func() { loop(ctx) }) != nil && async.Sleep(ctx, RetryDelay) {
	}
}

// A Group is an errgroup.Group in which a goroutine's panic is that goroutine's error.
type Group struct{ group *errgroup.Group }

// NewGroup returns a Group whose goroutines go on when one of them fails.
func NewGroup() Group { return Group{new(errgroup.Group)} }

// WithContext returns a Group, and a context that ends with the group's first error or its Wait.
func WithContext(ctx context.Context) (Group, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	return Group{group}, ctx
}

// SetLimit bounds the goroutines that run at once.
func (g Group) SetLimit(n int) { g.group.SetLimit(n) }

// Go starts a goroutine, once the limit allows it.
func (g Group) Go(work func() error) { g.group.Go(func() error { return Run(work) }) }

// Wait waits for all goroutines, and returns the first error.
func (g Group) Wait() error { return g.group.Wait() }
