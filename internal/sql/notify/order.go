package notify

import (
	"context"
	"math"
	"slices"
	"time"

	"ledgerline/internal/base"
)

// A node writes a transaction's notifications only after its commit has freed its rows, so the next writer of a row can
// reach etcd first. Each notification therefore carries the timestamp of its commit, and each promise has a floor for
// each of its channels: no notification that the node still owes there has an earlier timestamp. A listener keeps its
// backlog in the order of the timestamps, and is sent only what is at or below the floors of all its channels.
//
// A node whose promise lacks a channel has no floor there, and needs none. Its next commit on that channel has the time
// confirmed after etcd has the intent, and so lies above every notification that etcd had by then.

// stampTimeout bounds the wait for the time quorum of a transaction that has only notified.
const stampTimeout = time.Second

// Pin comes before each attempt to commit. Until the intent ends, or Unpin, it holds the later notifications of others back.
func (i *Intent) Pin() {
	i.hub.mu.Lock()
	defer i.hub.mu.Unlock()
	i.pin()
}

func (i *Intent) pin() {
	if i.floor == 0 {
		i.floor, _ = i.hub.clock.Reached() // even without a sample, that is above all that has passed
		i.floor = max(i.floor, i.hub.idleFloor)
	}
}

// Unpin follows an attempt that has certainly failed. The transaction may now wait for a session that waits for a notification.
func (i *Intent) Unpin() {
	i.hub.mu.Lock()
	defer i.hub.mu.Unlock()
	i.floor = 0
}

// stamp returns the timestamp for the notifications of a transaction that has committed at a time, or at 0 if it has
// written nothing. That timestamp has passed, unless the time quorum is silent.
func (i *Intent) stamp(ctx context.Context, committed base.Timestamp) base.Timestamp {
	h := i.hub
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stampTimeout)
	defer cancel()
	if i.floor == 0 { // only the intent's own session writes it
		_ = h.clock.Confirm(ctx) // the transaction cannot fail any more, so the node's clock must then do
	}
	h.mu.Lock()
	i.pin()
	i.floor = max(i.floor, committed)
	at := i.floor
	h.mu.Unlock()
	_ = h.clock.WaitPast(ctx, at)
	return at
}

// floorOf returns the floor of some intents of this node.
func (h *Hub) floorOf(intents map[*Intent]bool) base.Timestamp {
	floor := base.Timestamp(math.MaxInt64)
	for i := range intents {
		if i.floor == 0 {
			floor = min(floor, h.idleFloor)
		} else {
			floor = min(floor, i.floor)
		}
	}
	return floor
}

// horizon returns the latest timestamp that the listener may be sent.
func (l *Listener) horizon() base.Timestamp {
	horizon := base.Timestamp(math.MaxInt64)
	for _, p := range l.hub.promises {
		for n, floor := range p.Floors {
			if floor < horizon && (p.Open[n] == anyChannel || l.channels[p.Open[n]]) {
				horizon = floor
			}
		}
	}
	return horizon
}

// placeFor returns how many of the backlog's notifications are at or below a timestamp.
func (l *Listener) placeFor(at base.Timestamp) int {
	place, _ := slices.BinarySearchFunc(l.backlog, at, func(n *Notification, at base.Timestamp) int {
		if n.At <= at {
			return -1
		}
		return 1
	})
	return place
}

// due returns how many of the backlog's notifications may be sent.
func (l *Listener) due() int { return l.placeFor(l.horizon()) }

// wakeListeners follows any change to the backlogs or the promises.
func (h *Hub) wakeListeners() {
	for l := range h.backlogged {
		if l.send != nil && !l.woken && l.due() > 0 {
			l.woken = true
			go l.drain()
		}
	}
	close(h.advanced)
	h.advanced = make(chan struct{})
}
