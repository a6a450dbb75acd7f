package clock

import (
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
)

// A register is one process's part of the time quorum: a number that never falls. It is kept only in
// memory, and serves every epoch in which the process is a member.
type register struct {
	process uint64 // random, and never 0
	value   base.Timestamp
	// open is the first epoch that is not sealed.
	open uint64
	// inherited is the timestamp limit, as read after the process began. So it is at or above whatever an
	// earlier process of the node has answered.
	inherited base.Timestamp
}

// raise sets the register to at least a time. It refuses a call that is meant for an earlier process,
// whose value is lost, and one in an epoch that is sealed.
func (r *register) raise(epoch, process uint64, to base.Timestamp) (value base.Timestamp, ok bool) {
	if process != r.process && !fault.On("clock.ignore-restart") || epoch < r.open && !fault.On("clock.ignore-seal") {
		return 0, false
	}
	r.value = max(r.value, to)
	return r.value, true
}

// seal ends the register's part in an epoch, and returns a bound on all that the member has answered in it.
func (r *register) seal(epoch, process uint64) base.Timestamp {
	r.open = max(r.open, epoch+1)
	if process != r.process && epoch != firstEpoch {
		return r.inherited
	}
	return r.value
}

// majorityOf returns how many of so many members a round needs.
func majorityOf(members int) int {
	if fault.On("clock.no-majority") {
		return 1
	}
	return members/2 + 1
}

// sealsNeeded returns how many members end an epoch: so many that each majority has one of them. Of two members that is
// one, so the epoch outlasts the loss of the other. Nodes may differ on who is in the first epoch, which needs a majority.
func sealsNeeded(epoch uint64, members int) int {
	if epoch == firstEpoch {
		return majorityOf(members)
	}
	return majorityOf(members - 1)
}

// A tally is what the members that have answered a round hold.
type tally struct {
	answers   int
	low, high base.Timestamp
}

func (t *tally) add(value base.Timestamp) {
	if t.answers == 0 || value < t.low {
		t.low = value
	}
	t.answers, t.high = t.answers+1, max(t.high, value)
}

// nextStart returns where the successor of an epoch starts, if enough of its members are sealed. Any such set of
// their bounds would do. It takes the lowest, since that of a restarted member is seconds ahead.
func nextStart(start base.Timestamp, needed int, bounds []base.Timestamp) (_ base.Timestamp, ok bool) {
	if len(bounds) < needed {
		return 0, false
	}
	return max(start, slices.Sorted(slices.Values(bounds))[needed-1]), true
}
