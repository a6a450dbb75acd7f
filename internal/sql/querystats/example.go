package querystats

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
)

const (
	// An example keeps the arguments of so many executions: of the first, and then of one in
	// sampleEvery. That is a prime, so that a client which goes round a few values shows them all.
	samples, sampleEvery = 8, 61
	// A sample has room for sampleBytes and, up to maxSampleBytes, parameterBytes for each parameter. Longer arguments are passed over.
	sampleBytes, parameterBytes, maxSampleBytes = 96, 24, 512
	// An example gives way after exampleLife to another spelling of its statement, whose constants and types are newer.
	exampleLife = 20 * time.Second
	// exampleBytes is what one takes beside its text, types and samples.
	exampleBytes = 384
)

// An Example is a statement that can be planned again.
type Example struct {
	Text  string
	Path  catalog.Path
	Types []uint32 // the OIDs of its parameters' types
	Args  [][]byte // of some of its executions, as datum.AppendValues encodes them
}

// Wire implements wire.Message.
func (e *Example) Wire(c *wire.Codec) {
	c.String(&e.Text)
	wire.Slice(c, &e.Types, wire.Uint[uint32])
	wire.Slice(c, &e.Args, (*wire.Codec).Bytes)
	if c.Since(wire.V6, e.Path != catalog.Path{}) {
		c.String(&e.Path.Database)
		c.String((*string)(&e.Path.Search))
		c.String(&e.Path.User)
	}
}

// An example is an Example whose room for arguments is allocated ahead. Nil stands for none.
type example struct {
	text  string
	path  catalog.Path
	types []uint32
	made  time.Time

	mu    sync.Mutex
	args  [samples][]byte
	taken atomic.Int64
}

func canBeExample(s *Statement) bool { return s.Planned != "" && len(s.Planned) <= MaxTextBytes }

func newExample(s *Statement) *example {
	if !canBeExample(s) {
		return nil
	}
	e := &example{path: s.Path, text: strings.Clone(s.Planned), types: make([]uint32, len(s.Parameters)), made: time.Now()}
	for i, t := range s.Parameters {
		e.types[i] = t.OID()
	}
	for i := range e.args {
		e.args[i] = make([]byte, 0, e.room())
	}
	return e
}

func (e *example) room() int {
	if len(e.types) == 0 {
		return 0
	}
	return min(sampleBytes+parameterBytes*len(e.types), maxSampleBytes)
}

func (e *example) bytes() int {
	if e == nil {
		return 0
	}
	return exampleBytes + len(e.text) + len(e.path.Search) + 4*len(e.types) + samples*e.room()
}

// serial tells an example from the others that its entry has had. A Ref has that and no pointer, which would keep the example's memory.
func (e *example) serial() int64 { return e.made.UnixNano() }

// serialFor returns 0 unless a statement's arguments fit the example.
func (e *example) serialFor(s *Statement) int64 {
	if e == nil || e.text != s.Planned || e.path != s.Path || !slices.EqualFunc(e.types, s.Parameters, func(oid uint32, t datum.Type) bool { return oid == t.OID() }) {
		return 0
	}
	return e.serial()
}

func (e *example) yieldsTo(s *Statement) bool {
	return canBeExample(s) && (e == nil || e.serialFor(s) == 0 && time.Since(e.made) > exampleLife)
}

func (e *example) lacksSamples() bool { return e != nil && e.taken.Load() < samples }

// sample keeps an execution's arguments in place of the oldest, unless it would have to wait or to allocate.
func (e *example) sample(serial int64, args []datum.Datum) {
	if e == nil || e.serial() != serial || len(args) != len(e.types) {
		return
	}
	size := 0
	for _, arg := range args {
		size += parameterBytes + len(arg.Text())
	}
	if size <= e.room() && e.mu.TryLock() {
		oldest := &e.args[e.taken.Add(1)%samples]
		*oldest = datum.AppendValues((*oldest)[:0], args)
		e.mu.Unlock()
	}
}

func (e *example) read() *Example {
	if e == nil {
		return nil
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	read := &Example{Text: e.text, Path: e.path, Types: e.types}
	for _, args := range e.args {
		if len(args) > 0 {
			read.Args = append(read.Args, bytes.Clone(args))
		}
	}
	return read
}
