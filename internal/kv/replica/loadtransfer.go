package replica

import (
	"log/slog"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/ticker"
	"ledgerline/internal/kv/replica/loadbalance"
	"ledgerline/internal/storage/raftlog"
)

// The placement evens out preferred leaders by count. On top of that, a node that is much
// busier than a Raft peer transfers a leadership to it, as package loadbalance decides.
// The shard map is not involved. Loads travel in heartbeat responses, and a flag in
// MsgTimeoutNow tells the new leader not to return the leadership at once. The flag holds
// for one term, so after any failure the leadership goes back to the preferred leader.

const (
	// loadPeriod is how often a node measures its load.
	loadPeriod = 2 * time.Second
	// With more than bulkRequestBytes of log per request, the cost is in the bytes.
	// Followers write those too, so moving a leadership would not help.
	bulkRequestBytes = 4 << 10
)

// A Usage describes what the node has done since Config.Usage was last called.
type Usage struct {
	Busy       float64 // the fraction of CPU time that was in use, by any process
	Statements int64   // that clients sent to this node
	Transient  bool    // some of the time went to temporary work, such as an index build
}

// CountRequest counts a request to the leader, as part of the load that moves with the leadership.
func (g *Group) CountRequest() { g.served.Add(1) }

// A gauge measures a node's load.
type gauge struct {
	history loadbalance.History

	// As of the last reading:
	at      time.Time
	logEnd  raftlog.Position
	changes int64
}

// read measures the load since the last reading, and returns the request rate of each
// shard that the node leads. It clears the history if that would not predict the future.
func (m *gauge) read(h *Host) (rates map[*Group]float64) {
	usage, last := h.config.Usage(), *m
	m.at, m.logEnd, m.changes = time.Now(), h.log.End(), h.leaderChanges.Load()
	seconds, requests := m.at.Sub(last.at).Seconds(), int64(0)
	rates = map[*Group]float64{}
	h.eachGroup(func(g *Group) {
		if served := g.served.Swap(0); g.leading() {
			rates[g], requests = float64(served)/seconds, requests+served
		}
	})
	work := usage.Statements + requests
	bulk := m.logEnd-last.logEnd > raftlog.Position(max(bulkBytes, work*bulkRequestBytes))
	if usage.Transient || bulk || m.changes != last.changes || last.at.IsZero() {
		m.history = nil
		return rates
	}
	m.history.Add(loadbalance.Load{Percent: max(1, uint32(100*usage.Busy)), Work: uint32(float64(work) / seconds)})
	return rates
}

// advertisedLoad returns the load that this node puts in its heartbeat responses.
func (h *Host) advertisedLoad() loadbalance.Load {
	if l := h.advertised.Load(); l != nil {
		return *l
	}
	return loadbalance.Load{}
}

// keepBalancingLoad transfers at most one leadership at a time. Both nodes then measure their loads
// afresh, and take part in no other load-based transfer until they have.
func (h *Host) keepBalancingLoad() {
	var meter gauge
	var surplus loadbalance.Surplus
	for range ticker.Every(h.ctx, loadPeriod) {
		rates := meter.read(h)
		own, advertised := meter.history.Bounds()
		h.advertised.Store(&advertised)
		leaders.Set(float64(len(rates)))
		var candidates []loadbalance.Transfer
		if own.Known() {
			h.eachGroup(func(g *Group) { candidates = append(candidates, g.leadership.loadTransfers(rates[g])...) })
		}
		h.busyShard.Store(nil)
		if shard, tooBusy := surplus.Observe(own, candidates); tooBusy {
			h.busyShard.Store(&shard)
		}
		if t, found := loadbalance.Choose(own, candidates); found {
			h.withGroup(t.Shard, func(g *Group) { g.leadership.transferForLoad(t, own) })
		}
	}
}

// TakeBusyShard returns a shard that has long saturated this node, and of which only a part could move to a peer.
func (h *Host) TakeBusyShard() (base.ShardID, bool) {
	if shard := h.busyShard.Swap(nil); shard != nil {
		return *shard, true
	}
	return 0, false
}

// noteLeadershipChange withdraws the advertised load, which no longer holds.
func (h *Host) noteLeadershipChange() {
	leadershipChanges.Inc()
	h.leaderChanges.Add(1)
	h.advertised.Store(nil)
}

// leadsForLoad reports whether this term began with a load-based transfer to this replica. It needs g.mu.
func (g *Group) leadsForLoad() bool { return g.state.Term == g.loadTransferTerm }

// mayTransferForLoad reports whether the replica leads, and reconcile has nothing to do for it.
func (l *leadership) mayTransferForLoad(wanted []base.NodeID, now int64) bool {
	g := l.group
	return g.leading() && now >= l.nextTransfer && l.couldElect(now) && len(g.applied.learners) == 0 &&
		(wanted[0] == g.host.self || g.leadsForLoad())
}

// loadTransfers returns the transfers that are possible now, for a shard with the given request rate.
func (l *leadership) loadTransfers(rate float64) (candidates []loadbalance.Transfer) {
	g := l.group
	wanted, now := g.host.config.Placement.Replicas(g.shard), g.host.ticks.Load()
	if !l.mayTransferForLoad(wanted, now) {
		return nil
	}
	for _, node := range wanted {
		if load := l.followers[node].load; load.Known() && slices.Contains(g.applied.voters, node) && l.keepsUp(node, now) {
			candidates = append(candidates, loadbalance.Transfer{Shard: g.shard, Rate: rate, To: node, Load: load, ToPreferred: node == wanted[0]})
		}
	}
	return candidates
}

func (l *leadership) transferForLoad(t loadbalance.Transfer, own loadbalance.Load) {
	g := l.group
	if now := g.host.ticks.Load(); l.mayTransferForLoad(g.host.config.Placement.Replicas(g.shard), now) {
		slog.Info("transferring leadership to balance load", "shard", g.shard, "to", t.To, "requests_per_second", int(t.Rate),
			"percent_here", own.Percent, "percent_there", t.Load.Percent)
		loadBasedTransfers.Inc()
		l.transferTo(t.To, now)
		l.lastTransferForLoad = !t.ToPreferred
	}
}
