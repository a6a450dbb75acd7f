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

	"ledgerline/internal/base"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/storage/store"
)

// A Machine is a group's replicated state machine. It keeps all its state in its shard's key span of the
// store. Apply, Lead, Follow and Close are called on the group's apply goroutine, and may block it for a
// long time.
type Machine interface {
	// Apply applies committed commands. It may keep those, but not the checkpoint: a batch that records them
	// as applied. Apply commits that batch, with or after all the effects of these commands and of earlier ones.
	// It is nil for some of the commands that this Machine has given to Commit. Their effects may be stored
	// later, and they are applied again if the replica restarts before the next checkpoint.
	//
	// An error, unless ctx has ended, closes the Machine. Another is opened later: see broken.go.
	Apply(ctx context.Context, commands [][]byte, checkpoint *pebble.Batch) error
	// Lead says that this replica leads, and has applied all earlier terms.
	Lead(term uint64)
	// Follow says that this replica no longer leads. The outcome of the proposals that it has not applied
	// is unknown.
	Follow()
	// BeforeTransfer is called just before a leadership transfer, which may fail. It may propose.
	BeforeTransfer()
	// Holds reports whether this Machine knows that it has a sideloaded command's
	// data on disk, or has no use for it. The group's lock is held, so it must
	// neither block nor call the group. See sideload.go.
	Holds(command []byte) bool
	// Fetch makes one attempt to get that data from a peer. If it succeeds, Holds reports true from then
	// on. Both may be called after Close, but not once another Machine has opened or the data was replaced.
	Fetch(ctx context.Context, command []byte) error
	// Close is called before a shutdown, a removal or a snapshot's installation. The Machine must not
	// touch the store afterwards, except in Fetch.
	Close()
}

// A rebuild replaces a replica's data while neither its Machine nor Raft runs.
type rebuild struct {
	replace func() error // changes the store, atomically and durably
	resume  func()       // runs afterwards with the group's lock held
	from    phase        // to which it returns if replace fails
	done    chan error
}

// startRebuild needs g.mu.
func (g *Group) startRebuild(replace func() error, resume func()) <-chan error {
	g.rebuild = &rebuild{replace, resume, g.phase, make(chan error, 1)}
	g.halt(rebuilding)
	return g.rebuild.done
}

// keepApplying is the group's apply goroutine.
func (g *Group) keepApplying() {
	var ctx context.Context // of the current Machine
	for {
		<-g.wake
		g.mu.Lock()
		phase, job := g.phase, g.rebuild
		g.rebuild = nil
		waiting := g.failure.retryAt != 0
		needsMachine := phase == running && g.machine == nil && !waiting && !g.applied.blank()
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
			if err != nil {
				g.markBroken(err)
				g.undoRebuild(job)
			}
			job.done <- err
		case waiting:
			g.skipCommitted()
		case needsMachine:
			g.openMachine(ctx)
		case g.machine != nil:
			if err := g.applyCommitted(ctx); err != nil && ctx.Err() == nil {
				g.markBroken(err)
			}
		}
	}
}

