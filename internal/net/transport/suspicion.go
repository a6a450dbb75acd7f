package transport

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"ledgerline/internal/base"
)

// This file is the node's failure detector. While this node awaits anything from a peer, it pings
// the peer in every tick in which nothing has arrived. Silence then has two consequences:
//
//   - After a few ticks the peer is suspected. Raft replaces it as a leader, and the calls of
//     fail-fast methods end, so that their callers can try another node. A wrong suspicion costs
//     a retry or an election, and it ends with the next byte from the peer.
//   - After deadTicks the connection fails, with all its calls and streams. Only then do the
//     peer's transactions lose their row locks.
//
// Both limits are raised while large messages stall the nodes (patience.go).
//
// The detector counts ticks rather than time, so that a pause of this node is not mistaken for
// silence of the peer.
const (
	tickInterval = 100 * time.Millisecond
	// A peer is suspected after minSuspectTicks of silence, or after more if it has lately come back
	// from a silence of similar length, as an overloaded machine does again and again.
	minSuspectTicks = 3
	marginTicks     = 2
	deadTicks       = 12
	// forgetTicks is how long such a silence is remembered.
	forgetTicks = 150
	// watchTicks is how long one call of Suspects keeps the pings going.
	watchTicks = 3

	// suspicionLifetime is how long after a connection's failure the next one inherits the suspicion.
	suspicionLifetime = 2 * time.Second
)

var errSilent = errors.New("the peer is silent")

// A silence measures how long a peer has sent nothing, and judges that by the peer's recent past.
type silence struct {
	ticks   int // of the present silence
	longest int // of the recent silences that ended
	age     int // ticks since longest was set
}

// end records that the peer was heard in this tick.
func (s *silence) end() {
	s.age++
	if s.ticks >= s.longest || s.age > forgetTicks {
		s.longest, s.age = s.ticks, 0
	}
	s.ticks = 0
}

// isSuspicious reports whether the present silence is unlike those that ended. One silent tick is
// normal, since only then is a ping sent.
func (s *silence) isSuspicious(extraTicks int) bool {
	return s.ticks >= max(minSuspectTicks+extraTicks, s.longest+marginTicks)
}

// A detector is the failure detector's state for one outbound connection.
type detector struct {
	// Only tick uses these.
	silence   silence
	connected bool

	unanswered atomic.Bool  // a one-way message was sent since the peer was last heard
	streams    atomic.Int32 // open ones, which rely on this connection to notice silence
	watched    atomic.Int32 // for how many more ticks somebody wants to know whether the peer is alive
	quiet      atomic.Bool  // nothing arrived in the last tick, though something was awaited
	suspected  atomic.Bool  // as of the last tick

	// previous is why the connection before this one failed, if that was just before this dial.
	previous error
	redialed bool // there was a connection before this one, however long ago
}

// Suspects reports whether a node seems to have failed: it has been silent for too long, or its
// connection has broken. The answer is only a hint. A caller that asks at least once in
// every two ticks keeps the node under watch, even if there is no other traffic.
// A node never suspects itself.
func (t *Transport) Suspects(node base.NodeID) bool {
	if node == t.cfg.Self {
		return false
	}
	o := t.connection(node)
	o.watched.Store(watchTicks)
	return o.ctx.Err() != nil || o.previous != nil && o.link.Load() == nil || o.isSilent(&o.suspected)
}

// Misses reports whether a node is suspected, or has been silent for a tick and so may soon be.
func (t *Transport) Misses(node base.NodeID) bool {
	if node == t.cfg.Self {
		return false
	}
	o := t.connection(node)
	return o.isSilent(&o.quiet) || t.Suspects(node)
}

// Suspicions signals that Suspects may have become true for some node. It has one receiver.
func (t *Transport) Suspicions() <-chan struct{} { return t.suspicions }

func (t *Transport) announceSuspicion() {
	select {
	case t.suspicions <- struct{}{}:
	default:
	}
}

