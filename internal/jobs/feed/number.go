package feed

import (
	"slices"
	"sync"

	"ledgerline/internal/base"
)

// A slot numbers its transactions in order. It stores the number of the last one that its consumer has confirmed,
// and a Reader counts on from there. So a transaction that is sent again has the same number, at any node.

// maxUnconfirmed bounds the transactions whose numbers a claim remembers.
const maxUnconfirmed = 1 << 14

// A numbered transaction is one that a Reader has counted.
type numbered struct {
	at     base.Timestamp
	number uint64
}

// progress is how far a claim's consumer has come.
type progress struct {
	mu        sync.Mutex
	confirmed numbered       // the position, and the number of the last transaction up to it
	last      base.Timestamp // that transaction is no later than this
	pending   []numbered     // the later transactions, or only some if they are many
}

func (p *progress) position() numbered {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.confirmed
}

func (p *progress) lastConfirmed() base.Timestamp {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.last
}

// restart returns the position from which a new Reader counts.
func (p *progress) restart() numbered {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pending = nil
	return p.confirmed
}

// note is given the transactions in order. It always keeps the last.
func (p *progress) note(t numbered) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.pending) == maxUnconfirmed {
		for i := range maxUnconfirmed / 2 {
			p.pending[i] = p.pending[2*i+1]
		}
		p.pending = p.pending[:maxUnconfirmed/2]
	}
	p.pending = append(p.pending, t)
}

// confirm advances the position. Among forgotten transactions it takes the highest number that the position may have, so
// that no number is given twice.
func (p *progress) confirm(through base.Timestamp) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if through <= p.confirmed.at {
		return
	}
	p.confirmed.at = through
	before, pending := p.confirmed.number, p.pending
	switch later := slices.IndexFunc(p.pending, func(t numbered) bool { return t.at > through }); {
	case later >= 0:
		p.confirmed.number, p.pending = p.pending[later].number-1, p.pending[later:]
	case len(p.pending) > 0:
		p.confirmed.number, p.pending = p.pending[len(p.pending)-1].number, nil
	}
	if passed := len(pending) - len(p.pending); passed > 0 && pending[passed-1].number == p.confirmed.number {
		p.last = pending[passed-1].at
	} else if p.confirmed.number != before { // it is among the forgotten
		p.last = through
	}
}
