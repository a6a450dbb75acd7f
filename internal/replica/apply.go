package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

// A Machine is the state that a group replicates. It keeps all of it in its
// shard's span of the store. All methods but Yield and Salvage are called on
// the group's apply goroutine, and may block it for long.
type Machine interface {
	// Apply adds the effects of committed commands to a batch, and commits
	// it. It may keep the commands, but not the batch. An error, unless ctx
	// has ended, closes the Machine until a restart or a snapshot.
	Apply(ctx context.Context, commands [][]byte, batch *pebble.Batch) error
	// Lead says that this replica leads, and has applied all earlier terms.
	Lead(term uint64)
	// Follow says that it no longer does. The fate of the proposals that it
	// has not applied is unknown.
	Follow()
	// Yield comes just before an attempt to hand over the lead, which may
	// fail. It may propose.
	Yield()
	// Salvage comes before a view is sent as a snapshot. It returns the view's
	// gaps: keys that it lacks, and that a replica can get from outside the log.
	// A receiver that has one declines, so Salvage also copies what the receiver
	// has, for the next view. It may come after Close.
	Salvage(ctx context.Context, receiver transport.NodeID, view *pebble.Iterator) (gaps [][]byte, err error)
	// Close comes before a shutdown, a removal or a snapshot. The Machine
	// must not touch the store afterwards.
	Close()
}

// A rebuild replaces a replica's data, while it has no Machine and no Raft.
type rebuild struct {
	replace func() error // changes the store, atomically and durably, or returns errDeclined
	resume  func()       // runs afterwards with the group's lock held
	done    chan error
}

// startRebuild needs g.mu.
func (g *Group) startRebuild(replace func() error, resume func()) <-chan error {
	g.rebuild = &rebuild{replace, resume, make(chan error, 1)}
	g.halt(rebuilding)
	return g.rebuild.done
}

// keepApplying is the group's apply goroutine.
func (g *Group) keepApplying() {
	var ctx context.Context // of the current Machine
	for key := appliedKey(g.shard); ; {
		<-g.wake
		g.mu.Lock()
		phase, job := g.phase, g.rebuild
		g.rebuild = nil
		needsMachine := phase == running && g.machine == nil && !g.broken && !g.applied.blank()
		if needsMachine {
			ctx, g.interrupt = context.WithCancel(g.host.ctx)
		}
		g.mu.Unlock()

		switch {
		case phase == stopped:
			g.closeMachine()
			if job != nil {
				job.done <- errors.New("the replica has stopped")
			}
			return
		case job != nil:
			err := g.runRebuild(job)
			if job.done <- err; err != nil && err != errDeclined {
				g.abandon(err)
			}
		case needsMachine:
			g.openMachine()
		case g.machine != nil:
			if err := g.applyCommitted(ctx, key); err != nil && ctx.Err() == nil {
				g.breakDown(err)
			}
		}
	}
}

// abandon leaves Raft after a failed rebuild, since the store may no longer match the log.
func (g *Group) abandon(cause error) {
	slog.Error("a replica is broken, and stays out of its group until the node restarts", "shard", g.shard, "error", cause)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.setBroken(true)
	g.halt(stopped)
}

// breakDown does without a Machine, but stays in Raft. The log is sound, and a
// peer that has restarted may support no other until it has caught up with it.
func (g *Group) breakDown(cause error) {
	slog.Error("a replica is broken: it goes on voting, but serves nothing", "shard", g.shard, "error", cause)
	g.mu.Lock()
	g.setBroken(true)
	g.mu.Unlock()
	g.closeMachine()

	defer g.host.flush()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.host.receipts.add(g.receipts, false) // they may be waiting for entries to apply
	g.receipts = nil
}

// setBroken needs g.mu.
func (g *Group) setBroken(broken bool) {
	if broken && !g.broken {
		brokenReplicas.Inc()
	} else if g.broken && !broken {
		brokenReplicas.Dec()
	}
	g.broken = broken
}

func (g *Group) openMachine() {
	machine, err := g.host.config.NewMachine(g)
	if err != nil {
		g.breakDown(err)
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.machine = machine
	signal(g.wake)
}

func (g *Group) closeMachine() {
	if g.machine == nil {
		return
	}
	g.tell(0)
	g.yielding.Wait()
	g.machine.Close()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.machine = nil
}

// tell lets the Machine know in which term it leads, or with 0 that it does not.
func (g *Group) tell(term uint64) {
	switch term {
	case g.ledTerm:
		return
	case 0:
		g.machine.Follow()
	default:
		g.machine.Lead(term)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.ledTerm = term
}

// applyCommitted applies the waiting entries in one batch.
func (g *Group) applyCommitted(ctx context.Context, key []byte) error {
	g.mu.Lock()
	entries, applied, leadTerm := g.committed, g.applied, uint64(0)
	g.committed, g.gatheredTicks = nil, 0
	if g.role == raft.StateLeader {
		leadTerm = g.state.Term
	}
	g.mu.Unlock()

	if g.ledTerm != leadTerm {
		g.tell(0)
	}
	if len(entries) > 0 {
		commands, changes, err := sortEntries(entries, &applied)
		if err != nil {
			return err
		}
		batch := g.host.config.Store.NewBatch()
		defer batch.Close()
		if err := batch.Set(key, wire.Marshal(&applied), nil); err != nil {
			return err
		}
		if err := g.machine.Apply(ctx, commands, batch); err != nil {
			return fmt.Errorf("apply entries up to %d: %w", applied.index, err)
		}
		g.noteApplied(entries, changes, applied)
	}
	if applied.term == leadTerm {
		g.tell(leadTerm)
	}
	return nil
}

// sortEntries parts commands from changes of membership, and moves applied
// past them all.
func sortEntries(entries []*raftpb.Entry, applied *appliedState) (commands [][]byte, changes []*raftpb.ConfChange, err error) {
	commands = make([][]byte, 0, len(entries))
	for _, e := range entries {
		applied.entryID = entryID{e.GetIndex(), e.GetTerm()}
		if e.GetType() == raftpb.EntryConfChange {
			change := &raftpb.ConfChange{}
			if err := proto.Unmarshal(e.GetData(), change); err != nil {
				return nil, nil, fmt.Errorf("entry %d: %w", e.GetIndex(), err)
			}
			applied.change(change)
			changes = append(changes, change)
		} else if len(e.GetData()) > 0 {
			commands = append(commands, e.GetData())
		}
	}
	return commands, changes, nil
}

func (g *Group) noteApplied(entries []*raftpb.Entry, changes []*raftpb.ConfChange, applied appliedState) {
	defer g.host.flush()
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.applied = applied; g.phase != running {
		return
	}
	for _, change := range changes {
		g.node.ApplyConfChange(change)
		slog.Info("membership changed", "shard", g.shard, "change", change.GetType(), "node", change.GetNodeId())
	}
	g.step(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: entries})
	g.log.Release(applied.index)
	g.advance()
}

func (g *Group) runRebuild(job *rebuild) error {
	g.closeMachine()
	outcome := job.replace()
	if outcome != nil && outcome != errDeclined {
		return outcome
	}
	applied, err := loadApplied(g.host.config.Store, appliedKey(g.shard))
	if err != nil {
		return err
	}
	defer g.host.flush()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.setBroken(false)
	if g.phase == rebuilding {
		g.applied = applied
		job.resume()
	}
	return outcome
}

func span(shard store.ShardID) pebble.KeyRange {
	lo, hi := store.ShardSpan(shard)
	return pebble.KeyRange{Start: lo, End: hi}
}
