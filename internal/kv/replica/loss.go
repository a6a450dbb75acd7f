package replica

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
)

// announceRetryDelay is the pause after Config.AnnounceLoss has failed.
const announceRetryDelay = time.Second

// givesUpWrites reports whether a replica that ended its recovery now would do so on the operator's word, and
// against evidence: it has lost data that its peers do not make up for, or no log has an entry for which
// there is a receipt. A silent peer alone is none, since the operator vouches for this disk. It needs g.mu.
func (g *Group) givesUpWrites(minLog entryID) bool {
	return g.host.config.TrustDisk &&
		(g.state.LostData && (len(g.recovery.awaited()) > 0 || g.host.isSoleReplica(g.shard)) ||
			minLog.before(g.waived) && g.logEnd().before(g.waived) ||
			g.lacksBuild(minLog) && g.lacksBuild(g.logEnd()) && slices.Contains(g.recovery.voters, g.host.self))
}

// mayIgnoreRemoved reports whether a replica may go on without the logs of its removedHolders. That gives up
// writes only if the voter record still named one of them after its removal. The recovery's own reading may be
// older than the end of a drain, so the record is read again. It needs g.mu.
func (g *Group) mayIgnoreRemoved() bool {
	r := g.recovery
	holders := r.removedHolders()
	if len(holders) == 0 {
		return true
	}
	if slices.Equal(holders, r.checkedHolders) {
		return !r.holderWasVoter || g.mayGiveUpWrites()
	}
	g.voterRecord.load(func(record VoterRecord) {
		r.checkedHolders = holders
		r.holderWasVoter = slices.ContainsFunc(holders, func(node base.NodeID) bool { return slices.Contains(record.Nodes, node) })
		g.useVoterRecord(r, record)
	})
	return false
}

// mayGiveUpWrites reports whether the loss has been announced, and the receipt of a build that the replica lacks
// has been deleted. If not, it has that done. It needs g.mu.
func (g *Group) mayGiveUpWrites() bool {
	if !g.host.hasAnnouncedLoss() {
		return false
	}
	r, forget := g.recovery, g.host.config.ForgetBuilt
	if forget == nil || !g.lacksBuild(g.logEnd()) {
		return true
	}
	g.voterRecord.call(func(ctx context.Context) error { return forget(ctx, g.shard) }, func() { r.built = entryID{} })
	return false
}

// TrustsDisk returns Config.TrustDisk.
func (h *Host) TrustsDisk() bool { return h.config.TrustDisk }

// AcceptLoss reports whether the operator accepts a loss, and that has been announced. If not yet, it has that done.
func (h *Host) AcceptLoss() bool { return h.config.TrustDisk && h.hasAnnouncedLoss() }

// hasAnnouncedLoss reports whether the loss has been announced. If not, it has that done.
func (h *Host) hasAnnouncedLoss() bool {
	select {
	case h.lossDue <- struct{}{}:
	default:
	}
	return h.announced.Load()
}

// announceLoss does so once for all replicas, when the first needs it.
func (h *Host) announceLoss() {
	select {
	case <-h.lossDue:
	case <-h.ctx.Done():
		return
	}
	for h.config.AnnounceLoss != nil {
		err := h.config.AnnounceLoss(h.ctx)
		if err == nil {
			break
		}
		slog.Warn("a shard cannot go on without its lost writes until the cluster knows of the loss", "error", err)
		if !async.Sleep(h.ctx, announceRetryDelay) {
			return
		}
	}
	h.announced.Store(true)
}

// An asker is a peer that has asked for a recovery response.
type asker struct {
	node   base.NodeID
	commit uint64 // this replica's commit index then
}

// noteAsker notices when two peers recover with no commit in between. One that recovers alone learns what it
// has lost from the other. It needs g.mu.
func (g *Group) noteAsker(from base.NodeID) {
	last := &g.lastAsker
	if last.node == 0 || last.commit != g.state.Commit {
		*last = asker{node: from, commit: g.state.Commit}
	} else if tell := g.host.config.PeersRestarted; last.node != from && tell != nil {
		last.node = from
		tell(g.shard)
	}
}
