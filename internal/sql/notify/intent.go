package notify

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
)

const (
	// term is how far ahead a write sets its node's deadline. A node that is silent for so long counts as lost.
	term          = 15 * time.Second
	renewInterval = time.Second
	// maxOpen bounds the channels that one write names. Further intents are for anyChannel.
	maxOpen = 128
)

// anyChannel stands for all of them.
var anyChannel Channel

var errNoIntent = pgerr.New(pgerr.CannotConnectNow, "cannot NOTIFY while the cluster's control plane is unavailable")

// A promise says that a node may owe notifications on some channels, for commits no later than a deadline.
type promise struct {
	Open     []Channel `json:",omitempty"`
	Deadline base.Timestamp
	Floors   []base.Timestamp `json:",omitempty"` // one for each of Open, since wire.V8: see order.go
}

// An Intent is that of one transaction to notify. It ends with one of Publish, Withdraw and Abandon.
type Intent struct {
	hub      *Hub
	channel  Channel
	after    uint64         // the last batch that does not cover it
	deadline base.Timestamp // the last that Deadline has returned
	floor    base.Timestamp // 0 unless it is pinned
}

// Intend comes before the commit of a transaction that has notifications.
func (h *Hub) Intend(items []*Notification) *Intent {
	channel := items[0].Channel
	if slices.ContainsFunc(items, func(n *Notification) bool { return n.Channel != channel }) {
		channel = anyChannel
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.intend(channel)
}

func (h *Hub) intend(channel Channel) *Intent {
	if h.open[channel] == nil && len(h.open) >= maxOpen {
		channel = anyChannel
	}
	if h.open[channel] == nil {
		h.open[channel] = map[*Intent]bool{}
	}
	i := &Intent{hub: h, channel: channel, after: h.taken}
	h.open[channel][i] = true
	return i
}

// close takes the intent out of the node's promise. The caller holds the Hub's mutex.
func (i *Intent) close() {
	open := i.hub.open
	delete(open[i.channel], i)
	if len(open[i.channel]) == 0 {
		delete(open, i.channel)
	}
}

// Deadline waits until etcd has the intent, and returns the latest timestamp that its commit may have.
// needed is how long the commit expects to take, or 0 if that is short.
func (i *Intent) Deadline(ctx context.Context, needed time.Duration) (base.Timestamp, error) {
	h := i.hub
	now, err := h.clock.Now()
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, term, errNoIntent)
	defer cancel()
	least := now.Latest.Add(max(needed, term/2))
	for {
		h.mu.Lock()
		if h.stored > i.after && h.storedDeadline >= least {
			i.deadline = h.storedDeadline
			h.mu.Unlock()
			return i.deadline, nil
		}
		if h.taken == i.after || h.deadline < least || h.taken == h.stored { // or else the write under way will do
			h.deadline = max(h.deadline, least)
			h.tail(0)
		}
		wrote := h.wrote
		h.mu.Unlock()
		if !await(ctx, wrote) {
			return 0, context.Cause(ctx)
		}
	}
}

// Withdraw follows a commit that has certainly failed.
func (i *Intent) Withdraw() { i.hub.enqueue(nil, i) }

// Abandon follows a commit whose outcome is unknown. Listeners are disconnected only once it can no longer happen,
// so that one that comes back and reads its tables misses nothing.
func (i *Intent) Abandon() {
	i.hub.mu.Lock()
	defer i.hub.mu.Unlock()
	i.hub.abandoned = append(i.hub.abandoned, i)
}

// inherit takes over the promise of the node's previous process, which the first write hides from watches that begin later.
func (h *Hub) inherit(ctx context.Context) error {
	reply, err := h.plane.Get(ctx, h.key())
	if err != nil || len(reply.Kvs) == 0 {
		return err
	}
	h.revision = reply.Kvs[0].ModRevision
	var p promise
	if json.Unmarshal(reply.Kvs[0].Value, &p) != nil || h.hasPassed(p.Deadline) {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, channel := range p.Open {
		i := h.intend(channel)
		i.deadline, h.deadline = p.Deadline, max(h.deadline, p.Deadline)
		h.abandoned = append(h.abandoned, i)
	}
	return nil
}

func (h *Hub) hasPassed(t base.Timestamp) bool {
	now, err := h.clock.Now()
	return err == nil && now.Earliest > t
}

// keepTime renews this node's promise, and acts on deadlines, until ctx ends.
func (h *Hub) keepTime(ctx context.Context) {
	for async.Sleep(ctx, renewInterval) {
		h.mu.Lock()
		if len(h.open) > 0 {
			h.tail(0)
		}
		waiting := len(h.abandoned)+len(h.promises) > 0
		h.mu.Unlock()
		if !waiting {
			continue
		}
		if now, err := h.clock.Now(); err == nil && h.clock.WaitPast(ctx, now.Earliest) == nil {
			h.expire(now.Earliest)
		}
	}
}

func (h *Hub) expire(passed base.Timestamp) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.abandoned = slices.DeleteFunc(h.abandoned, func(i *Intent) bool {
		if i.deadline > passed {
			return false
		}
		b := h.tail(0)
		b.closes = append(b.closes, i.close)
		if !slices.Contains(b.Lost, i.channel) {
			b.Lost = append(b.Lost, i.channel)
		}
		return true
	})
	for process, p := range h.promises {
		if p.Deadline <= passed {
			delete(h.promises, process)
			h.disconnect(p.Open)
		}
	}
	h.wakeListeners()
}

func (h *Hub) disconnect(channels []Channel) {
	for _, channel := range channels {
		if channel == anyChannel {
			h.eachListener(func(l *Listener) { l.disconnect(errMissed) })
		}
		for l := range h.listeners[channel] {
			l.disconnect(errMissed)
		}
	}
}
