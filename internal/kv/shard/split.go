package shard

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

// This is a parent's side of a split, which package split drives. child.go has the other side.
//
// While a parent is being split it holds its GC safe point, and its side log lists every key that a commit
// writes. Its versions are copied up to a snapshot, and the later ones by the side log. In the end it is
// sealed: it waits until it has no write intent, and then logs that it accepts no more reads, locks or
// attempts. So its children inherit no prepare, and whoever asks about an attempt that it took part in
// goes on asking the parent.

// maxDrain bounds the time for which a parent refuses attempts while it waits for those in flight.
const maxDrain = 2 * time.Second

// A SplitState is how far a shard has come as the parent of a split. It is replicated, so a new leader goes on from it.
type SplitState struct {
	FirstChild base.ShardID // names the split; 0 if there has been none
	Abandoned  bool
	// CaughtUp is the snapshot of the copy, or 0 until that is chosen. The children have all versions up to it,
	// but for those from Resume on. Every later commit is in the side log.
	CaughtUp base.Timestamp
	Resume   *store.Position
	SealedAt base.Timestamp // if not 0, nothing was or will be read or committed above it
}

// Wire implements wire.Message.
func (s *SplitState) Wire(c *wire.Codec) {
	wire.Uint(c, &s.FirstChild)
	c.Bool(&s.Abandoned)
	wire.Int(c, &s.CaughtUp)
	wire.Optional(c, &s.Resume)
	wire.Int(c, &s.SealedAt)
}

func (s *SplitState) underWay() bool { return s.FirstChild != 0 && !s.Abandoned }

func (a *applier) applySplitState(s *SplitState) {
	if s.SealedAt != 0 && len(a.prepares) > 0 {
		invariant.Violated("shard %d is sealed with %d prepares", a.id, len(a.prepares))
	}
	a.next.split = *s
	a.pinState = a.next
	a.setRecord(store.RecordKey(a.id, splitKind, nil), s)
}

// isClosed reports whether the shard has no data to serve, because it is a sealed parent or a child that is
// still being filled, or may not serve it yet (Host.Hold).
func (l *leader) isClosed() bool { return l.sealed || l.state.filling || l.isHeld() }

// logSplitState returns once a state has applied. A seal takes effect when it is proposed, since the entry
// may commit whatever becomes of this call.
func (l *leader) logSplitState(ctx context.Context, s SplitState) error {
	done := make(chan struct{})
	err := l.propose(l.group.Propose, &command{Split: &s}, func() {
		l.sealed = s.SealedAt != 0
		close(done)
	})
	if err != nil {
		return err
	}
	l.sealed = l.sealed || s.SealedAt != 0
	return l.waitUnlocking(ctx, done, maxWait)
}

// SplitsLed returns the splits that are under way on the shards that this node leads, as the first child
// of each parent.
func (h *Host) SplitsLed() map[base.ShardID]base.ShardID {
	led := map[base.ShardID]base.ShardID{}
	h.eachLeader(func(l *leader) {
		if l.state.split.underWay() {
			led[l.id] = l.state.split.FirstChild
		}
	})
	return led
}

// A Parent is a shard's leader, for one Raft term, as the driver of a split sees it. Its methods fail once
// the term is over. A node must use only one Parent of a shard at a time, on one goroutine.
type Parent struct {
	l *leader
	// State is the replicated state, after any method has succeeded. After an error it is unknown, and the
	// Parent must not be used again.
	State SplitState
	page  copiedPage
}

// Leads reports whether this node leads a shard.
func (h *Host) Leads(shard base.ShardID) (leads bool) {
	h.ifLeader(shard, func(*leader) { leads = true })
	return leads
}

// OpenParent returns a shard that this node leads, once all that was proposed to it has applied.
func (h *Host) OpenParent(ctx context.Context, shard base.ShardID) (*Parent, error) {
	p := new(Parent)
	h.ifLeader(shard, func(l *leader) { p.l = l })
	if p.l == nil {
		return nil, ErrRedirected
	}
	return p, p.asLeader(func(l *leader) error { return l.proposeAndWait(ctx, &command{}) })
}

// asLeader calls do with the mutex held.
func (p *Parent) asLeader(do func(*leader) error) error {
	if !p.l.enter() {
		return ErrNoReplica
	}
	defer p.l.workers.Done()
	p.l.mu.Lock()
	defer p.l.mu.Unlock()
	if p.l.leader != p.l {
		return ErrRedirected
	}
	err := do(p.l)
	p.State = p.l.state.split
	return err
}

// Describe sets what the shard's reports say about its split.
func (p *Parent) Describe(text string) {
	_ = p.asLeader(func(l *leader) error { l.splitText = text; return nil })
}

