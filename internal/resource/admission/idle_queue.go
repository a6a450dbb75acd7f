package admission

import (
	"sync"
	"sync/atomic"
)

// An idleQueue gives long work a lower priority than requests.
//
// Work that yields with runtime.Gosched stays runnable. Go then polls the network only every 10 ms,
// and a request that it finds waits behind a slice of each such goroutine. Here the work is parked
// instead, and a few go on after each poll. Polls follow each other at once while a core is idle, so
// none is wasted. While none is, they come as often as requests are fetched, so nothing starves.
type idleQueue struct {
	awaitPoll func()
	perPoll   int // how many go on after each

	mu      sync.Mutex
	parked  []chan struct{}
	length  atomic.Int32 // of parked
	serving bool
}

// wait returns when it is the caller's turn.
func (q *idleQueue) wait() {
	turn := make(chan struct{})
	q.mu.Lock()
	q.parked = append(q.parked, turn)
	q.length.Add(1)
	if !q.serving {
		q.serving = true
		go q.serve()
	}
	q.mu.Unlock()
	<-turn
}

// serve runs while anything is parked.
func (q *idleQueue) serve() {
	for more := true; more; {
		q.awaitPoll()
		q.mu.Lock()
		n := min(q.perPoll, len(q.parked))
		for _, turn := range q.parked[:n] {
			close(turn)
		}
		q.parked = q.parked[n:]
		more = q.length.Add(int32(-n)) > 0
		q.serving = more
		q.mu.Unlock()
	}
}
