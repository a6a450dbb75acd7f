package shard

import (
	"context"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
)

// A leader serves reads only up to the end of its read lease, and after a crash its successor commits only
// above that end. The commit wait then holds those commits back until the lease has run out. So the lease
// should be no longer than it takes to notice a failure and hold an election. But it must outlast its own
// renewal, or reads would wait. Its length therefore follows the time that renewals take. Any length is safe.
const (
	renewalPeriod              = 100 * time.Millisecond
	minLeaseSpan, maxLeaseSpan = 400 * time.Millisecond, 1500 * time.Millisecond
	// leaseDecayDivisor sets how fast a span that a slow renewal has lengthened shrinks again: by
	// this fraction of itself at each renewal.
	leaseDecayDivisor = 50
	// maxUnusedRenewals is how often a lease that no request uses is renewed. Then it
	// lapses, and the next request waits for one round of replication.
	maxUnusedRenewals = 50
	// transferPause is how long a leader that has given its lease up leaves its successor to take over.
	transferPause = 500 * time.Millisecond

	// A node makes about renewalsPerPeriod renewals at most. If twice as many of its leases are in use, each is renewed
	// less often, and so lasts longer, by up to maxSkippedRenewals periods.
	renewalsPerPeriod, maxSkippedRenewals = 64, 9
	// An idle shard skips idleSkipFactor times as many periods before it logs new GC limits.
	idleSkipFactor = 30
)

// skippedRenewals returns how many periods each of so many leases should skip after a renewal.
func skippedRenewals(leases int64) int {
	return int(min(max(leases/renewalsPerPeriod-1, 0), maxSkippedRenewals))
}

// nextLeaseSpan returns the span that follows a renewal which took the given time. A lease has to last
// from its own proposal until the next one has committed, which is two renewals and at most one period.
// The third is a margin.
func nextLeaseSpan(span, took time.Duration) time.Duration {
	return min(max(minLeaseSpan, span-span/leaseDecayDivisor, renewalPeriod+3*took), maxLeaseSpan)
}

// isInUse reports whether the lease should be kept from lapsing.
func (l *leader) isInUse() bool {
	return l.unused <= maxUnusedRenewals || l.intents.len()+len(l.unlogged) > 0
}

// renewIfWanted is called once a period. An idle shard logs nothing, unless its
// followers have new GC limits to learn.
func (l *leader) renewIfWanted() {
	l.validations.dropUnused()
	l.withdrawStuckDependents()
	l.unused++
	l.unrenewed++
	if l.isInUse() {
		if l.unrenewed > l.skipping {
			l.renew()
		}
	} else if logged := l.loggedLimits; logged != l.host.limits() && l.unrenewed > idleSkipFactor*skippedRenewals(l.host.leading.Load()) {
		l.renew()
		if l.loggedLimits != logged {
			idleRenewals.Inc()
		}
	}
}

// renew proposes to extend the read lease, unless a leadership transfer may be under way. The caller
// must flush the group. The extension holds as soon as the entry is committed, since any successor
// applies it before it leads. So a leader whose applying lags goes on serving.
func (l *leader) renew() {
	now, err := l.host.clock.Now()
	if err != nil || l.renewing || time.Since(l.transferStarted) < transferPause {
		return
	}
	skipping := skippedRenewals(l.host.leasesInUse.Load())
	r := &renewal{
		ReadLeaseEnd:   max(l.latestServed(), now.Latest.Add(l.leaseSpan+time.Duration(skipping)*renewalPeriod), l.servesUntil),
		OldestAccepted: now.Earliest.Add(-attemptLifetime),
		GCLimits:       l.host.limits(),
	}
	proposed, leasesEnded := time.Now(), l.leasesEnded
	onCommit := func(committed bool) {
		if committed { // the goroutine that reports it may hold the mutex
			go l.renewed(r.ReadLeaseEnd, proposed, leasesEnded)
		}
	}
	submit := func(term uint64, data []byte) error { return l.group.CommitRenewal(term, data, onCommit) }
	if l.propose(submit, &command{Renewal: r}, nil) == nil {
		l.renewing, l.loggedLimits, l.unrenewed, l.skipping = true, r.GCLimits, 0, skipping
		l.oldestAccepted, l.highest = max(l.oldestAccepted, r.OldestAccepted), max(l.highest, r.SafePoint)
	}
}

// renewed extends the lease after a renewal has committed, unless the leader has given it up since.
// Unlike the leader's other methods, it takes the mutex itself.
func (l *leader) renewed(end base.Timestamp, proposed time.Time, leasesEnded int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.renewing, l.leaseSpan = false, nextLeaseSpan(l.leaseSpan, time.Since(proposed))
	if l.leasesEnded == leasesEnded {
		l.servesUntil = end
	}
	l.leaseChanged.broadcast()
}

// endLease comes before an entry that logs row locks. A successor takes those for all that their holders have, so
// no other may be granted until a later renewal has cancelled them.
func (l *leader) endLease() {
	l.servesUntil = 0
	l.leasesEnded++
}

// awaitReadLease returns once the read lease covers at. Until then, a successor may exist
// that has committed at or below that timestamp.
func (l *leader) awaitReadLease(ctx context.Context, at base.Timestamp) error {
	l.unused = 0
	if at > l.servesUntil {
		l.renew()
		l.group.Flush()
	}
	if fault.On("shard.no-leader-lease") {
		return nil
	}
	for at > l.servesUntil {
		if err := l.waitUnlocking(ctx, l.leaseChanged.next(), maxWait); err == errWaitTimeout && l.group.OutOfSpace() {
			return errDiskFull // there is no space even to log a renewal
		} else if err != nil {
			return err
		}
	}
	return nil
}
