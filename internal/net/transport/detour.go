package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/ticker"
)

// A large cluster always has some link that is cut, between two nodes that are both sound. So a node that cannot reach
// a peer looks for a detour: a stream to a third node, which copies its bytes to and from a socket of its own to the peer.
// The usual handshake, frames and pings run inside. The failure detector thus judges the whole path, and
// no layer above need know. The third node always dials directly, so a detour has one hop and no loop.
//
// The search runs in the background after a connection has failed, so that a dead peer's callers hear of it as soon as ever.
// It takes a detour only if a direct dial still fails after the peer has answered that way. A peer that is only slow is
// slow on both. While the detour lasts, the node keeps trying the direct way. Once that works it takes all new traffic,
// and the detour ends when its last call and stream have.
const (
	// detourCandidates is how many third nodes one search tries, all at once.
	detourCandidates = 3
	// maxSearches bounds a node's searches, each of which counts for at least minSearchPause. Most are for
	// peers that are dead, and a lost zone has hundreds. The pause between those for one peer doubles.
	maxSearches                    = 4
	minSearchPause, maxSearchPause = 500 * time.Millisecond, 4 * time.Second
	// directGrace is how long the direct dial may take after the peer has answered through a third node.
	directGrace = 500 * time.Millisecond
	// directRetryPause comes before each try of the direct way.
	directRetryPause = time.Second
)

// forwardStream begins with the ID of the node to which the rest is to go.
var forwardStream = NewStream(115, "transport.forward")

var errDetourEnded = errors.New("the direct link is back")

// searches says when a node may look for a detour.
type searches struct {
	mu      sync.Mutex
	running int
	peers   map[base.NodeID]searchPause // those that have not been reached since a search
}

type searchPause struct {
	length time.Duration
	until  time.Time
}

// begin reports whether a search may begin now. If so, end must follow.
func (s *searches) begin(to base.NodeID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running == maxSearches || time.Now().Before(s.peers[to].until) {
		return false
	}
	s.running++
	length := min(max(2*s.peers[to].length, minSearchPause), maxSearchPause)
	s.peers[to] = searchPause{length, time.Now().Add(length)}
	return true
}

func (s *searches) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running--
}

func (s *searches) reached(to base.NodeID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.peers, to)
}

// suggestsCut reports whether a cut link would explain the failure of a connection.
func (o *outbound) suggestsCut() bool {
	cause := context.Cause(o.ctx)
	if _, refused := errors.AsType[handshakeResult](cause); refused || errors.Is(cause, errDetourEnded) {
		return false
	}
	return o.link.Load() == nil || o.via != 0 || errors.Is(cause, errSilent)
}

