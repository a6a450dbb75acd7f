package replication

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"ledgerline/internal/base"
	"ledgerline/internal/jobs/feed"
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

// firstChange returns the position of a transaction's first change. That leaves room for the others up to the commit,
// but is above the changes that earlier transactions have made to the same rows.
func firstChange(t feed.Transaction) LSN {
	return max(After(t.At)-LSN(t.Changes), After(t.Follows))
}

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
