package transport

import "sync"

// maxIdleWorkers bounds the goroutines, and so the stacks, kept between calls.
const maxIdleWorkers = 128

// workers serve calls. A new goroutine for each call would grow and copy its stack several times on
// its way down into the storage engine; one that is reused has done so already. The worker that
// became idle last gets the next call, because its stack is still in the processor's cache.
type workers struct {
	running *sync.WaitGroup

	mu      sync.Mutex
	idle    []chan *request // a stack, with the channel on which each idle worker waits
	stopped bool
}

// start serves r without waiting for any other call.
func (w *workers) start(r *request) {
	if calls := w.takeIdle(); calls != nil {
		calls <- r
		return
	}
	w.running.Go(func() {
		calls := make(chan *request, 1)
		for next := r; next != nil; next = w.next(calls) {
			next.serve()
		}
	})
}

func (w *workers) takeIdle() (calls chan *request) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if last := len(w.idle) - 1; last >= 0 {
		calls, w.idle = w.idle[last], w.idle[:last]
	}
	return calls
}

// next waits for a call, or returns nil if this worker is not needed.
func (w *workers) next(calls chan *request) *request {
	w.mu.Lock()
	if w.stopped || len(w.idle) == maxIdleWorkers {
		w.mu.Unlock()
		return nil
	}
	w.idle = append(w.idle, calls)
	w.mu.Unlock()
	return <-calls
}

// stop ends the idle workers, and makes the others end after their calls.
func (w *workers) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, calls := range w.idle {
		close(calls)
	}
	w.idle, w.stopped = nil, true
}
