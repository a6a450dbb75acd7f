package transport

import (
	"bufio"
	"errors"
	"io"
	"sync"
	"sync/atomic"
)

var (
	errClockContradicted = errors.New("the peer's time is ahead of ours")
	errOutOfOrder        = errors.New("a batch came ahead of its turn")
	errTruncated         = errors.New("a datagram ends within a frame")
)

// A sequence numbers a connection's frames in each direction. A frame may come
// twice, by datagram and by the stream, and whichever is first is delivered.
type sequence struct {
	sent         uint64        // it goes with the outbox's turn
	acknowledged atomic.Uint64 // so many of those have been delivered

	delivering sync.Mutex
	end        end
	received   atomic.Uint64
}

// An end is the outbound or the inbound that a link's frames are for.
type end interface {
	// deliver acts on a frame. If that is a call, it is returned to be served.
	deliver(h header, message []byte) (*request, error)
	// noteDatagram is told of each. One that is not in order follows a loss, and is dropped.
	noteDatagram(inOrder bool)
	flush()
	fail(cause error)
}

// A batch is frames that leave together, behind room for their opening.
type batch struct {
	bytes   []byte
	frames  int
	repairs bool // it must go by the stream
}

// dispatch is for whoever has the outbox's turn. It sends a batch as a datagram,
// or else returns the bytes that are to be written to the stream.
func (l *link) dispatch(b batch) []byte {
	o := opening{first: l.sequence.sent, received: l.sequence.received.Load()}
	if c := l.t.clock.Load(); c != nil {
		o.stamp = (*c).Stamp()
	}
	l.sequence.sent += uint64(b.frames)
	if l.shortcut != nil {
		return l.shortcut.dispatch(l, o, b)
	}
	o.put(b.bytes)
	return b.bytes
}

// attach has the link's frames delivered to e. Datagrams are, until detach.
func (l *link) attach(e end) (detach func()) {
	l.sequence.end = e
	if l.shortcut == nil {
		return func() {}
	}
	return l.t.datagrams.Load().expect(l)
}

// A cursor follows the frames of a stream, or of one datagram.
type cursor struct {
	next     uint64 // the number of the frame to come
	streamed bool
}

// receive takes the frame at a cursor, and returns it if it is a call to be served.
func (l *link) receive(c *cursor, h header, message []byte) (*request, error) {
	s := &l.sequence
	s.delivering.Lock()
	defer s.delivering.Unlock()
	if h.kind == kindOpening {
		return nil, l.open(c, h, message)
	}
	if c.next++; c.next != s.received.Load()+1 {
		return nil, nil // it has come the other way
	}
	s.received.Store(c.next)
	return s.end.deliver(h, message)
}

// open moves a cursor to the start of a batch.
func (l *link) open(c *cursor, h header, message []byte) error {
	o, err := parseOpening(h, message)
	if err != nil {
		return err
	}
	if clock := l.t.clock.Load(); clock != nil && !(*clock).Witness(o.stamp) {
		return errClockContradicted
	}
	s := &l.sequence
	s.acknowledged.Store(max(s.acknowledged.Load(), o.received))
	c.next = o.first
	switch received := s.received.Load(); {
	case o.first > received:
		return errOutOfOrder
	case o.first == received && l.shortcut != nil:
		l.shortcut.learn(o, c.streamed)
	}
	return nil
}

// An intake is the source of the frames that come by a link's stream.
type intake struct {
	link   *link
	frames *bufio.Reader
	cursor cursor
}

func newIntake(l *link, stream io.Reader) *intake {
	return &intake{link: l, frames: bufio.NewReaderSize(stream, readBufferBytes), cursor: cursor{streamed: true}}
}

func (i *intake) nextCall() (*request, error) {
	for {
		h, message, err := readFrame(i.frames)
		if err != nil {
			return nil, err
		}
		if call, err := i.link.receive(&i.cursor, h, message); call != nil || err != nil {
			return call, err
		}
	}
}
