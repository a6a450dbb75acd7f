package transport

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"ledgerline/internal/fault"
	"ledgerline/internal/socket"
)

const (
	// maxDatagramBytes fits a packet on any path that carries IPv6 or QUIC.
	maxDatagramBytes = 1200
	// maxCopies bounds the datagrams that a connection has sent and not had acknowledged.
	maxCopies = 16
	// A connection with more than busyBatches in a tick keeps to its stream. TCP's
	// acknowledgements then ride on data, and the stream has a reader to itself.
	busyBatches = 128
	// confirmTicks is how long the acknowledgement of a datagram is left to ride on
	// other traffic, if no call is waiting.
	confirmTicks = 5
)

// A shortcut sends a connection's small batches as datagrams.
//
// It has no timer and sends no acknowledgement of its own. Each opening says how
// many frames have come. Until one covers a datagram its copy is kept, and the next
// write to the stream begins with those copies. So the stream never has a gap, and
// a loss is mended by any ping and its pong. A caller pings if its reply is a tick
// late, or if either end sees that a datagram was skipped.
//
// Datagrams do not slow down for a congested path, so they leave it instead. After
// a loss, and at the start, the stream is used until a probe has got through.
type shortcut struct {
	token token // on the datagrams that it sends

	hears     atomic.Bool // the peer's last datagram arrived, as far as is known
	peerHears atomic.Bool // and so did ours

	batches, lastBatches atomic.Int32  // in this tick, and in the one before
	latest               atomic.Uint64 // the last frame that left in a datagram
	quietTicks           int           // since the last batch; only tick uses it

	// The rest goes with the outbox's turn.
	route    *socket.Route
	streamed uint64 // the stream carries the frames up to this one
	copies   []byte
	kept     []kept // one for each batch in copies
	datagram []byte
}

type kept struct {
	through uint64 // its last frame
	bytes   int
}

// dispatch is link.dispatch, given the batch's opening.
func (s *shortcut) dispatch(l *link, o opening, b batch) []byte {
	acknowledged := l.sequence.acknowledged.Load()
	s.forget(acknowledged)
	if s.hears.Load() {
		o.flags = flagHears
	}
	nth := s.batches.Add(1)
	switch {
	case max(nth, s.lastBatches.Load()) > busyBatches:
	case l.t.isCut(l.t.cfg.Self, l.peer) || fault.On("net.delay"): // the stream is what a test holds up
	case !s.peerHears.Load():
		if nth == 1 {
			s.send(nil)
		}
	case b.repairs || tokenBytes+len(b.bytes) > maxDatagramBytes || len(s.kept) == maxCopies:
	case s.streamed > acknowledged: // a datagram could overtake the stream
	default:
		marked := o
		marked.flags |= flagDatagram
		if marked.put(b.bytes); s.send(b.bytes) {
			s.copies, s.kept = append(s.copies, b.bytes...), append(s.kept, kept{l.sequence.sent, len(b.bytes)})
			s.latest.Store(l.sequence.sent)
			return nil
		}
	}
	o.put(b.bytes)
	if s.streamed = l.sequence.sent; len(s.kept) > 0 {
		b.bytes = slices.Concat(s.copies, b.bytes)
		s.forget(s.streamed)
	}
	return b.bytes
}

// forget drops the copies of the frames up to the given one.
func (s *shortcut) forget(through uint64) {
	n, bytes := 0, 0
	for ; n < len(s.kept) && s.kept[n].through <= through; n++ {
		bytes += s.kept[n].bytes
	}
	s.kept, s.copies = slices.Delete(s.kept, 0, n), slices.Delete(s.copies, 0, bytes)
}

// send sends a batch or, given none, a probe.
func (s *shortcut) send(batch []byte) bool {
	s.datagram = append(binary.BigEndian.AppendUint64(s.datagram[:0], uint64(s.token)), batch...)
	if !s.route.Send(s.datagram) {
		return false
	}
	writes.Inc()
	datagramsSent.Inc()
	bytesSent.Add(float64(len(s.datagram)))
	return true
}

// learn is shown the opening of each batch that is new.
func (s *shortcut) learn(o opening, streamed bool) {
	s.peerHears.Store(o.flags&flagHears != 0)
	if streamed && o.flags&flagDatagram != 0 {
		datagramsMissed.Inc()
		s.hears.Store(false)
	}
}

// tick reports whether the last datagram has gone unacknowledged for so long that
// the peer should be asked. s may be nil.
func (s *shortcut) tick(acknowledged uint64) (overdue bool) {
	if s == nil {
		return false
	}
	batches := s.batches.Swap(0)
	s.lastBatches.Store(batches)
	if s.quietTicks++; batches > 0 {
		s.quietTicks = 0
	}
	return s.quietTicks >= confirmTicks && s.latest.Load() > acknowledged
}
