package transport

import (
	"context"
	"errors"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
)

// errAsyncReply is what the handler of HandleAsync returns in place of a reply.
var errAsyncReply = errors.New("the answer comes later")

// HandleAsync is Handle for an f whose reply depends on a later event. Instead of waiting, f
// arranges for the goroutine that sees the event to call answer, once. That call never blocks.
func (m *Method[Request, Reply]) HandleAsync(t *Transport, f func(ctx context.Context, request *Request, answer func(*Reply, error))) {
	t.handlers[m.id].Store(&handler{
		call: func(ctx context.Context, _ base.NodeID, message []byte) (wire.Message, error) {
			decoded, err := decode[Request](message)
			if err != nil {
				return nil, err
			}
			f(ctx, decoded, func(reply *Reply, err error) { ctx.(*request).finishWithoutBlocking(any(reply).(wire.Message), err) })
			return nil, errAsyncReply
		},
		direct: func(ctx context.Context, _ base.NodeID, request *Request) (*Reply, error) {
			var reply *Reply
			answered := make(chan error, 1)
			f(ctx, request, func(r *Reply, err error) { reply = r; answered <- err })
			select {
			case err := <-answered:
				return reply, err
			case <-ctx.Done():
				return nil, context.Cause(ctx)
			}
		},
	})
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