// Abandon ends the split that is under way, and unseals the shard. The shard map must have abandoned it.
func (p *Parent) Abandon(ctx context.Context) error {
	return p.asLeader(func(l *leader) error {
		return l.logSplitState(ctx, SplitState{FirstChild: p.State.FirstChild, Abandoned: true})
	})
}

// Begin opens the side log and chooses the snapshot, unless that is done. The shard map begins a split only
// when it has abandoned every earlier one of the shard, so a later split replaces an earlier one.
func (p *Parent) Begin(ctx context.Context, firstChild base.ShardID) error {
	return p.asLeader(func(l *leader) error {
		switch s := l.state.split; {
		case firstChild < s.FirstChild || firstChild == s.FirstChild && s.Abandoned:
			return ErrNotPinned
		case firstChild == s.FirstChild && s.CaughtUp != 0:
			return nil
		}
		if err := l.logSplitState(ctx, SplitState{FirstChild: firstChild}); err != nil {
			return err
		}
		// As in openSideLog, these are the only commits that the side log may lack.
		if err := l.awaitIntents(ctx, func(*intent) bool { return true }); err != nil {
			return err
		}
		snapshot := max(l.highest, 1)
		if err := l.admitReadOfAll(ctx, snapshot); err != nil {
			return err
		}
		return l.logSplitState(ctx, SplitState{FirstChild: firstChild, CaughtUp: snapshot, Resume: new(store.Position)})
	})
}

// admitReadOfAll is admitRead for every key of the shard.
func (l *leader) admitReadOfAll(ctx context.Context, at base.Timestamp) error {
	if err := l.markServed(ctx, at); err != nil {
		return err
	}
	return l.awaitIntents(ctx, func(in *intent) bool { return in.couldCommitBy(at) })
}

// SaveProgress logs that the children have more, so that a new leader need not copy it again.
func (p *Parent) SaveProgress(ctx context.Context, caughtUp base.Timestamp, resume *store.Position) error {
	next := p.State
	next.CaughtUp, next.Resume = caughtUp, resume
	return p.asLeader(func(l *leader) error { return l.logSplitState(ctx, next) })
}

// A Copied is one of a parent's versions.
type Copied struct {
	store.Version
	Index   base.IndexID
	MayHide bool // an older version, so that the child's GC must look at its key
}

// Write returns the write that would make the version.
func (c *Copied) Write() *shardapi.Write {
	w := &shardapi.Write{Key: shardapi.Key{Index: c.Index, Bytes: c.Key}, Value: c.Value, Replaces: c.MayHide}
	if !c.Live {
		w.Op = shardapi.Delete
	}
	return w
}

// A copiedPage holds the versions that a Parent has read last.
type copiedPage struct {
	versions []Copied
	bytes    []byte
}

func (p *copiedPage) reset() { p.versions, p.bytes = p.versions[:0], p.bytes[:0] }

func (p *copiedPage) add(index base.IndexID, v store.Version, mayHide bool) {
	key, value := len(p.bytes), len(p.bytes)+len(v.Key)
	p.bytes = append(append(p.bytes, v.Key...), v.Value...)
	v.Key, v.Value = p.bytes[key:value:value], slices.Clip(p.bytes[value:])
	p.versions = append(p.versions, Copied{v, index, mayHide})
}

// ReadSnapshot returns about maxBytes of the versions up to State.CaughtUp, from a position on, and the
// next position, or nil at the end. The versions are valid until the next read.
func (p *Parent) ReadSnapshot(from store.Position, maxBytes int) (_ []Copied, next *store.Position, err error) {
	p.page.reset()
	err = p.asLeader(func(l *leader) error {
		safePoint, snapshot := l.state.SafePoint, l.state.split.CaughtUp
		if fault.On("shard.split-forgets-history") {
			safePoint = snapshot
		}
		return l.runUnlocking(func() error {
			reader, err := l.host.store.NewReader(l.id)
			if err != nil {
				return err
			}
			defer reader.Close()
			next, err = reader.History(from, safePoint, snapshot, maxBytes, func(index base.IndexID, v store.Version) {
				p.page.add(index, v, v.Time > safePoint)
			})
			return err
		})
	})
	return p.page.versions, next, p.confirmRead(err)
}

// confirmRead fails if the term has ended during a read. A successor might have abandoned the split, and let GC go on.
func (p *Parent) confirmRead(err error) error {
	if err != nil {
		return err
	}
	return p.asLeader(func(*leader) error { return nil })
}

