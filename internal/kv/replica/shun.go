package replica

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/promauto"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/net/transport"
)

// A replica that restarts waits for every other voter, since any of them may be the only witness of what
// it has forgotten. While a zone is lost, each crash would therefore stop shards. So a node shuns a peer
// that has long been silent:
//
//  1. It drops every Raft message to and from that peer.
//  2. For each shard of three voters that they share, it makes sure that its own term and log are on its disk,
//     and that the third voter has stored no less. The peer is then the only witness of nothing.
//  3. It records those shards in etcd. After a crash, their replicas do not wait for that peer: see quorum.go.
//
// When the peer answers again, the node takes it out of the record, and only then stops dropping its messages.
// The peer keeps its vote throughout, so with either of the others it is a majority again.

const (
	// shunTicks is the silence after which a peer is shunned. It is longer than most restarts.
	shunTicks = 50
	// shunInterval is the pause between two looks at the peers, and bounds the delay for one that returns.
	shunInterval = 250 * time.Millisecond
	// vouchTimeout bounds a call of vouchMethod.
	vouchTimeout = 2 * time.Second
)

// A ShunRecord lists the peers without which one node's replicas may recover.
type ShunRecord struct {
	Excused map[base.ShardID]base.NodeID
	Version int64 // changes with every write
}

func (r ShunRecord) peers() []base.NodeID { return union(slices.Collect(maps.Values(r.Excused))) }

// A ShunStore keeps one node's ShunRecord beside its disk epoch. Both methods are linearizable.
type ShunStore interface {
	// LoadShunned tries until ctx ends.
	LoadShunned(ctx context.Context) (ShunRecord, error)
	// ReplaceShunned writes a record if the stored one has its version, and no disk epoch above the given
	// one has been reported. It tries once. After an error the write may still take effect.
	ReplaceShunned(ctx context.Context, record ShunRecord, epoch uint64) error
}

// A shunning is what a node goes by. It is replaced whole.
type shunning struct {
	peers   []base.NodeID                // all that the record names, or may come to name
	excused map[base.ShardID]base.NodeID // a part of the record
}

func (h *Host) shuns(node base.NodeID) bool { return slices.Contains(h.shunning.Load().peers, node) }

// loadShunning follows the report of a start's disk epoch, after which no write of an earlier process can take effect.
func (h *Host) loadShunning(ctx context.Context) error {
	record, err := h.config.DiskEpochs.LoadShunned(ctx)
	h.shunning.Store(&shunning{record.peers(), record.Excused})
	showExcused(record.Excused)
	return err
}

var excusedShards = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: "ledgerline_replica_excused",
	Help: "Shards that would not wait for a silent peer, if this node crashed now.",
}, []string{"peer"})

func showExcused(excused map[base.ShardID]base.NodeID) {
	excusedShards.Reset()
	for _, peer := range excused {
		excusedShards.WithLabelValues(fmt.Sprint(peer)).Inc()
	}
}

// Excused returns the peer that a shard's replica would not wait for after a crash, or 0.
func (h *Host) Excused(shard base.ShardID) base.NodeID { return h.shunning.Load().excused[shard] }

// A shunner is the state of keepShunning.
type shunner struct {
	*Host
	answeredAt map[base.NodeID]int64 // the last tick at which a peer was known to be there
	inDoubt    bool                  // the record may differ from what the node goes by
}

func (h *Host) keepShunning() {
	s := shunner{Host: h, answeredAt: map[base.NodeID]int64{}}
	for (h.config.Shun || len(h.shunning.Load().peers) > 0) && async.Sleep(h.ctx, shunInterval) {
		s.shun(s.silentPeers())
	}
}

// silentPeers returns those that are to be shunned. Two followers send each other nothing, so it has to call.
func (s *shunner) silentPeers() (silent []base.NodeID) {
	now, peers := s.ticks.Load(), slices.Clone(s.shunning.Load().peers)
	for _, g := range *s.groups.Load() {
		if s.config.Shun && g != nil && g.hosted.Load() {
			peers = append(peers, g.Voters()...)
		}
	}
	var mu sync.Mutex
	var calls sync.WaitGroup
	before := s.answeredAt
	s.answeredAt = map[base.NodeID]int64{}
	for _, node := range without(union(peers), s.self) {
		calls.Go(func() {
			at, known := before[node]
			at = max(at, s.peers.get(node).heardAt.Load())
			if !known {
				at = now
			}
			answers := !s.shuns(node) && now-at < shunTicks/2
			if !answers && s.askToVouch(node, nil) != nil {
				at, answers = now, true
			}
			mu.Lock()
			defer mu.Unlock()
			s.answeredAt[node] = at
			if !answers && (s.shuns(node) || now-at >= shunTicks) {
				silent = append(silent, node)
			}
		})
	}
	calls.Wait()
	return union(silent)
}