func (g *Group) openMachine(ctx context.Context) {
	machine, err := g.host.config.NewMachine(g)
	if err != nil {
		g.markBroken(err)
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.machine, g.fetcher = machine, fetcher{machine, ctx}
	g.failure.clearIfRepaired(g.shard, &g.applied)
	signal(g.wake)
}

func (g *Group) closeMachine() {
	if g.machine == nil {
		return
	}
	g.setMachineTerm(0)
	g.transferring.Wait()
	g.machine.Close()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.machine = nil
}

// setMachineTerm tells the Machine in which term it leads, or with 0 that it does not.
func (g *Group) setMachineTerm(term uint64) {
	switch term {
	case g.machineTerm:
		return
	case 0:
		g.machine.Follow()
	default:
		g.machine.Lead(term)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.machineTerm = term
	g.election.noteChange()
}

// applyCommitted applies the waiting entries in one batch.
func (g *Group) applyCommitted(ctx context.Context) error {
	g.mu.Lock()
	entries, applied, leadTerm := g.committed, g.applied, uint64(0)
	g.committed, g.gatheredTicks = nil, 0
	if n := uint64(len(entries)); n > 0 && (entries[0].GetIndex() != applied.index+1 || applied.index+n > g.state.Commit) {
		invariant.Violated("shard %d would apply %d entries from index %d, with %d applied and %d committed",
			g.shard, n, entries[0].GetIndex(), applied.index, g.state.Commit)
	}
	if g.role == raft.StateLeader {
		leadTerm = g.state.Term
	}
	checkpoint := !g.maySkipCheckpoint(g.host.ticks.Load())
	due := len(entries) > 0 || checkpoint && g.unrecorded > 0
	g.mu.Unlock()

	if g.machineTerm != leadTerm {
		g.setMachineTerm(0)
	}
	if due {
		changes, err := g.applyEntries(ctx, entries, &applied, checkpoint)
		if err != nil {
			g.requeue(entries)
			return err
		}
		g.noteApplied(entries, changes, applied, checkpoint)
	}
	if applied.term == leadTerm {
		g.setMachineTerm(leadTerm)
	}
	return nil
}

// applyEntries passes entries to the Machine as one batch, and advances applied past them.
func (g *Group) applyEntries(ctx context.Context, entries []*raftpb.Entry, applied *appliedState, checkpoint bool) ([]*raftpb.ConfChange, error) {
	commands, changes, err := splitEntries(entries, applied)
	if err != nil {
		return nil, err
	}
	var batch *pebble.Batch
	if checkpoint {
		batch = g.host.config.Store.NewBatch()
		defer batch.Close()
		if err := batch.Set(appliedKey(g.shard), wire.Marshal(applied), nil); err != nil {
			return nil, err
		}
	}
	if err := g.machine.Apply(ctx, commands, batch); err != nil {
		return nil, fmt.Errorf("apply entries up to %d: %w", applied.index, err)
	}
	return changes, nil
}

// requeue puts back entries that could not be applied. Raft hands each out only once.
func (g *Group) requeue(entries []*raftpb.Entry) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.phase == running {
		g.committed = append(entries, g.committed...)
	}
}

// splitEntries separates commands from membership changes, and advances applied past them all.
func splitEntries(entries []*raftpb.Entry, applied *appliedState) (commands [][]byte, changes []*raftpb.ConfChange, err error) {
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

func (g *Group) noteApplied(entries []*raftpb.Entry, changes []*raftpb.ConfChange, applied appliedState, checkpoint bool) {
	defer g.host.flush()
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.unrecorded == 0 {
		g.unrecordedSince = g.host.ticks.Load()
	}
	g.unrecorded += uint64(len(entries))
	if checkpoint {
		g.unrecorded = 0
	}
	g.applied = applied
	g.failure.clearIfRepaired(g.shard, &g.applied)
	if g.phase == running {
		g.reportApplied(entries, changes)
	}
}

// reportApplied tells Raft that some entries have been applied. It needs g.mu.
func (g *Group) reportApplied(entries []*raftpb.Entry, changes []*raftpb.ConfChange) {
	for _, change := range changes {
		g.node.ApplyConfChange(change)
		slog.Info("membership changed", "shard", g.shard, "change", change.GetType(), "node", change.GetNodeId())
	}
	g.step(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: entries})
	g.log.Release(g.applied.index)
	g.advance()
	g.leadership.continueVoterRecord(len(changes) > 0)
}

func (g *Group) runRebuild(job *rebuild) error {
	g.closeMachine()
	g.mu.Lock()
	g.fetcher = fetcher{}
	g.mu.Unlock()
	g.fetches.Wait()
	if err := job.replace(); err != nil {
		return err
	}
	applied, err := loadApplied(g.host.config.Store, appliedKey(g.shard))
	if err != nil {
		return err
	}
	defer g.host.flush()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.failure.retryAt = 0
	if g.phase == rebuilding {
		g.applied, g.unrecorded = applied, 0
		if applied.blank() {
			g.failure.clearIfRepaired(g.shard, &g.applied) // nothing is left that could be broken
		}
		job.resume()
	}
	return nil
}

// undoRebuild resumes from the log, which a failed rebuild has not touched. The store may have changed,
// so no Machine opens until a retry has read it again.
func (g *Group) undoRebuild(job *rebuild) {
	defer g.host.flush()
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case g.phase != rebuilding:
	case job.from == running:
		g.start()
	default:
		g.enterPhase(job.from)
	}
}

func span(shard base.ShardID) pebble.KeyRange {
	lo, hi := store.ShardSpan(shard)
	return pebble.KeyRange{Start: lo, End: hi}
}
