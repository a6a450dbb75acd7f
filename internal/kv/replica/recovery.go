package replica

import (
	"log/slog"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
)

// Raft is safe only if a replica never forgets a vote or an acknowledgement. A replica that restarts
// after a crash cannot know that it has not, because its disk may be a copy made a moment earlier. So,
// much as in the recovery protocol of Viewstamped Replication, it stays out of Raft until it has
// responses from a recovery quorum: enough peers that every majority it was part of includes one of them.
// In a group of three that is both peers; quorum.go covers membership changes. Then:
//
//   - It adopts the highest term in the responses, and treats its vote in that term as cast. So it
//     neither votes twice nor follows a leader that it helped to depose.
//   - The most up-to-date log of a responding voter becomes its minimum log position (minLog). That log
//     holds every committed entry that the replica ever acknowledged. The replica supports no candidate
//     whose log is behind that position, itself included.
//   - It accepts messages from a leader elected before the restart only after that leader's own response.
//     Before it responds, a leader forgets what the replica had acknowledged.
//
// An empty disk, a corrupt log and a new member are handled the same way, with one difference: such a
// replica knows that it has lost data, and two of them do not count toward each other's quorum.

const (
	// removalCheckTicks is how often a replica that the placement no longer assigns asks whether it has
	// been removed. The leader stops sending to a removed replica.
	removalCheckTicks = 10
	// rereadTicks is how often a replica that waits for responses reads the voter
	// record again. The shard may have moved on from the nodes that it waits for.
	rereadTicks = 10
	// removedTicks is the silence after which a replica goes on without a voter whose node has been removed.
	removedTicks = startTicks
	// warnTicks is how often a replica logs that it is still waiting.
	warnTicks = 100
)

// A recovery collects the responses that a replica has received since it started, and keeps the limits
// that follow from them.
type recovery struct {
	recoveryQuorum
	nonce uint64
	// trustTicks is how many more ticks a replica waits before it trusts its disk.
	// With 0 it waits for as long as it takes.
	trustTicks int
	term       uint64  // the highest, when the quorum was complete
	minLog     entryID // the replica supports no candidate whose log ends before this
	built      entryID // nor before this: see built.go

	askingTicks int                 // in how many it has asked its peers
	soundAt     map[base.NodeID]int // askingTicks at each peer's last response that told of no loss

	excusedAtStart base.NodeID // when Raft started; 0 for none

	lacksReceipts bool // see hasLateReceipts
	receiptsRound int  // the Witness's round that it waits for, or 0

	checkedHolders []base.NodeID // see mayIgnoreRemoved
	holderWasVoter bool          // the voter record named one of them after their removal
}

// A recoveryRequest asks a peer for its state.
type recoveryRequest struct {
	shard base.ShardID
	// nonce identifies a recovery. It is 0 if the sender has lost nothing, and only wants the state.
	// It is even if the voter record names the sender. Earlier binaries send only odd ones.
	nonce uint64
}

// asksAllVoters reports whether the sender waits for every other voter, and not for a majority.
func (q recoveryRequest) asksAllVoters() bool { return q.nonce != 0 && q.nonce%2 == 0 }

// A recoveryResponse is what a peer knew at some moment after the request was made.
type recoveryResponse struct {
	recoveryRequest
	term       uint64
	logEnd     entryID
	applied    appliedState
	recovering bool // its own recovery is not over, so its disk may be old
	lostData   bool // and it knows that its term and log may be behind what they once were
}

// Wire implements wire.Message.
func (q *recoveryRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &q.shard)
	wire.Uint(c, &q.nonce)
}

// Wire implements wire.Message.
func (r *recoveryResponse) Wire(c *wire.Codec) {
	r.recoveryRequest.Wire(c)
	wire.Uint(c, &r.term)
	r.logEnd.Wire(c)
	r.applied.Wire(c)
	c.Bool(&r.recovering)
	c.Bool(&r.lostData)
}

// isBelowMinLog reports whether a log that ends at the given entry is behind the minimum log position.
func (r *recovery) isBelowMinLog(logEnd entryID) bool { return r != nil && logEnd.before(r.minLog) }