// seekDetour gives a peer a connection through a third node, if it has none and only the direct way is at fault.
func (t *Transport) seekDetour(to base.NodeID) {
	if to == t.cfg.Self || t.cfg.MayDetour == nil || t.Closed() || !t.cfg.MayDetour() {
		return
	}
	if t.latest(to).isConnected() || !t.searches.begin(to) {
		return
	}
	defer t.searches.end()
	defer async.Sleep(t.ctx, minSearchPause)
	l, via := t.dialThroughAny(to)
	if l == nil {
		return
	}
	ctx, cancel := context.WithTimeout(t.ctx, directGrace)
	defer cancel()
	if _, err := t.dial(ctx, 0, to, 0); err == nil {
		l.Close()
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	current := t.outbound[to]
	if current.isConnected() {
		l.Close()
		return
	}
	current.fail(errSilent)
	t.replace(to, via, l)
	detours.Inc()
	slog.Warn("the link to a peer is cut: its traffic goes through another node", "node", to, "through", via)
}

func (o *outbound) isConnected() bool { return o.ctx.Err() == nil && o.link.Load() != nil }

// dialThroughAny returns the first link that some third node makes to a peer, or nil.
func (t *Transport) dialThroughAny(to base.NodeID) (*link, base.NodeID) {
	type result struct {
		link *link
		via  base.NodeID
	}
	candidates := t.thirdNodes(to)
	results := make(chan result, len(candidates))
	for _, via := range candidates {
		t.running.Go(func() {
			l, _ := t.dial(t.ctx, via, to, 0)
			results <- result{l, via}
		})
	}
	for left := len(candidates); left > 0; left-- {
		if first := <-results; first.link != nil {
			t.running.Go(func() {
				for range left - 1 {
					if spare := <-results; spare.link != nil {
						spare.link.Close()
					}
				}
			})
			return first.link, first.via
		}
	}
	return nil, 0
}

// thirdNodes draws a few of the peers that this node is in direct touch with.
func (t *Transport) thirdNodes(to base.NodeID) []base.NodeID {
	inTouch := map[base.NodeID]bool{}
	t.mu.RLock()
	for in := range t.inbound {
		inTouch[in.link.peer] = true
	}
	for node, o := range t.outbound {
		inTouch[node] = o.isConnected() && o.via == 0 && !o.isSilent(&o.suspected)
	}
	t.mu.RUnlock()
	nodes := slices.DeleteFunc(slices.Sorted(maps.Keys(inTouch)), func(node base.NodeID) bool {
		return !inTouch[node] || node == to || node == t.cfg.Self
	})
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:min(len(nodes), detourCandidates)]
}

// openThrough is open by way of a third node.
func (t *Transport) openThrough(ctx context.Context, via, to base.NodeID) (*link, error) {
	hop, err := t.connect(ctx, 0, via, forwardStream.id)
	if err != nil {
		return nil, err
	}
	return t.newLink(ctx, hop, to), binary.Write(hop, binary.BigEndian, to)
}

// forward serves forwardStream, until either end closes its socket.
func (t *Transport) forward(ctx context.Context, _ base.NodeID, near net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { near.Close() })
	timer := time.AfterFunc(dialTimeout, cancel)
	var to base.NodeID
	if binary.Read(near, binary.BigEndian, &to) != nil {
		return
	}
	far, err := t.open(ctx, to)
	timer.Stop()
	if err != nil {
		return
	}
	t.running.Go(func() {
		defer cancel()
		_, _ = io.Copy(far, near) // the ends see the failure for themselves
	})
	_, _ = io.Copy(near, far)
}

// seekDirect runs beside a detour, and ends it once the direct way works.
func (o *outbound) seekDirect() {
	for t := o.t; async.Sleep(o.ctx, directRetryPause); o.stillCut.Store(true) {
		l, err := t.dial(t.ctx, 0, o.to, 0)
		if err != nil {
			continue
		}
		t.mu.Lock()
		current := t.outbound[o.to] == o
		if current {
			t.replace(o.to, 0, l)
		}
		t.mu.Unlock()
		if !current {
			l.Close()
			return
		}
		slog.Info("the link to a peer is back", "node", o.to)
		o.drain()
		return
	}
}

// drain watches a connection that has been replaced, and ends it once it has been idle for a while.
func (o *outbound) drain() {
	idle := 0
	for range ticker.Every(o.ctx, tickInterval) {
		idle++
		if o.awaitsAnswer() {
			idle = 0
		}
		o.tick()
		if idle == deadTicks {
			o.fail(errDetourEnded)
		}
	}
}

// IsDetoured reports whether the traffic to a node goes through another at present.
func (t *Transport) IsDetoured(node base.NodeID) bool {
	o := t.latest(node)
	return o != nil && o.via != 0 && o.isConnected()
}

// CutLinks returns the peers that this node reaches only through another, and has since failed again to reach directly.
func (t *Transport) CutLinks() (peers []base.NodeID) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for node, o := range t.outbound {
		if o.stillCut.Load() && o.isConnected() && !o.isSilent(&o.suspected) {
			peers = append(peers, node)
		}
	}
	slices.Sort(peers)
	return peers
}
