package transport

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
)

// A machine that is slow but alive cannot judge that by itself: while it is starved of CPU it measures
// nothing, and it cannot tell its own slow network from its peers'. So its peers judge it. Each times
// pings to the few nodes that it is told to compare, and says in those pings whether the receiver is much
// slower than the median of the others. A node that most of its peers call slow then sheds the work that
// others depend on. A load that slows all nodes alike makes none of them slow.
//
// A timed ping carries its sending time as its number, and the verdict as its method. The pong returns
// the number. Version 2 ignores both and returns 0, so it is never judged.
const (
	// A tick has one round trip, and a peer is judged by those of its last few periods. Busy machines
	// are slow for a second or two all the time, and moving their leaderships would only add to that.
	periods, periodTicks = 3, 32
	// A peer is slow if its lasting delay exceeds slowFactor times the others' median tail, plus slowMargin.
	// Among dozens of machines of uneven speed, most would be slow beside the fastest.
	slowFactor, slowMargin = 2, 10 * time.Millisecond
	// A peer that stalls in bursts answers most pings quickly. It is slow if it has had minStalls separate delays
	// above slowFactor times the others' median worst, plus stallMargin.
	minStalls, stallMargin = 3, 50 * time.Millisecond
	// verdictLifetime is how long a peer's verdict counts.
	verdictLifetime = time.Second

	// A node that has shed its work may seem fast for that reason alone. So it goes on counting as slow
	// for a probation, which doubles each time that it turns out slow again soon afterwards.
	minProbation, maxProbation = 10 * time.Second, 10 * time.Minute
)

// The verdicts, in a timed ping's method field. Other pings have 0 there.
const (
	verdictFast = iota + 1
	verdictSlow
)

// A delayMeter holds the latest round trips of one connection.
type delayMeter struct {
	mu      sync.Mutex
	samples [periods * periodTicks]time.Duration
	count   int
}

// A delay summarizes a peer's round trips. It is zero until there are enough of them.
type delay struct {
	lasting time.Duration // what a quarter of them exceeded in every period
	tail    time.Duration // the 95th percentile of all
	stall   time.Duration // what minStalls separate delays have reached
	worst   time.Duration
}

func (m *delayMeter) add(roundTrip time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.samples[m.count%len(m.samples)] = roundTrip
	m.count++
}

func (m *delayMeter) delay() delay {
	m.mu.Lock()
	oldest, count := m.count%len(m.samples), m.count
	samples := slices.Concat(m.samples[oldest:], m.samples[:oldest])
	m.mu.Unlock()
	if count < len(samples) {
		return delay{}
	}
	lasting, stall := time.Duration(math.MaxInt64), recurringStall(samples)
	for period := range slices.Chunk(samples, periodTicks) {
		slices.Sort(period)
		lasting = min(lasting, period[periodTicks*3/4])
	}
	slices.Sort(samples)
	return delay{lasting: lasting, tail: samples[len(samples)*95/100], stall: stall, worst: samples[len(samples)-1]}
}

// recurringStall takes round trips in the order of their pings. One stall delays several in a row,
// so it counts only the peaks, each by its rise since the last low.
func recurringStall(samples []time.Duration) time.Duration {
	delays := make([]time.Duration, minStalls, len(samples))
	low := samples[0]
	for i := 1; i < len(samples); i++ {
		if samples[i] < samples[i-1] {
			delays, low = append(delays, samples[i-1]-low), samples[i]
		}
	}
	slices.Sort(delays)
	return delays[len(delays)-minStalls]
}

// judge returns a verdict on each of the given delays.
func judge(delays []delay) []uint8 {
	var tails, worst []time.Duration
	for _, d := range delays {
		if d != (delay{}) {
			tails, worst = append(tails, d.tail), append(worst, d.worst)
		}
	}
	slices.Sort(tails)
	slices.Sort(worst)
	median := (len(tails) - 1) / 2 // of the others, since a slow peer sorts after it
	verdicts := make([]uint8, len(delays))
	for i, d := range delays {
		verdicts[i] = verdictFast
		if len(tails) > 1 && (d.lasting > slowFactor*tails[median]+slowMargin || d.stall > slowFactor*worst[median]+stallMargin) {
			verdicts[i] = verdictSlow
		}
	}
	return verdicts
}

// Compare times one ping to each of some peers, and tells them how they have compared so far. It is
// meant to be called once a tick. diskDelay is how long this node's disk takes at present, which the
// peers add to their round trips to this node.
func (t *Transport) Compare(peers []base.NodeID, diskDelay time.Duration) {
	t.diskDelay.Store(int64(max(diskDelay, 0)))
	if len(peers) == 0 {
		return
	}
	// At a fixed phase, the pings could always miss the part of each period in which a CPU quota is spent.
	time.AfterFunc(rand.N(tickInterval), func() {
		connections, delays := make([]*outbound, len(peers)), make([]delay, len(peers))
		for i, peer := range peers {
			connections[i] = t.connection(peer)
			// A slow node calls no other slow. Its leaderships have gone to its peers, which may be
			// slower for that, and there would be nobody left to take theirs.
			if !t.Slow() {
				delays[i] = connections[i].meter.delay()
			}
		}
		for i, verdict := range judge(delays) {
			connections[i].outbox.signal(header{kind: kindPing, method: verdict, number: uint64(time.Since(t.started))})
		}
	})
}

// echo returns the number for the pong that answers a ping.
func (in *inbound) echo(ping header) uint64 {
	if ping.method == 0 {
		return 0
	}
	in.t.standing.note(in.link.peer, ping.method == verdictSlow, time.Now())
	return ping.number - min(uint64(in.t.diskDelay.Load()), ping.number-1)
}

func (o *outbound) notePong(echo uint64) {
	if echo != 0 {
		o.meter.add(time.Since(o.t.started) - time.Duration(echo))
	}
}

// A standing is what a node's peers say of its speed.
type standing struct {
	mu        sync.Mutex
	verdicts  map[base.NodeID]peerVerdict
	probation time.Duration
	slowUntil time.Time
}

type peerVerdict struct {
	slow bool
	at   time.Time
}

func (s *standing) note(peer base.NodeID, slow bool, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.verdicts == nil {
		s.verdicts = map[base.NodeID]peerVerdict{}
	}
	s.verdicts[peer] = peerVerdict{slow, now}
	accusers := 0
	for node, v := range s.verdicts {
		if now.Sub(v.at) > verdictLifetime {
			delete(s.verdicts, node)
		} else if v.slow {
			accusers++
		}
	}
	if accusers < 2 || accusers <= len(s.verdicts)/2 { // one accuser may itself be behind a slow link
		return
	}
	if sinceEnd := now.Sub(s.slowUntil); sinceEnd > 0 {
		s.probation = min(2*s.probation, maxProbation)
		if sinceEnd > s.probation {
			s.probation = minProbation
		}
		slowSpells.Inc()
		slog.Warn("this node answers much more slowly than its peers: it transfers its leaderships", "for_at_least", s.probation)
	}
	s.slowUntil = now.Add(s.probation)
}

func (s *standing) isSlow(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return now.Before(s.slowUntil)
}

// Slow reports whether this node's peers find it much slower than each other, or have done so lately.
func (t *Transport) Slow() bool { return t.standing.isSlow(time.Now()) || fault.On("net.judged-slow") }
