//go:build !race

package txn

import (
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/tools/modelcheck"
)

// This tries every order of events for a statement that locks a row beside its round, and a rival that writes the row. No
// clock need ever move, so any node may be frozen, with any other. An old leader answers for ever, as if it were too.
// Package clock checks the quorum itself, which is one number here.
const (
	lastTime     base.Timestamp = 4
	missedCommit                = "a lock's answer lacks a commit that was acknowledged before its statement began"
	belowRead                   = "a key gets a version at or below a timestamp at which it was read"
)

type lockCheckModel struct{ without string }

type modelLeader struct {
	leaseEnd, highest, mark, version base.Timestamp
}

type lockCheckWorld struct {
	leaders  [2]modelLeader
	current  int            // the one that can commit
	register base.Timestamp // of the quorum
	acked    base.Timestamp // the newest commit that has been acknowledged
	read     base.Timestamp // the latest time at which a client has relied on an answer without a lock

	// These are the statement's.
	began, locked, confirmed bool
	at, owed, floor          base.Timestamp
	seen, leaseEnd           base.Timestamp

	broken string
}

func (m lockCheckModel) Next(w lockCheckWorld, visit func(string, lockCheckWorld)) {
	step := func(event string, change func(*lockCheckWorld)) {
		next := w
		change(&next)
		visit(event, next)
	}
	m.stepShard(w, step)
	for at := base.Timestamp(1); at <= lastTime && !w.began; at++ {
		step("a statement begins", func(w *lockCheckWorld) { w.began, w.at, w.owed = true, at, w.acked })
	}
	if w.began && !w.confirmed {
		step("its round ends", func(w *lockCheckWorld) { w.confirmed, w.floor = true, w.register })
	}
	for i, l := range w.leaders[:w.current+1] {
		if w.began && !w.locked && w.at <= l.leaseEnd {
			step("a leader answers", func(w *lockCheckWorld) {
				w.locked, w.seen, w.leaseEnd = true, l.version, l.leaseEnd
				w.leaders[i].mark, w.read = max(l.mark, w.at), max(w.read, w.at)
			})
		}
	}
	if !w.locked || !w.confirmed && m.without != "round" {
		return
	}
	request := shardapi.LockRequest{At: w.at, Locks: []Lock{{Existing: true}}}
	reply := shardapi.LockReply{LeaseEnd: w.leaseEnd, Locked: []LockedEntry{{Entry: Entry{Time: w.seen}}}} // 0 is no row, and so no lock
	if !holdsAt(w.floor, &request, &reply) && m.without != "lease" {
		step("it asks again", func(w *lockCheckWorld) { w.locked, w.at = false, w.floor })
	} else if w.seen < w.owed {
		step("it uses the answer", func(w *lockCheckWorld) { w.broken = missedCommit })
	} else if w.floor > w.at {
		step("it uses an answer from before its floor", func(*lockCheckWorld) {})
	}
}

func (m lockCheckModel) stepShard(w lockCheckWorld, step func(string, func(*lockCheckWorld))) {
	l := w.leaders[w.current]
	if l.leaseEnd < lastTime {
		step("the lease is renewed", func(w *lockCheckWorld) { w.leaders[w.current].leaseEnd++ })
	}
	if w.current == 0 {
		succeed := func(w *lockCheckWorld, end base.Timestamp) {
			w.current, w.leaders[1] = 1, modelLeader{leaseEnd: end, highest: end, version: l.version}
		}
		step("a successor is elected", func(w *lockCheckWorld) { succeed(w, max(l.leaseEnd, l.highest)) })
		step("the leadership is transferred", func(w *lockCheckWorld) {
			end := l.highest
			if m.without != "transfer" {
				end = max(end, l.mark)
			}
			w.leaders[0].leaseEnd = 0
			succeed(w, end)
		})
	}
	at := max(w.register, l.highest+1) // the rival has had its time confirmed, and its clock says no more
	if m.without != "mark" {
		at = max(at, l.mark+1)
	}
	if at <= lastTime && w.register <= l.leaseEnd {
		step("the rival commits", func(w *lockCheckWorld) {
			w.leaders[w.current].version, w.leaders[w.current].highest = at, at
			if at <= w.read {
				w.broken = belowRead
			}
		})
	}
	if l.version > w.acked {
		step("its commit is acknowledged", func(w *lockCheckWorld) { w.acked, w.register = l.version, max(w.register, l.version+1) })
	}
}

func (lockCheckModel) Broken(w lockCheckWorld) string { return w.broken }

func TestALockBesideItsRoundInEveryOrder(t *testing.T) {
	t.Parallel()
	modelcheck.All(lockCheckModel{}, lockCheckWorld{}).ExpectSafe(t,
		"it asks again", "it uses an answer from before its floor", "a successor is elected", "the leadership is transferred")
	for rule, promise := range map[string]string{"round": missedCommit, "lease": missedCommit, "mark": belowRead, "transfer": belowRead} {
		t.Run("without the "+rule, func(t *testing.T) {
			modelcheck.All(lockCheckModel{rule}, lockCheckWorld{}).ExpectBroken(t, promise)
		})
	}
}
