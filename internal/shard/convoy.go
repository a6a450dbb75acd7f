package shard

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ledgerline/internal/clock"
	"ledgerline/internal/fault"
)

// A write that changes a row's index entries must know the old row before it can
// prepare them, so it has the row's lock for three round trips. A convoy lets many
// such writes make those trips together.
//
// A waiter may bring the program that it means to run. When the holder prepares,
// its new row is known, and so is the row that each of those waiters would find, one
// after another. Each is told its forecast, and keeps a place at the front of the
// line. It prepares its entries on the other shards, and only then asks this one,
// whose vote so decides the attempt. That takes the lock for no round trip.
//
// A forecast promises nothing. The casting vote is for the attempt only if the row is
// then just as foreseen, and until that vote the gateway shows its client nothing.

const (
	// minConvoy is worth the two round trips by which a convoy holds up the line.
	minConvoy, maxConvoy = 8, 256
	// convoyPatience is how long a member waits for those ahead of it. Meanwhile
	// its entries keep readers waiting, and its gateway holds a schema lease.
	convoyPatience = 2 * lockPatience
	// maxAbsence is how long a member keeps its place while it prepares. As a rule
	// those behind it have given up by then.
	maxAbsence = 2 * convoyPatience

	// Foreseen stands for the time of a row that is only a forecast. No version has it.
	Foreseen clock.Timestamp = 1
)

var castingVotes = promauto.NewCounter(prometheus.CounterOpts{
	Name: "ledgerline_shard_casting_votes_total", Help: "Writes to a hot row that were proposed in a convoy.",
})

// An intent is what a waiter means to do with a row.
type intent struct {
	program  []byte
	forecast []byte // the row that it will find, once it is in a convoy
}

// A place is where a member of a convoy stands in line.
type place struct {
	line   *line
	waiter *waiter
}

// vacate gives up a transaction's place in a convoy, if it has one.
func (t lockTable) vacate(txn ID) {
	if p, ok := t.places[txn]; ok {
		p.line.leave(p.waiter)
		delete(t.places, txn)
	}
}

// resume notes that a member is back for its vote. It returns the member, or nil if it has no place.
func (t lockTable) resume(txn ID) *waiter {
	member := t.places[txn].waiter
	if member != nil {
		member.away = time.Time{}
	}
	return member
}

// passOver takes the members that have stayed away too long from the front of a line.
// If their gateway has died, each would have to be found out as a holder, one by one.
func (t lockTable) passOver(l *line) {
	for len(l.waiters) > 0 && !l.waiters[0].away.IsZero() && time.Since(l.waiters[0].away) >= maxAbsence {
		t.vacate(l.take(0).txn)
	}
}

// summonConvoys is called when c has been proposed as prepared.
func (l *leader) summonConvoys(c *claim) {
	least := minConvoy
	if fault.On("shard.eager-convoys") {
		least = 1
	}
	if l.intents < least {
		return
	}
	for w := range c.Writes.All() {
		held := l.locks.byKey[lockKey{w.Index, string(w.Bytes)}]
		if w.Op != Put || held == nil || held.holder != c.Txn {
			continue
		}
		if members := held.intending(maxConvoy); len(members) >= least {
			l.workers.Go(func() { l.formConvoy(held, c.Txn, members, l.foresee(w, members)) })
		}
	}
}

// foresee returns the row that each waiter would find after w, or nil for one that
// would not simply replace it. It runs without the mutex.
func (l *leader) foresee(w Write, waiters []*waiter) [][]byte {
	rows, row := make([][]byte, len(waiters)), w.Value
	for i, waiter := range waiters {
		next, err := l.host.programs.Rewrite(waiter.intent.program, w.Bytes, row, true)
		if err == nil && next.Op == Put {
			rows[i], row = row, next.Value
		}
	}
	return rows
}

// formConvoy tells waiters their forecasts, as far as these still hold. It takes the mutex itself.
func (l *leader) formConvoy(held *lock, holder ID, waiters []*waiter, rows [][]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.leader != l || held.holder != holder || held.batch > 0 {
		return
	}
	for i, w := range waiters {
		if rows[i] == nil {
			continue
		}
		if !held.leave(w) {
			return
		}
		member := &waiter{txn: w.txn, since: w.since, away: time.Now(), granted: make(chan struct{})}
		held.letThrough(member)
		l.locks.places[w.txn] = place{&held.line, member}
		w.intent.forecast = rows[i]
		close(w.granted)
	}
}

// cast gives the last vote on an attempt that was derived from a forecast. Like a
// rewrite, it commits in one round, on top of the row's writes that are in flight.
func (l *leader) cast(ctx context.Context, req *CastRequest, p *poll) (*VoteReply, error) {
	defer l.locks.release(req.Txn)
	if err := l.awaitLease(ctx, req.ID.Time); err != nil {
		return nil, err
	}
	if member := l.locks.resume(req.Txn); member != nil {
		// If the turn has not come by then, the lock refuses the attempt.
		if err := l.await(ctx, member.granted, convoyPatience); err != nil && err != errImpatient {
			return nil, err
		}
	}
	var writes []Write
	for w := range req.Writes.All() {
		if _, guarded := w.guard(); guarded && w.Expect != Foreseen {
			return nil, &Refusal{Reason: Changed} // only the row is checked here
		}
		writes = append(writes, w)
	}
	i := slices.IndexFunc(writes, func(w Write) bool { return w.Expect == Foreseen })
	if i < 0 {
		return nil, &Refusal{Reason: Changed}
	}
	c := newClaim(&req.Attempt)
	if err := l.stakeOnTop(ctx, c); err != nil {
		return nil, err
	}
	old, _, err := l.latest(Under(writes[i].Index, writes[i].Bytes))
	if err == nil && (!old.Live || !bytes.Equal(old.Value, req.Forecast)) && !fault.On("shard.trust-forecasts") {
		fault.Reach("shard.wrong-forecast")
		err = &Refusal{Reason: Changed}
	}
	if err != nil {
		l.end(c)
		return nil, err
	}
	writes[i].Expect = old.Time
	c.Writes, l.high = Pack(writes...), max(l.high, req.NotBefore)
	castingVotes.Inc()
	return l.proposeVote(c, nil, p)
}
