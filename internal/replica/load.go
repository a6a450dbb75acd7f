package replica

import (
	"slices"
	"time"

	"ledgerline/internal/raftlog"
	"ledgerline/internal/wire"
)

const (
	// A node knows its load once it has steadyPeriods readings in a row, a
	// loadPeriod apart, between which it has led the same shards.
	loadPeriod    = 2 * time.Second
	steadyPeriods = 2

	// With more than bulkRequestBytes in the log for each request, the cost is in
	// the bytes. Followers have those too, so it is no matter who leads.
	bulkRequestBytes = 4 << 10
)

// A Usage is what the rest of the node says of the time since it was last asked.
type Usage struct {
	Busy       float64 // the part of the processors' time that was taken, by anything
	Statements int64   // that clients sent to this node
	Transient  bool    // some of the time went to work that will pass, such as a build
}

// A load is how busy a node is. The zero load is not known.
type load struct {
	percent uint32 // of its processors' time; at least 1
	work    uint32 // statements, and requests to the shards that it leads, in a second
}

func (l load) known() bool { return l.percent > 0 }

// Wire implements wire.Message.
func (l *load) Wire(c *wire.Codec) {
	wire.Uint(c, &l.percent)
	wire.Uint(c, &l.work)
}

// Served counts a request to the leader, toward the load that goes with the lead.
func (g *Group) Served() { g.served.Add(1) }

// A gauge keeps a node's latest loads.
type gauge struct {
	recent []load // the newest last

	// As of the last reading:
	at      time.Time
	logEnd  raftlog.Position
	changes int64
}

// read adds the load since the last reading, and returns how many requests a second
// each shard has had. It forgets the loads that say nothing of the time to come.
func (m *gauge) read(h *Host) (rates map[*Group]float64) {
	usage, last := h.config.Usage(), *m
	m.at, m.logEnd, m.changes = time.Now(), h.log.End(), h.leadChanges.Load()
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
		m.recent = nil
		return rates
	}
	m.recent = append(m.recent, load{percent: max(1, uint32(100*usage.Busy)), work: uint32(float64(work) / seconds)})
	m.recent = m.recent[max(0, len(m.recent)-steadyPeriods):]
	return rates
}

// bounds returns the least and the most of the latest loads. A node judges itself
// by the one and is judged by the other, so that a burst or a lull moves nothing.
func (m *gauge) bounds() (least, most load) {
	if len(m.recent) < steadyPeriods {
		return load{}, load{}
	}
	byPercent := func(a, b load) int { return int(a.percent) - int(b.percent) }
	return slices.MinFunc(m.recent, byPercent), slices.MaxFunc(m.recent, byPercent)
}

// loadToTell returns what the node tells its peers.
func (h *Host) loadToTell() load {
	if l := h.toldLoad.Load(); l != nil {
		return *l
	}
	return load{}
}
