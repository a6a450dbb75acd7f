package transport

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// briefBytes bounds a request that the reader serves itself.
	briefBytes = 1 << 10
	// briefTime is how long it may spend on the calls of one read. The rest go
	// to workers, so a busy connection is not held to one core.
	briefTime = 300 * time.Microsecond
	// After a single call that took longer, perhaps for the disk, it serves none
	// for restFactor times as long. That bounds the share of the time that the
	// connection is held up by such calls.
	restFactor = 32
	maxRest    = 5 * time.Second
)

// A source is an inbound connection's stream, or the socket for datagrams.
type source interface {
	// nextCall delivers frames until one is a call. It flushes the answers to
	// earlier calls before it reads the socket again.
	nextCall() (*request, error)
}

// A reader takes the calls of a source, and serves brief ones on the spot.
//
// It is a role, which one goroutine has at a time. If a call turns out not to be
// brief, the goroutine stays with the call and a worker takes the role over. A
// call that is stuck unawares, on a hung disk, loses it at the next tick.
type reader struct {
	workers *workers
	serving atomic.Pointer[request] // whoever clears it decides who has the role
	failed  chan error

	// The rest goes with the role.
	source     source
	began      time.Time     // when the call being served did; zero if none is
	spent      time.Duration // on calls, since the source last caught up
	restsUntil time.Time
}

// untilFailure has a source read, and returns why that ended.
func (r *reader) untilFailure(s source) error {
	r.source, r.failed = s, make(chan error, 1)
	r.workers.start(r)
	return <-r.failed
}

// run plays the role until it is lost, or the connection is.
func (r *reader) run() {
	for {
		r.account()
		call, err := r.source.nextCall()
		if err != nil {
			r.failed <- err
			return
		}
		call.reader = r
		now := time.Now()
		if !call.handler.brief || len(call.message) > briefBytes || r.spent > briefTime || now.Before(r.restsUntil) {
			r.workers.start(call)
			continue
		}
		r.began = now
		r.serving.Store(call)
		call.serve()
		if !r.serving.CompareAndSwap(call, nil) {
			call.in.outbox.flush()
			return
		}
	}
}

// account notes how long the last call held the connection up.
func (r *reader) account() {
	if r.began.IsZero() {
		return
	}
	took := time.Since(r.began)
	if r.spent += took; took > briefTime {
		r.restsUntil = r.began.Add(took + min(restFactor*took, maxRest))
	}
	r.began = time.Time{}
}

// caughtUp is told by the source that it has no more frames at hand.
func (r *reader) caughtUp() { r.spent = 0 }

func (r *reader) tick() { r.relieve(r.serving.Load()) }

// relieve gives the role to a worker, if the reader is serving that call.
func (r *reader) relieve(call *request) {
	if call != nil && r.serving.CompareAndSwap(call, nil) {
		r.workers.start(r)
	}
}

// Done is asked for by a handler that is about to wait.
func (r *request) Done() <-chan struct{} {
	r.reader.relieve(r)
	return r.Context.Done()
}

// Linger says that the handler whose context is ctx will not be brief after all.
// With any other context it does nothing.
func Linger(ctx context.Context) {
	if r, ok := ctx.(*request); ok {
		r.reader.relieve(r)
	}
}
