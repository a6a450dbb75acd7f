package txn

import (
	"context"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/net/relay"
)

// A node's lease covers the snapshots that it takes, but not an older one that it imports, until the next renewal.
// So the coordinator proposes each safe point to the nodes, and lowers it to the oldest snapshot that any has open.
// An import that comes after its node's answer, and is below the proposal, waits for the outcome.

// outcomeTimeout outlasts the election of another coordinator.
const outcomeTimeout, outcomePoll = 20 * time.Second, 2 * time.Millisecond

var proposeMethod = relay.NewMethod[proposal, proposal](149, "txn.propose-safe-point")

// A proposal is a safe point that is about to be published. The answer is the same, or a lower one.
type proposal struct {
	SafePoint base.Timestamp
	Revision  int64 // of etcd; the first limits that are written after it are the outcome
}

func (p *proposal) Wire(c *wire.Codec) {
	wire.Int(c, &p.SafePoint)
	wire.Int(c, &p.Revision)
}

func (db *DB) answerProposal(_ context.Context, p *proposal) (*proposal, error) {
	open := &db.snapshots
	open.mu.Lock()
	if open.decided.Load() > open.proposed.Revision {
		open.proposed.SafePoint = 0
	}
	open.proposed = proposal{max(open.proposed.SafePoint, p.SafePoint), max(open.proposed.Revision, p.Revision)}
	open.mu.Unlock()
	answer := *p
	if oldest := db.OldestSnapshot(); oldest != 0 {
		answer.SafePoint = min(answer.SafePoint, oldest)
	}
	return &answer, nil
}

// ConfirmImport is called once a snapshot from the past has been opened or retained. If it returns nil,
// the GC safe point stays at or below that snapshot for as long as that lasts.
func (db *DB) ConfirmImport(ctx context.Context, snapshot base.Timestamp) error {
	open := &db.snapshots
	open.mu.Lock()
	p := open.proposed
	open.mu.Unlock()
	for began := time.Now(); snapshot < p.SafePoint && open.decided.Load() <= p.Revision; {
		fault.Reach("txn.awaiting-safe-point")
		if time.Since(began) > outcomeTimeout {
			return pgerr.New(pgerr.CannotConnectNow, "could not find out whether the snapshot is still retained").WithHint("Try again, or try another node.")
		} else if !async.Sleep(ctx, outcomePoll) {
			return context.Cause(ctx)
		}
	}
	if snapshot < db.SafePoint() {
		return pgerr.New(pgerr.SnapshotTooOld, "snapshot too old").WithDetail("Versions as of %d are no longer retained.", snapshot)
	}
	return nil
}

// A proposer is the coordinator's side, for one term.
type proposer struct {
	db    *DB
	plane *control.Plane
	// The safe points that it has arrived at in the last lease period, and the one before those.
	recent []timedSafePoint
	aged   base.Timestamp
}

type timedSafePoint struct {
	safePoint base.Timestamp
	at        time.Time
}

// propose returns the safe point that may be published in place of the given one.
func (p *proposer) propose(ctx context.Context, safePoint base.Timestamp) (base.Timestamp, error) {
	reply, err := p.plane.Get(ctx, limitsKey)
	if err != nil {
		return 0, err
	}
	nodes, err := p.plane.Nodes(ctx)
	if err != nil {
		return 0, err
	}
	var live []base.NodeID
	for _, node := range nodes {
		if node.Live {
			live = append(live, node.ID)
		}
	}
	allAnswer, leasePeriod := true, p.plane.Cluster().LeasePeriod
	asking, cancel := context.WithTimeout(ctx, leasePeriod)
	defer cancel()
	for _, answer := range proposeMethod.CallAll(asking, p.db.transport, live, &proposal{safePoint, reply.Header.Revision}) {
		if answer.Err == nil {
			safePoint = min(safePoint, answer.Reply.SafePoint)
		}
		allAnswer = allAnswer && answer.Err == nil
	}
	for len(p.recent) > 0 && time.Since(p.recent[0].at) >= leasePeriod {
		p.aged, p.recent = p.recent[0].safePoint, p.recent[1:]
	}
	p.recent = append(p.recent, timedSafePoint{safePoint, time.Now()})
	if !allAnswer { // what a silent node has imported is in its lease by now, or was readable a lease period ago
		safePoint = min(safePoint, max(p.aged, p.db.SafePoint()))
	}
	return safePoint, nil
}