// restsOnExcuse reports whether the replica has started without an excused voter, and has not heard from it since.
func (r *recovery) restsOnExcuse() bool {
	_, heard := r.responses[r.excusedAtStart]
	return slices.Contains(r.voters, r.self) && slices.Contains(r.voters, r.excusedAtStart) && !heard && !r.removed(r.excusedAtStart)
}

// setVoters takes a fresh reading of the voter record. If the record has changed, the
// earlier responses no longer count.
func (r *recovery) setVoters(voters []base.NodeID) {
	if !slices.Equal(r.voters, voters) {
		r.voters, r.checkedHolders = voters, nil
		clear(r.responses)
		r.nonce |= 1
		if slices.Contains(voters, r.self) {
			r.nonce--
		}
	}
}

// add records a peer's response, and reports whether it counts.
func (r *recovery) add(from base.NodeID, response recoveryResponse) bool {
	if response.nonce != r.nonce || !r.accepts(response) {
		return false
	}
	// Any response since the start is valid, so the one with the shortest log is kept. A peer's log
	// shrinks if it loses uncommitted entries, or its disk, and no log might ever reach a minimum
	// position that included them. But a replica that has lost data cannot count a peer that has too.
	if old, ok := r.responses[from]; ok && !old.lostData {
		if response.lostData && r.lostData {
			return false
		}
		response.term = max(response.term, old.term)
		if old.logEnd.before(response.logEnd) {
			response.logEnd = old.logEnd
		}
	}
	r.responses[from] = response
	return true
}

// Recovered reports whether every replica here has heard from its peers since
// the start, and has caught up with the logs that they had then.
func (h *Host) Recovered() bool {
	recovered := true
	h.eachGroup(func(g *Group) {
		recovered = recovered && (g.phase == dormant || g.recovered())
	})
	return recovered
}

// Awaited returns the nodes that some replica here must still hear from before it may vote.
func (h *Host) Awaited() map[base.NodeID]bool {
	nodes := map[base.NodeID]bool{}
	h.eachGroup(func(g *Group) {
		if g.phase == recovering && g.recovery.voters != nil {
			for _, node := range g.recovery.awaited() {
				nodes[node] = true
			}
		}
	})
	return nodes
}

// The methods below need g.mu.

func (g *Group) recovered() bool { return !g.failure.broken && g.logRecovered() }

// logRecovered reports whether the replica's log has every committed entry that it may have acknowledged.
func (g *Group) logRecovered() bool {
	return g.phase == running && !g.state.LostData && !g.recovery.isBelowMinLog(g.logEnd())
}

// isStaleSoleVoter reports whether the replica is behind its minimum log position, and believes that it
// is the only voter. It must not campaign: it would elect itself, with no vote request that send could
// drop.
func (g *Group) isStaleSoleVoter() bool {
	return len(g.raftMembers().voters) == 1 && g.refusesLog(g.logEnd())
}

// beginRecovery takes the replica into the recovering phase.
func (g *Group) beginRecovery(lostData bool, trustTicks int) {
	g.state.LostData = g.state.LostData || lostData
	r := &recovery{nonce: rand.Uint64() | 3, trustTicks: trustTicks, soundAt: map[base.NodeID]int{}}
	// A removed node may have come back with the only copy of a write. It is given up only while it is silent.
	givenUp := func(node base.NodeID) bool {
		return g.host.config.Placement.Removed(node) && r.askingTicks-r.soundAt[node] >= removedTicks
	}
	quorum := recoveryQuorum{
		self: g.host.self, lostData: g.state.LostData, removed: givenUp,
		responses: map[base.NodeID]recoveryResponse{}, excused: func() base.NodeID { return g.host.Excused(g.shard) },
	}
	r.recoveryQuorum, g.recovery = quorum, r
	g.enterPhase(recovering)
	g.readVoters()
}

// readVoters reads the voter record for the present recovery, and asks those that it
// names. A read that began before the recovery could miss a promotion, and is not used.
func (g *Group) readVoters() {
	r := g.recovery
	g.voterRecord.load(func(record VoterRecord) { g.useVoterRecord(r, record) })
}