// ReadChanges shows visit the versions after State.CaughtUp, a few at a time. It goes up to the present, or
// to the seal, and returns that timestamp.
func (p *Parent) ReadChanges(ctx context.Context, visit func([]Copied) error) (through base.Timestamp, err error) {
	err = p.asLeader(func(l *leader) error {
		through = l.state.split.SealedAt
		if through != 0 {
			return nil
		}
		through = l.highest
		return l.admitReadOfAll(ctx, through)
	})
	log := sideLogReader{
		machine: p.l.machine, SideLogRange: SideLogRange{Index: everyIndex, Through: through}, next: changesFrom(p.l.id, p.State.CaughtUp+1),
	}
	for err == nil && !log.done() {
		p.page.reset()
		err = p.confirmRead(log.read(func(reader *store.Reader, logged loggedKey) (int, error) {
			v, err := reader.Get(logged.Index, logged.Key, logged.time)
			if v.Time == logged.time { // or else its index has been removed
				p.page.add(logged.Index, v, !logged.isInsert())
			}
			return len(v.Value), err
		}))
		if err == nil {
			err = visit(p.page.versions)
		}
	}
	return through, err
}

// ErrTooManyLocks is why a parent is not sealed until one of its transactions has ended.
var ErrTooManyLocks = errors.New("its transactions hold more row locks than it can hand on")

// Seal stops the shard for good, unless the split is abandoned. It fails if some attempt's outcome takes
// long, or if a transaction would lose its locks.
func (p *Parent) Seal(ctx context.Context) error {
	return p.asLeader(func(l *leader) error {
		// An attempt that has lost a participant makes this fail before any other is refused.
		inFlight := func(*intent) bool { return true }
		if err := l.awaitIntents(ctx, inFlight); err != nil {
			return err
		}
		l.draining = true
		defer func() { l.draining = false }()
		draining, cancel := context.WithTimeout(ctx, maxDrain)
		defer cancel()
		if err := l.awaitIntents(draining, inFlight); err != nil {
			return err
		}
		if !l.locks.FitsTransfer() {
			return ErrTooManyLocks
		}
		next := l.state.split
		next.SealedAt = max(l.latestServed(), next.CaughtUp)
		l.locks.InterruptAll() // the waiters ask again, and so find the children
		return l.logSplitState(ctx, next)
	})
}

// Rewind seals a parent whose children have lost what it gave them, no earlier than the shard map says that it
// was sealed, and has the copy begin again. With giveUp it aborts the attempts whose outcomes it has not learned.
func (p *Parent) Rewind(ctx context.Context, firstChild base.ShardID, sealedAt base.Timestamp, giveUp bool) error {
	return p.asLeader(func(l *leader) error {
		l.draining = true
		defer func() { l.draining = false }()
		inFlight := func(*intent) bool { return true }
		if giveUp {
			for _, in := range l.intents.matching(inFlight) {
				slog.Warn("a commit whose outcome no shard remembers is given up", "shard", l.id, "attempt", in.ID)
				l.learnOutcome(shardapi.Outcome{ID: in.ID, PrepareResult: shardapi.PrepareResult{Status: shardapi.Aborted}})
			}
		}
		if err := l.awaitIntents(ctx, inFlight); err != nil {
			return err
		}
		at := max(l.latestServed(), l.state.split.SealedAt, sealedAt)
		return l.logSplitState(ctx, SplitState{FirstChild: firstChild, CaughtUp: at, Resume: new(store.Position), SealedAt: at})
	})
}

// HasRemoved reports whether the shard has removed an index. It makes sure that no other replica leads meanwhile.
func (p *Parent) HasRemoved(ctx context.Context, index base.IndexID) (has bool, err error) {
	err = p.asLeader(func(l *leader) error {
		err := l.proposeAndWait(ctx, &command{})
		has = l.state.indexes[index].Phase == removed
		return err
	})
	return has, err
}

// MayBeSealed reports whether a seal has been proposed.
func (p *Parent) MayBeSealed() (sealed bool) {
	_ = p.asLeader(func(l *leader) error { sealed = l.sealed; return nil })
	return sealed
}

// Inheritance returns what the children of a sealed shard need beside its versions.
func (p *Parent) Inheritance() (inherited Inheritance, err error) {
	err = p.asLeader(func(l *leader) error {
		if l.state.split.SealedAt == 0 {
			invariant.Violated("shard %d would have its children activated before it is sealed", l.id)
		}
		inherited = Inheritance{marks: l.state.marks, locks: l.locks.TransferAll()}
		inherited.ReadLeaseEnd = l.state.split.SealedAt
		for _, id := range slices.Sorted(maps.Keys(l.state.indexes)) {
			// No build runs during a split. A pin is that of one which has failed, and the children have no side log for it.
			inherited.indexes = append(inherited.indexes, indexTransition{id, indexState{Phase: max(l.state.indexes[id].Phase, unpinned)}})
		}
		return nil
	})
	return inherited, err
}
