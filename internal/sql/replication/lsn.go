package replication

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"ledgerline/internal/base"
	"ledgerline/internal/jobs/feed"
	"ledgerline/internal/kv/shardapi"
)

// An LSN is a position in PostgreSQL's log. Here a commit's record begins at its timestamp, and is one byte long.
type LSN uint64

// After returns the position of a consumer that has all commits up to a time.
func After(through base.Timestamp) LSN { return LSN(through) + 1 }

// Restart returns a slot's restart_lsn. A consumer whose own position is above that has missed nothing, even if its
// driver has meanwhile confirmed a stretch without transactions. Debezium checks just that.
func Restart(slot feed.Slot) LSN { return LSN(cmp.Or(slot.LastSent, slot.Confirmed)) }

// through is the inverse of After.
func (l LSN) through() base.Timestamp { return base.Timestamp(min(max(l, 1), 1<<63) - 1) }

// A consumer that comes back looks for the last position that it has stored, and passes over all up to there. So a
// change must not share its position with another of its transaction, with the end of a commit, or with a keepalive.
// The last two lie on the grid of commits' timestamps, or just after it, and changes lie halfway between its points.
// All are below their commit, or a consumer could name its position before it has the whole transaction.

// changeStep is the distance between two changes of a transaction.
const changeStep = shardapi.GridStep

// firstChange returns the position of a transaction's first change. That is above the last commit to any of its rows,
// since the shards have left room (shardapi.Spacing). The last t.Changes positions stay unused: nodes of wire.V7
// have given those out, and a consumer that has stored one must not take a later change for it.
func firstChange(t feed.Transaction) LSN {
	return LSN(shardapi.GridFloor(t.At-base.Timestamp(t.Changes*(changeStep+1)))) + changeStep/2
}

// idleAt returns what a keepalive may say once all commits up to a time have been sent.
func idleAt(through base.Timestamp) LSN { return After(shardapi.GridFloor(through)) }

// xidOf returns a transaction's id. As in PostgreSQL, ids rise, begin at 3, and wrap after 32 bits.
func xidOf(t feed.Transaction) uint32 {
	const first = 3
	if t.Number == 0 {
		return max(uint32(t.At), first)
	}
	return uint32(first + (t.Number-1)%(1<<32-first))
}

func (l LSN) String() string { return fmt.Sprintf("%X/%X", uint32(l>>32), uint32(l)) }

func parseLSN(text string) (_ LSN, valid bool) {
	first, second, _ := strings.Cut(text, "/")
	high, highErr := strconv.ParseUint(first, 16, 32)
	low, lowErr := strconv.ParseUint(second, 16, 32)
	return LSN(high<<32 | low), highErr == nil && lowErr == nil
}
