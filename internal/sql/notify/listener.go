package notify

import (
	"slices"
	"sync"

	"ledgerline/internal/base/pgerr"
)

// A Listener is a session that has run LISTEN. Its notifications wait until it is outside a transaction.
type Listener struct {
	// Authorize, if it is set before the first Change, says whether the user may still hear a database. An error disconnects it.
	Authorize func(database uint32) error

	hub       *Hub
	terminate func(*pgerr.Error)
	sending   sync.Mutex // held from taking the backlog until that is sent

	// The Hub's mutex guards these.
	channels map[Channel]bool
	backlog  []*Notification // in the order of their timestamps
	bytes    int
	send     func([]*Notification) // nil while it is paused
	woken    bool                  // a goroutine is about to take the backlog
}

// NewListener returns one that is paused. terminate ends its connection, and must not block.
func (h *Hub) NewListener(terminate func(*pgerr.Error)) *Listener {
	return &Listener{hub: h, terminate: terminate, channels: map[Channel]bool{}}
}

// A Change adds a channel, or removes one. An empty name stands for all.
type Change struct {
	Channel
	Listens bool
}

// Change makes a transaction's changes at once. What waits on a channel that it ends up with stays.
func (l *Listener) Change(changes ...Change) {
	l.hub.mu.Lock()
	defer l.hub.mu.Unlock()
	for _, c := range changes {
		if c.Listens {
			l.listen(c.Channel)
		} else {
			l.unlisten(c.Channel)
		}
	}
	for _, n := range l.take(len(l.backlog)) {
		if l.channels[n.Channel] {
			l.add(n)
		}
	}
}

func (l *Listener) listen(c Channel) {
	h := l.hub
	if h.listeners[c] == nil {
		h.listeners[c] = map[*Listener]bool{}
	}
	h.listeners[c][l], l.channels[c] = true, true
}

func (l *Listener) unlisten(removed Channel) {
	for c := range l.channels {
		if c != removed && removed.Name != "" {
			continue
		}
		delete(l.channels, c)
		delete(l.hub.listeners[c], l)
		if len(l.hub.listeners[c]) == 0 {
			delete(l.hub.listeners, c)
		}
	}
}

// Channels returns their names, in order.
func (l *Listener) Channels() (names []string) {
	l.hub.mu.Lock()
	defer l.hub.mu.Unlock()
	for c := range l.channels {
		names = append(names, c.Name)
	}
	slices.Sort(names)
	return names
}

// Resume sends what has been waiting. Until Pause, other goroutines then call send, one at a time.
func (l *Listener) Resume(send func([]*Notification)) {
	l.hub.mu.Lock()
	l.send = send
	l.hub.mu.Unlock()
	l.drain()
}

// Pause keeps later notifications back.
func (l *Listener) Pause() {
	l.hub.mu.Lock()
	defer l.hub.mu.Unlock()
	l.send = nil
}

func (l *Listener) drain() {
	l.sending.Lock()
	defer l.sending.Unlock()
	var items []*Notification
	l.hub.mu.Lock()
	send := l.send
	if send != nil {
		items = l.take(l.due())
	}
	l.woken = false
	l.hub.mu.Unlock()
	for i := 0; i < len(items) && l.Authorize != nil; i++ {
		if err := l.Authorize(items[i].Database); err != nil {
			l.hub.mu.Lock()
			defer l.hub.mu.Unlock()
			l.disconnect(pgerr.From(err))
			return
		}
	}
	if len(items) > 0 {
		send(items)
	}
}

func (l *Listener) add(n *Notification) {
	l.backlog, l.bytes = slices.Insert(l.backlog, l.placeFor(n.At), n), l.bytes+n.Bytes()
	l.hub.backlogBytes += n.Bytes()
	l.hub.backlogged[l] = true
}

// take removes the first notifications from the backlog.
func (l *Listener) take(count int) (items []*Notification) {
	items, l.backlog = l.backlog[:count], slices.Clone(l.backlog[count:])
	for _, n := range items {
		l.bytes -= n.Bytes()
		l.hub.backlogBytes -= n.Bytes()
	}
	if len(l.backlog) == 0 {
		l.backlog = nil
		delete(l.hub.backlogged, l)
	}
	return items
}

// Disconnect ends the connection of one that may have missed a notification.
func (l *Listener) Disconnect() {
	l.hub.mu.Lock()
	defer l.hub.mu.Unlock()
	l.disconnect(errMissed)
}

func (l *Listener) disconnect(cause *pgerr.Error) {
	l.unlisten(Channel{})
	l.take(len(l.backlog))
	l.terminate(cause)
}

var errBehind = pgerr.New(pgerr.ProgramLimitExceeded, "terminating connection because too many notifications wait for it").
	WithHint("A session that listens must end its transactions, and read from its connection.")

// minBacklog is what any listener may have waiting, however many there are. They share a notification, which counts for each.
const minBacklog = 2 * maxBatchBytes

func (h *Hub) distribute(items []*Notification) {
	for _, n := range items {
		for l := range h.listeners[n.Channel] {
			l.add(n)
			if h.backlogBytes > h.budget && l.bytes > minBacklog {
				l.disconnect(errBehind)
			}
		}
	}
}

func (h *Hub) eachListener(visit func(*Listener)) {
	for _, listeners := range h.listeners {
		for l := range listeners {
			visit(l)
		}
	}
}
