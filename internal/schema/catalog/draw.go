package catalog

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"ledgerline/internal/base"
)

// maxAhead bounds the values that a statement takes in one call.
const maxAhead = 4096

// Draws has the values that one statement has taken ahead of its need, from sequences that other nodes
// serve. Each time it takes as many as it has used so far. The zero value is ready.
type Draws struct {
	Expected int64 // how many values it will need of each sequence, if that is known
	ahead    []drawnAhead
}

type drawnAhead struct {
	sequence *Sequence
	grant
	used    int64
	setvals uint64 // how many the node had seen before it asked for the grant
	debt    *debt  // nil unless the statement counts among its borrowers
}

// ordered reports whether a sequence's values come from its server.
func (s *Sequence) ordered() bool { return s.Cache <= 1 }

// Draw is nextval. Unless the sequence has a CACHE, the value follows all those that any node had
// returned before the statement began. If d is not nil, the statement must end with GiveBack.
func (s *Sequences) Draw(ctx context.Context, d *Draws, sequence *Sequence) (int64, error) {
	if !sequence.ordered() {
		return s.Next(ctx, sequence)
	}
	var single drawnAhead
	a, want := &single, int64(1)
	if d != nil {
		i := slices.IndexFunc(d.ahead, func(a drawnAhead) bool { return a.sequence.ID == sequence.ID })
		if i < 0 {
			i, d.ahead = len(d.ahead), append(d.ahead, drawnAhead{sequence: sequence})
		}
		a = &d.ahead[i]
		want = min(max(a.used, d.Expected-a.used, 1), maxAhead)
	}
	setvals := s.setvals.Load()
	if a.setvals != setvals {
		s.giveBack(a)
	}
	if a.Count == 0 {
		if want > 1 && a.debt == nil {
			a.debt = &s.blockOf(sequence.ID).debt
			a.debt.borrowers.Add(1)
		}
		var err error
		if a.grant, err = s.request(ctx, sequence, want); err != nil {
			return 0, err
		}
		a.sequence, a.setvals = sequence, setvals
	}
	a.used++
	return a.cut(1, a.sequence.Increment).First, nil
}

// GiveBack empties d. The values that are left over leave no gap, unless a later one has been drawn.
func (s *Sequences) GiveBack(d *Draws) {
	for i := range d.ahead {
		s.giveBack(&d.ahead[i])
		if debt := d.ahead[i].debt; debt != nil {
			debt.borrowers.Add(-1)
		}
	}
	clear(d.ahead)
	d.Expected, d.ahead = 0, d.ahead[:0]
}

func (s *Sequences) giveBack(a *drawnAhead) {
	if a.Count > 0 {
		r := requestFor(returnValues, a.sequence)
		r.Values, a.grant = a.grant, grant{}
		_, _ = s.askNode(context.Background(), s.blockOf(r.ID).route.get(s.transport.Self()), r) // a gap does no harm
	}
}

// A route is a node's way to a sequence's server. One call is under way at a time, and all who wait meanwhile share the next.
type route struct {
	server atomic.Uint64 // where it was last found

	mu      sync.Mutex
	waiting []*drawer
	busy    bool
}

func (r *route) set(server base.NodeID) { r.server.Store(uint64(server)) }

func (r *route) get(otherwise base.NodeID) base.NodeID {
	if server := r.server.Load(); server != 0 {
		return base.NodeID(server)
	}
	return otherwise
}

type drawer struct {
	ctx      context.Context
	sequence *Sequence
	want     int64

	done  chan struct{}
	grant grant
	err   error
}

// request returns at least one value, and at most want.
func (s *Sequences) request(ctx context.Context, sequence *Sequence, want int64) (grant, error) {
	r := &s.blockOf(sequence.ID).route
	if r.get(0) == s.transport.Self() { // then one at a time costs no more, and leaves no gap
		return s.askForValues(ctx, sequence, 1)
	}
	d := &drawer{ctx: ctx, sequence: sequence, want: want, done: make(chan struct{})}
	r.mu.Lock()
	r.waiting = append(r.waiting, d)
	if !r.busy {
		r.busy = true
		go s.runRounds(r)
	}
	r.mu.Unlock()
	select {
	case <-d.done:
		return d.grant, d.err
	case <-ctx.Done():
		return grant{}, context.Cause(ctx)
	}
}

func (s *Sequences) askForValues(ctx context.Context, sequence *Sequence, count int64) (grant, error) {
	request := requestFor(drawValues, sequence)
	request.Values.Count = count
	reply, err := s.ask(ctx, request)
	if err != nil {
		return grant{}, err
	}
	s.borrow(sequence, reply.Values.Count-1)
	return reply.Values, nil
}

func (s *Sequences) runRounds(r *route) {
	for round := r.next(nil); len(round) > 0; round = r.next(round) {
		// Only those who have the same definition can share a call.
		sequence, sharing, total := round[0].sequence, 0, int64(0)
		for ; sharing < len(round) && round[sharing].sequence == sequence; sharing++ {
			total += round[sharing].want
		}
		values, err := s.askForValues(context.Background(), sequence, total)
		for ; sharing > 0 && (values.Count > 0 || err != nil); sharing, round = sharing-1, round[1:] {
			round[0].grant, round[0].err = values.cut(round[0].want, sequence.Increment), err
			close(round[0].done)
		}
	}
}

// next returns those who are left from the last round, and those who have come since.
func (r *route) next(left []*drawer) []*drawer {
	r.mu.Lock()
	defer r.mu.Unlock()
	round := slices.DeleteFunc(append(left, r.waiting...), func(d *drawer) bool { return d.ctx.Err() != nil })
	r.waiting, r.busy = nil, len(round) > 0
	return round
}
