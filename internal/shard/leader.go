package shard

import (
	"context"
	"errors"
	"time"

	"ledgerline/internal/clock"
	"ledgerline/internal/fault"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/replica"
	"ledgerline/internal/store"
	"ledgerline/internal/wire"
)

const (
	// leaseSpan is how far ahead a leader logs its ceiling. A successor's
	// first commits may wait that long, less what the election took.
	leaseSpan = 1500 * time.Millisecond
	// renewalPeriod leaves room for a renewal to take a second. On an idle
	// cluster it takes up to two of Raft's ticks.
	renewalPeriod = leaseSpan / 3
	// maxUnusedRenewals is how long a lease is kept up for nobody. Then it lapses,
	// and the next request waits for one round of the log.
	maxUnusedRenewals = 20

	// attemptLifetime is how long after it was made an attempt may arrive.
	// Records of attempts are kept at least as long, for gateways that lost
	// an answer and come back to ask.
	attemptLifetime = 30 * time.Second

	// maxWait bounds any one wait at a leader. The gateway then asks again.
	maxWait = time.Second
)

var (
	// errNotLeader says that the request had no effect, and belongs elsewhere or later.
	errNotLeader = errors.New("not the leader")
	errImpatient = errors.New("waited too long")
	errDiskFull  = pgerr.New(pgerr.DiskFull, "the disks of a shard's replicas are full").WithHint("Drop an index or a table, or add space.")
)

// A leader is what a replica knows only while it leads, for one term. The
// machine's mutex guards it, and all its methods are called with that held.
type leader struct {
	*machine
	term    uint64
	deposed chan struct{}

	// high is at or above every timestamp served, proposed or committed.
	high clock.Timestamp
	// servesUntil is the ceiling that this leader has logged.
	servesUntil clock.Timestamp
	// yielded is when it last gave its lease up, for a transfer.
	yielded time.Time

	// These marks, as they will be once every proposal has applied.
	fence                uint64
	floor, refusedBefore clock.Timestamp

	proposals []func() // what to do as each applies, in log order
	renewing  bool
	unused    int    // periods since a request needed the lease
	told      Limits // by the last renewal
	unlogged  []Outcome
	claims    []*claim // in the order made
	census    census
	locks     lockTable
	intents   int // waiters, for any lock, that may join a convoy
	cache     rowCache
	// inherited is how far the store had got when l began. The marks of the
	// cache tell nothing of earlier writes.
	inherited store.Position
}

// Lead implements replica.Machine.
func (m *machine) Lead(term uint64) {
	m.Follow()
	m.mu.Lock()
	defer m.mu.Unlock()
	l := &leader{
		machine: m, term: term, deposed: make(chan struct{}), locks: inheritLocks(m.bequests),
		high:  max(m.state.Ceiling, m.state.Horizon),
		fence: m.state.Fence, floor: m.state.Floor, refusedBefore: m.state.RefusedBefore,
		cache: rowCache{marks: m.host.marks}, inherited: m.host.marks.ofShard(m.id).Load(),
	}
	if fault.On("shard.no-leader-lease") {
		l.high = 0
	}
	for _, p := range m.prepares {
		c := newClaim(p.Attempt)
		c.time, c.prepare, c.since = p.time, p, time.Time{} // its gateway's outcome went to our predecessor
		l.begin(c)
	}
	if len(l.claims)+len(l.locks.byKey) > 0 {
		select {
		case m.host.inheritances <- struct{}{}:
		default:
		}
	}
	m.leader = l
	m.host.leading.Add(1)
	l.renew()
}

// Follow implements replica.Machine.
func (m *machine) Follow() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.leader != nil {
		close(m.leader.deposed)
		m.leader = nil
		m.host.leading.Add(-1)
	}
}

// Yield implements replica.Machine. It lowers the ceiling to what was really
// served, so that the successor need not wait the lease out, and bequeaths the locks.
func (m *machine) Yield() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if l := m.leader; l != nil {
		l.servesUntil, l.yielded = 0, time.Now()
		_ = l.propose(&command{Renewal: &renewal{Ceiling: l.high, Bequests: l.locks.bequeath()}}, nil) // if not, the successor waits
	}
}

