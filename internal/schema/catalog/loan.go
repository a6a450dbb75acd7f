package catalog

import (
	"context"
	"sync/atomic"
	"time"
)

// repayInterval spaces out the repayments of a node that draws all the time.
const repayInterval = 100 * time.Millisecond

// A debt is a node's part of a server's block.lent. The node repays it once none of its statements can hold those values,
// and setval then needs no version. A repayment that is lost only leaves that need. One that reaches another process than
// the lender does no harm: that process is not the counter's only holder, so its setval has a version in any case.
type debt struct {
	values    atomic.Int64
	borrowers atomic.Int64 // the running statements that have asked for several values at once
}

func (s *Sequences) borrow(sequence *Sequence, values int64) {
	if d := &s.blockOf(sequence.ID).debt; values > 0 && d.values.Add(values) == values {
		go s.repay(sequence, d)
	}
}

func (s *Sequences) repay(sequence *Sequence, d *debt) {
	for {
		time.Sleep(repayInterval)
		owed := d.values.Load() // first, since a borrower is counted before its values are
		if d.borrowers.Load() > 0 {
			continue
		}
		r := requestFor(repayValues, sequence)
		r.Values.Count = owed
		_, _ = s.askNode(context.Background(), s.blockOf(r.ID).route.get(s.transport.Self()), r) // it must not count twice
		if d.values.Add(-owed) == 0 {
			return
		}
	}
}
