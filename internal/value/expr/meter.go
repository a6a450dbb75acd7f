package expr

import (
	"context"
	"errors"
	"sync"
	"time"

	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/resource/admission"
	"ledgerline/internal/resource/quota"
	"ledgerline/internal/value/datum"
)

const (
	// checkInterval is the work between two checks of the context and the clock.
	// A unit of work is about a nanosecond, or one byte read or written.
	checkInterval = 128 << 10
	// nodeWork is what any operator costs, besides the size of its operands.
	nodeWork = 32
	// timeSlice is how long an evaluation runs before it lets other work go first.
	timeSlice = time.Millisecond

	// chargeStep is the unit in which a Meter charges its account, so that small
	// values cost an addition and a comparison.
	chargeStep = 4 << 10
	// maxValueBytes bounds a computed value. Nothing longer could be sent or stored.
	maxValueBytes = 64 << 20

	// SharedAllowance is the memory that an evaluation at a shard or in a job may use
	// without drawing on the quota. It is small because one statement starts one at every shard.
	SharedAllowance = 32 << 10
)

var (
	errValueTooLong = pgerr.New(pgerr.ProgramLimitExceeded, "requested length too large")
	// ErrTooSlow ends an evaluation that has reached the limit of Meter.LimitWork.
	ErrTooSlow         = pgerr.New(pgerr.ProgramLimitExceeded, "expression takes too long for one row")
	errOverSmallBudget = pgerr.New(pgerr.ProgramLimitExceeded, "expression is too costly to evaluate here")
)

// A Meter accounts for the memory and the work of evaluation. It serves one
// goroutine at a time. The zero Meter has no limits.
//
// Memory is reserved before it is allocated. The operands of an operator are
// released when it has its result, and the result of Eval stays reserved until
// the caller releases it. Work is counted as it is done, inside long loops too,
// and every so often the Meter checks its context and yields the CPU.
//
// Inside this package a Meter stops an evaluation by panicking with an
// interruption, which every exported entry point turns back into an error. That
// lets it stop loops that cannot return one, such as a sort or a regular expression.
type Meter struct {
	Context context.Context // nil if nothing can cancel the evaluation
	Memory  quota.Account   // the owner may charge other things to it too
	// Yield, if it is set, is called in place of admission.Yield after each time slice.
	Yield func() error
	// Overhead is memory that the owner holds, uncharged, for as long as the evaluation takes.
	Overhead int

	held, charged int       // bytes reserved, and the part of Memory that covers them
	work          int       // since the last check
	sliceBegan    time.Time // zero before the first check
	workLeft      int       // see LimitWork; 0 if there is no limit
	smallBudget   bool      // see WithSmallBudget: evaluation fails at the first check
}

// An interruption is a failure that says nothing about the row: the evaluation
// was cancelled, ran out of memory, or met a bug.
type interruption struct{ error }

func (i interruption) Unwrap() error { return i.error }

// Interrupted reports whether an evaluation that failed with err might succeed
// on the same row at another time, or might have succeeded before.
func Interrupted(err error) bool {
	_, ok := errors.AsType[interruption](err)
	return ok
}

// catch is deferred by every entry point. It turns any panic into the evaluation's
// error, and marks it so that no caller takes it for a verdict on the row.
func catch(err *error) {
	switch failure := recover().(type) {
	case nil:
	case interruption:
		*err = failure
	default:
		*err = interruption{contain.Error(failure)}
	}
}

var smallBudgetEnvs = sync.Pool{New: func() any { return new(Env) }}

// WithSmallBudget calls f with an Env that allows about a tenth of a millisecond and
// 128 KB in all, and never waits. It is for a caller that cannot be cancelled or that
// blocks others, such as a shard's leader. If the budget is exceeded, evaluation fails,
// and the caller must leave the work to a gateway.
func WithSmallBudget(f func(*Env)) {
	env := smallBudgetEnvs.Get().(*Env)
	env.Meter = Meter{smallBudget: true}
	f(env)
	smallBudgetEnvs.Put(env)
}

// Step counts work that the caller does on behalf of a statement. It fails once
// the context has ended. A nil Meter counts nothing.
func (m *Meter) Step(work int) (err error) {
	if m != nil {
		defer catch(&err)
		m.step(work)
	}
	return nil
}

// Reserve charges memory that the caller is about to allocate. A nil Meter charges nothing.
func (m *Meter) Reserve(bytes int) (err error) {
	if m != nil {
		defer catch(&err)
		m.reserve(bytes)
	}
	return nil
}

