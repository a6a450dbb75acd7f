package transport

import (
	"context"
	"errors"
	"sync"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
)

// errAsyncReply is what the handler of HandleAsync returns in place of a reply.
var errAsyncReply = errors.New("the answer comes later")

// HandleAsync is Handle for an f whose reply depends on a later event. Instead of waiting, f
// arranges for the goroutine that sees the event to call answer, once. That call never blocks.
func (m *Method[Request, Reply]) HandleAsync(t *Transport, f func(ctx context.Context, request *Request, answer func(*Reply, error))) {
	waiters := sync.Pool{New: func() any { return newLocalWaiter[Reply]() }}
	t.handlers[m.id].Store(&handler{
		decode: decodeMessage[Request],
		call: func(ctx context.Context, _ base.NodeID, decoded wire.Message) (wire.Message, error) {
			f(ctx, any(decoded).(*Request), func(reply *Reply, err error) { ctx.(*request).finishWithoutBlocking(any(reply).(wire.Message), err) })
			return nil, errAsyncReply
		},
		direct: func(ctx context.Context, _ base.NodeID, request *Request) (*Reply, error) {
			w := waiters.Get().(*localWaiter[Reply])
			f(ctx, request, w.answer)
			select {
			case err := <-w.answered:
				reply := w.reply
				w.reply = nil
				waiters.Put(w)
				return reply, err
			case <-ctx.Done():
				return nil, context.Cause(ctx)
			}
		},
	})
}

// A localWaiter takes the answer to a node's call to itself.
type localWaiter[Reply any] struct {
	answer   func(*Reply, error)
	reply    *Reply
	answered chan error
}

func newLocalWaiter[Reply any]() *localWaiter[Reply] {
	w := &localWaiter[Reply]{answered: make(chan error, 1)}
	w.answer = func(reply *Reply, err error) {
		w.reply = reply
		w.answered <- err
	}
	return w
}

// finishWithoutBlocking sends the answer, and leaves that to a new goroutine if it could block.
func (r *request) finishWithoutBlocking(reply wire.Message, err error) {
	if err == nil {
		if _, err := r.in.outbox.offer(header{kind: kindReply, number: r.number}, reply); err == nil {
			r.in.sent.Store(true)
			repliesSent.Inc()
			r.in.end(r.number)
			return
		}
	}
	go r.finish(reply, err)
}
