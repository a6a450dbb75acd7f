package feed

import (
	"testing"

	"ledgerline/internal/base"
)

func TestAConfirmedPositionNeverHasTooLowANumber(t *testing.T) {
	const gap = 10 // between the times of two transactions
	for _, sent := range []uint64{100, 5 * maxUnconfirmed} {
		var p progress
		for number := uint64(1); number <= sent; number++ {
			p.note(numbered{base.Timestamp(gap * number), number})
		}
		if len(p.pending) > maxUnconfirmed {
			t.Errorf("%d transactions are remembered", len(p.pending))
		}
		for through := base.Timestamp(3); through < base.Timestamp(gap*sent+2*gap); through += 7 {
			p.confirm(through)
			got, want := p.position().number, min(uint64(through/gap), sent)
			if got < want || got > sent || got > want && sent <= maxUnconfirmed {
				t.Fatalf("of %d transactions, %d are up to %d, but the slot counts %d", sent, want, through, got)
			}
		}
	}
}