// useVoterRecord takes a reading that began during the given recovery, unless Raft has started since.
func (g *Group) useVoterRecord(r *recovery, record VoterRecord) {
	if g.recovery != r || g.phase != recovering {
		return
	}
	if fault.On("replica.no-voter-record") {
		if !g.applied.blank() {
			record.Nodes = g.committedMembers().voters
		}
	}
	r.noteBuilt(record.Built)
	r.setVoters(record.Nodes)
	g.requestFromAll(r.nonce)
	g.startIfRecovered(false)
}

// requestFromAll asks every node that is, or may be, in the group.
func (g *Group) requestFromAll(nonce uint64) {
	nodes := union(g.committedMembers().voters, g.host.config.Placement.Replicas(g.shard))
	if g.recovery != nil {
		nodes = union(nodes, g.recovery.voters)
	}
	for _, node := range without(nodes, g.host.self) {
		g.requestFrom(node, nonce)
	}
}

func (g *Group) requestFrom(node base.NodeID, nonce uint64) {
	g.host.peers.get(node).post(func(b *batch) { b.requests = append(b.requests, recoveryRequest{g.shard, nonce}) })
}

// respond answers a recovery request.
func (g *Group) respond(from base.NodeID, q recoveryRequest) {
	if g.hasLeft() || g.isYetToFound() {
		return
	}
	if q.nonce != 0 && g.raftMembers().has(from) {
		g.noteAsker(from)
	}
	if g.role == raft.StateLeader && g.raftMembers().has(from) && g.leadership.isNewRecovery(from, q.nonce) {
		g.forgetProgress(from)
	}
	if !g.refreshLogMembers() {
		return
	}
	r := recoveryResponse{recoveryRequest: q, term: g.state.Term, logEnd: logEndForResponse(g.host.self, g.logEnd(), g.committedMembers()), applied: g.applied}
	// A replica that is below its minimum log position reports that position, for a peer that may not
	// hear from the holder of that log. A peer that asks all voters does hear from it, and is told the
	// log's true end. Otherwise, if the holder lost an uncommitted entry with its disk, the replicas would
	// pass its position round for ever, and elect nobody. A replica that knows of a loss makes no such
	// exception, so that two lost disks stop the shard, and do not lose a write.
	if g.phase == running && g.recovery.isBelowMinLog(r.logEnd) && (g.state.LostData || !q.asksAllVoters()) {
		r.logEnd = g.recovery.minLog
	}
	// Once running, its term and minimum log position make up for whatever it has lost.
	r.recovering = g.phase != running
	r.lostData = r.recovering && (g.state.LostData || g.applied.blank())
	// But until it has caught up, its log cannot stand for that of a voter which the peer may have excused too.
	r.recovering = r.recovering || g.recovery.isBelowMinLog(r.logEnd) && g.recovery.restsOnExcuse()
	g.host.peers.get(from).post(func(b *batch) { b.responses = append(b.responses, r) })
}

// placeholderID is a Raft id that no node has.
const placeholderID = 1 << 32

// forgetProgress makes a leader probe a member's log afresh. Raft has no call for that, but resets the
// progress of a member that is removed and added again. This is done in memory only, and a placeholder
// with an empty log takes the member's place meanwhile, so that no step lowers the majority.
func (g *Group) forgetProgress(node base.NodeID) {
	add := raftpb.ConfChangeAddLearnerNode
	if slices.Contains(g.raftMembers().voters, node) {
		add = raftpb.ConfChangeAddNode
	}
	change := func(kind raftpb.ConfChangeType, id uint64) {
		g.node.ApplyConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &id})
	}
	change(add, placeholderID)
	change(raftpb.ConfChangeRemoveNode, uint64(node))
	change(add, uint64(node))
	change(raftpb.ConfChangeRemoveNode, placeholderID)
	g.advance()
}

// handleResponse takes a recovery response.
func (g *Group) handleResponse(from base.NodeID, r recoveryResponse) {
	if g.phase != recovering && g.phase != running {
		return
	}
	if g.removalConfirmedBy(from, r.applied) {
		g.eraseIfUnrecorded(from, r.applied)
	}
	g.noteCatchUpTarget(from, r)
	if g.recovery == nil || !g.recovery.add(from, r) {
		return
	}
	if !r.lostData {
		g.recovery.soundAt[from] = g.recovery.askingTicks
	}
	if g.phase == recovering {
		g.startIfRecovered(false)
	} else {
		g.lowerMinLog()
	}
}

