package transport

import (
	"context"
	"sync"
	"sync/atomic"
)

// maxIdleWorkers bounds the goroutines, and so the stacks, kept between calls.
const maxIdleWorkers = 128

// workers run handlers. A new goroutine for each call would grow and copy its
// stack several times on its way down into the storage engine; one that is
// reused has done so already.
type workers struct {
	ctx     context.Context
	running *sync.WaitGroup
	tasks   chan *request // unbuffered: a send succeeds only if a worker is idle
	idle    atomic.Int32
}

// start serves r without waiting for any other request.
func (w *workers) start(r *request) {
	select {
	case w.tasks <- r:
	default:
		w.running.Go(func() {
			for next := r; next != nil; next = w.next() {
				next.serve()
			}
		})
	}
}

// next waits for a request, or returns nil if this worker is not needed.
func (w *workers) next() *request {
	defer w.idle.Add(-1)
	if w.idle.Add(1) > maxIdleWorkers {
		return nil
	}
	select {
	case r := <-w.tasks:
		return r
	case <-w.ctx.Done():
		return nil
	}
}