// renewIfWanted is called once a period. A shard that nobody uses logs nothing,
// unless a renewal has news for its followers.
func (l *leader) renewIfWanted() {
	if l.unused++; l.unused <= maxUnusedRenewals || len(l.claims)+len(l.unlogged) > 0 || l.told != l.host.limits() {
		l.renew()
	}
}

// renew proposes to extend the lease, unless a transfer may be under way.
func (l *leader) renew() {
	now, err := l.host.clock.Now()
	if err != nil || l.renewing || time.Since(l.yielded) < renewalPeriod {
		return
	}
	r := &renewal{
		Ceiling: max(l.high, now.Latest.Add(leaseSpan), l.servesUntil),
		Floor:   now.Earliest.Add(-attemptLifetime),
		Limits:  l.host.limits(),
	}
	yielded := l.yielded
	err = l.propose(&command{Renewal: r}, func() {
		l.renewing = false
		if l.yielded == yielded {
			l.servesUntil = r.Ceiling
		}
	})
	if err == nil {
		l.renewing, l.told = true, r.Limits
		l.floor, l.high = max(l.floor, r.Floor), max(l.high, r.Horizon)
	}
}

// propose appends cmd to the log. Once it has applied, onApply, if any, is
// called with the mutex held; if the leader is deposed first, it never is.
func (l *leader) propose(cmd *command, onApply func()) error {
	if cmd.Renewal != nil && cmd.Renewal.Ceiling.Sub(l.servesUntil) < leaseSpan-renewalPeriod {
		// With time to spare, the renewals of all shards can share a frame.
		return l.proposeBy(l.group.ProposeUnhurried, cmd, onApply)
	}
	return l.proposeBy(l.group.Propose, cmd, onApply)
}

// commit is propose for a command that may apply a little late, unless it is
// hastened. See replica.Group.Commit.
func (l *leader) commit(cmd *command, receipt replica.Receipt, onApply func()) error {
	return l.proposeBy(func(term uint64, data []byte) error { return l.group.Commit(term, data, receipt) }, cmd, onApply)
}

func (l *leader) proposeBy(propose func(term uint64, data []byte) error, cmd *command, onApply func()) error {
	cmd.Term, cmd.Outcomes = l.term, l.unlogged
	if err := propose(l.term, wire.Marshal(cmd)); err == replica.ErrNotLeader {
		return errNotLeader
	} else if err != nil {
		return err
	}
	cmd.counter().Inc()
	l.unlogged = l.unlogged[:0]
	l.proposals = append(l.proposals, onApply)
	return nil
}

// applied notes that the oldest n proposals have applied.
func (l *leader) applied(n int) {
	for _, onApply := range l.proposals[:n] {
		if onApply != nil {
			onApply()
		}
	}
	left := copy(l.proposals, l.proposals[n:])
	clear(l.proposals[left:])
	l.proposals = l.proposals[:left]
}

// log proposes cmd and waits for it to apply. It is for commands that are
// safe to repeat, since after an error cmd may apply all the same.
func (l *leader) log(ctx context.Context, cmd *command) error {
	done := make(chan struct{})
	if err := l.propose(cmd, func() { close(done) }); err != nil {
		return err
	}
	return l.await(ctx, done, maxWait)
}

// await releases the mutex until event happens. If it returns nil, l still
// leads.
func (l *leader) await(ctx context.Context, event <-chan struct{}, patience time.Duration) (err error) {
	l.mu.Unlock()
	timer := time.NewTimer(patience)
	defer timer.Stop()
	select {
	case <-event:
	case <-l.deposed:
	case <-timer.C:
		err = errImpatient
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	l.mu.Lock()
	if l.leader != l {
		return errNotLeader
	}
	return err
}

// unlocked runs work that reads the store, without the mutex.
func (l *leader) unlocked(work func() error) error {
	l.mu.Unlock()
	defer l.mu.Lock()
	return l.explain(work())
}

// awaitLease returns once the lease covers at. Until then a successor may
// exist that has committed at or below it.
func (l *leader) awaitLease(ctx context.Context, at clock.Timestamp) error {
	if l.unused = 0; at > l.servesUntil {
		l.renew()
	}
	for at > l.servesUntil && !fault.On("shard.no-leader-lease") {
		if err := l.await(ctx, l.changed.next(), maxWait); err == errImpatient && l.group.OutOfSpace() {
			return errDiskFull // no room even to renew it
		} else if err != nil {
			return err
		}
	}
	return nil
}