// lowerMinLog recomputes the minimum log position after Raft has started. It never rises. Nor does
// it fall before an excused voter has responded, which may still have what another has lost.
func (g *Group) lowerMinLog() {
	r := g.recovery
	_, minLog := r.highest()
	if !minLog.before(r.minLog) || r.restsOnExcuse() {
		return
	}
	if r.isBelowMinLog(g.logEnd()) && !g.mayIgnoreRemoved() {
		return // it asks again at each tick without a leader
	}
	r.minLog = minLog
}

// startIfRecovered starts Raft, if the recovery quorum is complete, or force is set.
func (g *Group) startIfRecovered(force bool) {
	r := g.recovery
	if r.voters == nil || len(r.awaited()) > 0 && !force {
		return
	}
	term, minLog := r.highest()
	if !g.hasLateReceipts() || !g.mayIgnoreRemoved() || g.givesUpWrites(minLog) && !g.mayGiveUpWrites() {
		if force {
			r.trustTicks = 1
		}
		return
	}
	if g.host.log.LostEnd() && slices.Equal(r.voters, []base.NodeID{r.self}) && !g.applied.blank() {
		g.state.LostData = false // it has nobody to catch up with
	}
	if term > g.state.Term || g.state.Vote == 0 {
		g.state.Vote = uint64(g.host.self)
	}
	g.state.Term = max(g.state.Term, term)
	r.term, r.minLog, r.excusedAtStart = g.state.Term, minLog, r.excused()
	g.log.Append(g.state, nil)
	g.start()
}

// admits reports whether Raft may see a message.
func (g *Group) admits(from base.NodeID, m *message) bool {
	switch {
	case promotesTooEarly(g.host.self, g.applied.voters, m):
		return false
	case m.isVoteRequest():
		return !g.refusesLog(m.logEnd())
	case m.kind == raftpb.MsgHeartbeat && m.commit > g.logEnd().index && !g.raftMembers().has(from):
		// This disk is from before the sender joined, and has passed for a whole cluster. Raft would
		// panic, before etcd's members could tell the operator why.
		return false
	case g.recovery == nil:
		return true
	case m.isFromLeader() && m.term <= g.recovery.term:
		_, heard := g.recovery.responses[from]
		if !heard && m.kind == raftpb.MsgHeartbeat {
			g.requestFrom(from, g.recovery.nonce)
		}
		return heard
	}
	return true
}

func (g *Group) wanted() bool {
	return slices.Contains(g.host.config.Placement.Replicas(g.shard), g.host.self)
}

func (g *Group) tickRequests(now int64) {
	r := g.recovery
	if r.voters == nil || now%rereadTicks == 0 {
		g.readVoters()
	}
	if r.voters == nil {
		if now%warnTicks == 0 {
			slog.Warn("a restarted replica waits to read its shard's voters from etcd", "shard", g.shard)
		}
		return
	}
	if now%warnTicks == 0 {
		slog.Warn("a restarted replica waits to hear from its peers; remove a node that is gone for good",
			"shard", g.shard, "nodes", r.awaited())
	}
	r.askingTicks++
	g.requestFromAll(r.nonce)
	trusting := r.trustTicks == 1
	r.trustTicks = max(r.trustTicks-1, 0)
	g.startIfRecovered(trusting)
}

func (g *Group) tickRecovery(now int64) {
	switch {
	case g.phase == recovering:
		g.tickRequests(now)
	case g.phase != running:
	case !g.wanted() && now%removalCheckTicks == 0:
		g.requestFromAll(0)
	case g.recovery.isBelowMinLog(g.logEnd()):
		if g.Leader() == 0 {
			g.recovery.askingTicks++
			g.requestFromAll(g.recovery.nonce)
		}
	case g.state.LostData && !g.applied.blank():
		slog.Info("a replica has caught up", "shard", g.shard)
		g.state.LostData = false
		g.log.Append(g.state, nil)
	}
}
