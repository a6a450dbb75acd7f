package replication

import (
	"fmt"
	"strconv"
	"strings"

	"ledgerline/internal/base"
)

// An LSN is a position in PostgreSQL's log. Here a commit's record begins at its timestamp, and is one byte long.
type LSN uint64

// After returns the position of a consumer that has all commits up to a time.
func After(through base.Timestamp) LSN { return LSN(through) + 1 }

// through is the inverse of After.
func (l LSN) through() base.Timestamp { return base.Timestamp(min(max(l, 1), 1<<63) - 1) }

func (l LSN) String() string { return fmt.Sprintf("%X/%X", uint32(l>>32), uint32(l)) }

func parseLSN(text string) (_ LSN, valid bool) {
	first, second, _ := strings.Cut(text, "/")
	high, highErr := strconv.ParseUint(first, 16, 32)
	low, lowErr := strconv.ParseUint(second, 16, 32)
	return LSN(high<<32 | low), highErr == nil && lowErr == nil
}
