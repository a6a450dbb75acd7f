package transport

import (
	"context"
	"sync"
	"sync/atomic"
)

// maxIdleWorkers bounds the goroutines, and so the stacks, kept between calls.
const maxIdleWorkers = 128

// A task is a call to serve, or a connection to read.
type task interface{ run() }

// workers run tasks. A new goroutine for each call would grow and copy its
// stack several times on its way down into the storage engine; one that is
// reused has done so already.
type workers struct {
	ctx     context.Context
	running *sync.WaitGroup
	tasks   chan task // unbuffered: a send succeeds only if a worker is idle
	idle    atomic.Int32
}

// start runs t without waiting for any other task.
func (w *workers) start(t task) {
	select {
	case w.tasks <- t:
	default:
		w.running.Go(func() {
			for next := t; next != nil; next = w.next() {
				next.run()
			}
		})
	}
}

// next waits for a task, or returns nil if this worker is not needed.
func (w *workers) next() task {
	defer w.idle.Add(-1)
	if w.idle.Add(1) > maxIdleWorkers {
		return nil
	}
	select {
	case t := <-w.tasks:
		return t
	case <-w.ctx.Done():
		return nil
	}
}