// shun takes the next steps toward shunning just the given peers.
func (s *shunner) shun(peers []base.NodeID) {
	old := s.shunning.Load()
	kept := maps.Clone(old.excused)
	maps.DeleteFunc(kept, func(_ base.ShardID, node base.NodeID) bool { return !slices.Contains(peers, node) })
	s.shunning.Store(&shunning{union(old.peers, peers), kept})

	excused := maps.Collect(maps.All(kept))
	s.excuse(peers, excused)
	if s.inDoubt || !maps.Equal(excused, old.excused) {
		s.inDoubt = s.record(excused) != nil
		if s.inDoubt {
			return
		}
		slog.Info("the peers that this node would not wait for after a crash have changed", "nodes", peers, "shards", len(excused))
		showExcused(excused)
	}
	s.shunning.Store(&shunning{peers, excused})
}

func (s *shunner) record(excused map[base.ShardID]base.NodeID) error {
	ctx, cancel := context.WithTimeout(s.ctx, recordTimeout)
	defer cancel()
	stored, err := s.config.DiskEpochs.LoadShunned(ctx)
	if err != nil {
		return err
	}
	return s.config.DiskEpochs.ReplaceShunned(ctx, ShunRecord{excused, stored.Version}, s.log.DiskEpoch())
}

// excuse is step 2, for peers whose messages are being dropped. It adds to excused.
func (s *shunner) excuse(peers []base.NodeID, excused map[base.ShardID]base.NodeID) {
	for _, peer := range peers {
		questions := map[base.NodeID]logStates{} // by the third voter
		s.eachGroup(func(g *Group) {
			third := without(without(g.applied.voters, s.self), peer)
			if len(g.applied.voters) == 3 && len(third) == 1 && g.logRecovered() && s.Excused(g.shard) != peer && !s.shuns(third[0]) {
				questions[third[0]] = append(questions[third[0]], g.logState())
			}
		})
		for _, third := range slices.Sorted(maps.Keys(questions)) {
			if vouched := s.askToVouch(third, questions[third]); vouched != nil && s.log.Sync() == nil {
				for _, state := range *vouched {
					excused[state.shard] = peer
				}
			}
		}
	}
}

// vouchMethod returns those of some states that the node's replicas have reached, on disk.
var vouchMethod = transport.NewMethod[logStates, logStates](17, "replica.vouch").FailFast()

// A logState is a replica's term and the end of its log.
type logState struct {
	shard base.ShardID
	term  uint64
	end   entryID
}

func (s logState) covers(other logState) bool {
	return s.term >= other.term && !s.end.before(other.end)
}

// Wire implements wire.Message.
func (s *logState) Wire(c *wire.Codec) {
	wire.Uint(c, &s.shard)
	wire.Uint(c, &s.term)
	s.end.Wire(c)
}

type logStates []logState

// Wire implements wire.Message.
func (s *logStates) Wire(c *wire.Codec) { wire.Messages(c, (*[]logState)(s)) }

// logState needs g.mu.
func (g *Group) logState() logState { return logState{g.shard, g.state.Term, g.logEnd()} }

// askToVouch returns nil if the node does not answer.
func (h *Host) askToVouch(node base.NodeID, states logStates) *logStates {
	ctx, cancel := context.WithTimeout(h.ctx, vouchTimeout)
	defer cancel()
	vouched, err := vouchMethod.Call(ctx, h.config.Transport, node, &states)
	if err != nil {
		return nil
	}
	return vouched
}

func (h *Host) serveVouch(_ context.Context, _ base.NodeID, asked *logStates) (*logStates, error) {
	var vouched logStates
	for _, state := range *asked {
		h.withGroup(state.shard, func(g *Group) {
			if g.logRecovered() && g.logState().covers(state) {
				vouched = append(vouched, state)
			}
		})
	}
	if len(vouched) == 0 {
		return &vouched, nil
	}
	return &vouched, h.log.Sync()
}