// isSilent returns a verdict of the last tick, unless the peer has been heard since.
func (o *outbound) isSilent(verdict *atomic.Bool) bool {
	if !verdict.Load() {
		return false
	}
	l := o.link.Load()
	return l == nil || !l.received.Load()
}

// usable returns an error if a request should not wait on this connection.
func (o *outbound) usable(failFast bool) error {
	if o.ctx.Err() != nil {
		return notSent(context.Cause(o.ctx))
	}
	if o.link.Load() == nil && errors.Is(o.previous, errSilent) {
		return notSent(fmt.Errorf("node %d: %w", o.to, errSilent))
	}
	if failFast && o.isSilent(&o.suspected) {
		return o.suspicion(ErrNotSent)
	}
	return nil
}

// suspicion returns the error of a fail-fast call to a suspected peer. One that has not been
// heard since its last connection failed is more than suspected.
func (o *outbound) suspicion(outcome error) error {
	cause := ErrSuspected
	if o.redialed && o.link.Load() == nil {
		cause = errSilent
	}
	return fmt.Errorf("%w: node %d: %w", outcome, o.to, cause)
}

// tick advances the detector. A dial that is under way counts as silence, but has its own timeout.
func (o *outbound) tick() {
	if o.ctx.Err() != nil {
		return
	}
	l, watched := o.link.Load(), o.watched.Load() > 0
	if watched {
		o.watched.Add(-1)
	}
	if l != nil && !o.connected {
		o.connected, o.silence = true, silence{} // a slow dial says little about the peer, which may have been starting
		// A peer that answers the first dial after it was given up for silent had only stalled. If that were
		// forgotten, its next stalls would depose its leaders again, and a large commit might never end.
		if errors.Is(o.previous, errSilent) {
			o.silence.longest = deadTicks
			o.t.patience.noteStall()
		}
	}
	if l != nil && l.received.Load() {
		o.suspected.Store(false)
		o.quiet.Store(false)
		o.unanswered.Store(false)
		l.received.Store(false)
		if o.silence.ticks >= minSuspectTicks {
			o.t.patience.noteStall()
		}
		o.silence.end()
		return
	}
	if o.silence.ticks == 0 && !watched && !o.awaitsAnswer() {
		return
	}
	if self := o.t.cfg.Self; o.t.cfg.NoFalseSuspicion && !o.t.isCut(self, o.to) && !o.t.isCut(o.to, self) {
		o.outbox.signal(header{kind: kindPing})
		return
	}
	o.silence.ticks++
	o.quiet.Store(true)
	switch extra := o.t.patience.extraTicks(); {
	case l != nil && o.silence.ticks >= deadTicks+extra:
		o.fail(errSilent)
		return
	case o.silence.isSuspicious(extra):
		o.suspect()
	}
	o.outbox.signal(header{kind: kindPing})
}

// awaitsAnswer counts one-way messages too, because TCP alone would back off for minutes during a
// partition, and delay them long after it has healed.
func (o *outbound) awaitsAnswer() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.calls) > 0 || o.unanswered.Load() || o.streams.Load() > 0
}

// suspect ends the calls of fail-fast methods, and cancels them in case the peer is alive.
func (o *outbound) suspect() {
	if !o.suspected.Swap(true) {
		if o.connected {
			suspicions.Inc()
			slog.Info("a peer is silent", "node", o.to, "for", time.Duration(o.silence.ticks)*tickInterval)
		}
		o.t.announceSuspicion()
	}
	var abandoned []uint64
	o.mu.Lock()
	for number, c := range o.calls {
		if c.failFast {
			c.reply <- answer{abandoned: true}
			delete(o.calls, number)
			abandoned = append(abandoned, number)
		}
	}
	o.mu.Unlock()
	for _, number := range abandoned {
		o.outbox.signal(header{kind: kindCancel, number: number})
	}
}
