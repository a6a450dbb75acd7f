package transport

import (
	"context"
	"errors"

	"ledgerline/internal/wire"
)

// errAnswersLater is what the handler of HandleLater returns in place of a reply.
var errAnswersLater = errors.New("the answer comes later")

// HandleLater is HandleBriefly for an f whose reply waits for some event. Instead
// of waiting, f has answer called, once, by whichever goroutine sees the event.
// That never blocks, and no goroutine has to be woken for the reply.
func (m *Method[Request, Reply]) HandleLater(t *Transport, f func(ctx context.Context, request *Request, answer func(*Reply, error))) {
	t.handlers[m.id].Store(&handler{
		brief: true,
		call: func(ctx context.Context, _ NodeID, message []byte) (wire.Message, error) {
			decoded, err := decode[Request](message)
			if err != nil {
				return nil, err
			}
			f(ctx, decoded, func(reply *Reply, err error) { ctx.(*request).concludeAtOnce(any(reply).(wire.Message), err) })
			return nil, errAnswersLater
		},
		direct: func(ctx context.Context, _ NodeID, request *Request) (*Reply, error) {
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

// concludeAtOnce sends an answer, or if that may take waiting, has it sent.
func (r *request) concludeAtOnce(reply wire.Message, err error) {
	if err == nil {
		if _, err := r.in.outbox.offer(header{kind: kindReply, number: r.number}, reply); err == nil {
			r.in.spoke.Store(true)
			repliesSent.Inc()
			r.in.end(r.number)
			r.in.outbox.flush()
			return
		}
	}
	go func() {
		r.conclude(reply, err)
		r.in.outbox.flush()
	}()
}