// Err returns the cause of the context's end, or nil.
func (m *Meter) Err() error {
	if m.Context == nil || m.Context.Err() == nil {
		return nil
	}
	return interruption{context.Cause(m.Context)}
}

// LimitWork makes evaluation fail with 54000 after about so much more work.
// 0 lifts the limit.
func (m *Meter) LimitWork(work int) { m.workLeft = work }

// Held returns the bytes that are reserved, as a mark for ReleaseTo.
func (m *Meter) Held() int { return m.held }

// ReleaseTo releases what was reserved since Held returned the mark.
func (m *Meter) ReleaseTo(mark int) {
	m.held = mark
	if m.charged > mark+2*chargeStep {
		m.refund()
	}
}

// Release releases so many bytes, whenever they were reserved.
func (m *Meter) Release(bytes int) { m.ReleaseTo(m.held - bytes) }

// Reset releases everything and forgets the work done. A loop that yields
// between rows calls it for each, so that only a costly row yields within itself.
func (m *Meter) Reset() {
	m.work = 0
	m.ReleaseTo(0)
}

func (m *Meter) refund() {
	spare := m.charged - m.held - chargeStep
	m.Memory.Shrink(spare)
	m.charged -= spare
}

func (m *Meter) step(work int) {
	m.work += work
	if m.work >= checkInterval {
		m.check()
	}
}

func (m *Meter) check() {
	if m.smallBudget {
		panic(interruption{errOverSmallBudget})
	}
	if m.workLeft > 0 {
		if m.workLeft <= m.work {
			panic(interruption{ErrTooSlow})
		}
		m.workLeft -= m.work
	}
	m.work = 0
	if m.Context == nil {
		return
	}
	err := context.Cause(m.Context)
	if err == nil && time.Since(m.sliceBegan) >= timeSlice {
		m.chargeBeforeYield()
		fault.Reach("expr.yield")
		if m.Yield != nil {
			err = m.Yield()
		} else {
			err = admission.Yield(m.Context)
		}
		m.sliceBegan = time.Now()
	}
	if err != nil {
		panic(interruption{err})
	}
}

// chargeBeforeYield charges the quota for memory that the allowance would cover. Only
// as many evaluations run as there are cores, so their allowances add up to little.
// But thousands can be waiting to run.
func (m *Meter) chargeBeforeYield() {
	if bytes := m.held + m.Overhead; bytes > 4*chargeStep && !m.Memory.Cover(bytes) {
		panic(interruption{m.Memory.Exhausted("an expression")})
	}
}

// reserve also counts the work of filling the memory.
func (m *Meter) reserve(bytes int) {
	m.step(bytes)
	if m.held+bytes > m.charged {
		m.charge(m.held + bytes + chargeStep - m.charged)
	}
	m.held += bytes
}

func (m *Meter) charge(bytes int) {
	if err := m.Memory.Grow(bytes, "an expression"); err != nil {
		panic(interruption{err})
	}
	m.charged += bytes
}

// reserveValue reserves the memory of a result whose size is known.
func (m *Meter) reserveValue(bytes int) error {
	if bytes > maxValueBytes {
		return errValueTooLong
	}
	m.reserve(bytes)
	return nil
}

// grow returns buffer with room for so many more bytes of a result.
func (m *Meter) grow(buffer []byte, bytes int) ([]byte, error) {
	needed := len(buffer) + bytes
	switch {
	case needed <= cap(buffer):
		return buffer, nil
	case needed > maxValueBytes:
		return nil, errValueTooLong
	}
	size := min(max(2*cap(buffer), needed), maxValueBytes)
	m.reserve(size)
	grown := append(make([]byte, 0, size), buffer...)
	m.Release(cap(buffer))
	return grown, nil
}

// keepResult ends an operator that began at the mark, and leaves reserved what its
// result keeps alive. A result that is much smaller than what was reserved may
// be a slice of a large operand, so it is copied.
func (m *Meter) keepResult(mark int, d datum.Datum) (datum.Datum, error) {
	size, reserved := len(d.Text()), m.held-mark
	switch {
	case size > maxValueBytes:
		return datum.Null, errValueTooLong
	case size > reserved:
		m.reserve(size - reserved)
	case size == 0:
		d = d.Clone()
		m.ReleaseTo(mark)
	case reserved > chargeStep && size < reserved/2:
		d = d.Clone()
		m.ReleaseTo(mark + size)
	}
	return d, nil
}

// compare is datum.Compare, with its work counted.
func (m *Meter) compare(a, b datum.Datum) int {
	m.step(nodeWork + a.Work() + b.Work())
	return datum.Compare(a, b)
}
