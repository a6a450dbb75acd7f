package transport

import (
	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
)

// maxInlineBytes is the size of the largest call that the reader decodes.
const maxInlineBytes = 16 << 10

// HandleInline lets a method's calls be served on their connection's reader, which saves them a goroutine and
// a context, and sends the replies to a batch of calls in one write. It comes after Handle or HandleAsync.
//
// f must not wait for a disk, a peer or a lock that may be held long. If it would have to, it reports false with
// nothing done, and the ordinary handler gets the request. That also gets large calls, and those of this node itself.
// If f reports true, someone must use the Answer, then or later.
func (m *Method[Request, Reply]) HandleInline(t *Transport, f func(from base.NodeID, request *Request, answer Answer[Reply]) (taken bool)) {
	h := *t.handlers[m.id].Load()
	h.inline = func(in *inbound, number uint64, request wire.Message) bool {
		return f(in.link.peer, any(request).(*Request), Answer[Reply]{in, number})
	}
	t.handlers[m.id].Store(&h)
}

// An Answer is the way back to the caller of an inline handler.
type Answer[Reply any] struct {
	in     *inbound
	number uint64
}

// Send ends the call, with the reply unless there is an error. Any goroutine may call it, once. It never blocks,
// and does not use the reply after it has returned.
func (a Answer[Reply]) Send(reply *Reply, err error) {
	if reply == nil && err == nil {
		reply = new(Reply)
	}
	in := a.in
	in.sent.Store(true)
	repliesSent.Inc()
	if err == nil {
		if _, err = in.outbox.offer(header{kind: kindReply, number: a.number}, any(reply).(wire.Message)); err == nil {
			in.owed.Add(-1)
			return
		}
	}
	var copied wire.Message
	if err == errQueueFull {
		copied, err = decodeMessage[Reply](wire.Marshal(any(reply).(wire.Message)))
	}
	go in.answerWhenPossible(a.number, copied, err)
}

func (in *inbound) answerWhenPossible(number uint64, reply wire.Message, err error) {
	defer in.owed.Add(-1)
	if err == nil {
		_, err = in.outbox.put(in.link.ctx, header{kind: kindReply, number: number}, reply)
	}
	if err != nil {
		in.outbox.put(in.link.ctx, header{kind: kindFailure, number: number}, in.link.newFailure(err))
	}
}

// tryInline reports whether the call has been taken by an inline handler.
func (in *inbound) tryInline(number uint64, h *handler, request wire.Message) bool {
	if in.owed.Load() >= maxCallsInProgress || !in.outbox.cork() {
		return false
	}
	in.corked = true
	in.owed.Add(1)
	if h.inline(in, number, request) {
		return true
	}
	in.owed.Add(-1)
	return false
}

// Read is how the reader gets more frames, once it has delivered all that it had. Their replies leave first.
func (in *inbound) Read(p []byte) (int, error) {
	if in.corked {
		in.corked = false
		in.outbox.uncork()
	}
	return in.link.Read(p)
}
