package querystats

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
	"unsafe"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
)

// A Summary has the counts of a statement, on one node or on all.
type Summary struct {
	Key
	Text                     string
	Calls, Rows              int64
	Total, Shortest, Longest time.Duration
	Deviation                time.Duration // the standard one

	// TimeADay is a rate, since the nodes have not all counted for as long. It includes cancelled executions.
	TimeADay time.Duration

	Example *Example // nil unless it was asked for, and there is one
	Plans   []Plan   // likewise; the latest first
	Samples []Sample // likewise
}

// Wire implements wire.Message.
func (s *Summary) Wire(c *wire.Codec) {
	wire.Uint(c, &s.Role)
	c.String(&s.Text)
	for _, n := range []*int64{&s.ID, &s.Calls, &s.Rows} {
		wire.Int(c, n)
	}
	for _, d := range []*time.Duration{&s.Total, &s.Shortest, &s.Longest, &s.Deviation, &s.TimeADay} {
		wire.Int(c, d)
	}
	wire.Optional(c, &s.Example)
	if c.Since(wire.V7, len(s.Plans)+len(s.Samples) > 0) {
		wire.Messages(c, &s.Plans)
		wire.Messages(c, &s.Samples)
	}
	if c.Since(wire.V8, s.Place != Place{}) {
		wire.Uint(c, &s.Database)
		wire.Uint(c, &s.Namespaces)
	}
}

// Mean returns the nanoseconds of an average call.
func (s *Summary) Mean() float64 { return float64(s.Total) / float64(max(s.Calls, 1)) }

func (s *Summary) squares() float64 {
	return float64(s.Calls) * (float64(s.Deviation)*float64(s.Deviation) + s.Mean()*s.Mean())
}

func (s *Summary) setSquares(squares float64) {
	s.Deviation = 0
	if s.Calls > 1 {
		s.Deviation = time.Duration(math.Sqrt(max(squares/float64(s.Calls)-s.Mean()*s.Mean(), 0)))
	}
}

// Add takes in the counts of another node or user.
func (s *Summary) Add(other *Summary) {
	if s.Calls == 0 || other.Calls > 0 && other.Shortest < s.Shortest {
		s.Shortest = other.Shortest
	}
	if s.Example == nil || other.Example != nil && len(other.Example.Args) > len(s.Example.Args) {
		s.Example = other.Example
	}
	squares := s.squares() + other.squares()
	s.Calls, s.Rows, s.Total, s.Longest = s.Calls+other.Calls, s.Rows+other.Rows, plus(s.Total, other.Total), max(s.Longest, other.Longest)
	s.TimeADay = plus(s.TimeADay, other.TimeADay)
	s.setSquares(squares)
	s.Plans, s.Samples = mergePlans(slices.Concat(s.Plans, other.Plans)), append(s.Samples, other.Samples...)
}

// plus stops at the longest Duration. That is 292 years, which the sessions of a large cluster can reach together.
func plus(a, b time.Duration) time.Duration { return a + min(b, math.MaxInt64-a) }

// Bytes estimates its memory.
func (s *Summary) Bytes() int {
	const planBytes, bucketBytes = 256, 32
	size := entryBytes + len(s.Text) + len(s.Samples)*int(unsafe.Sizeof(Sample{}))
	for _, p := range s.Plans {
		size += planBytes + len(p.Indexes) + bucketBytes*len(p.Times)
	}
	if s.Example != nil {
		size += exampleBytes + len(s.Example.Text) + len(s.Example.Path.Search) + 4*len(s.Example.Types)
		for _, args := range s.Example.Args {
			size += len(args)
		}
	}
	return size
}

// detached returns a copy that does not keep the message which s came in.
func (s Summary) detached() *Summary {
	s.Text, s.Plans = strings.Clone(s.Text), mergePlans(s.Plans)
	if e := s.Example; e != nil {
		path := catalog.Path{
			Database: strings.Clone(e.Path.Database), User: strings.Clone(e.Path.User),
			Search: catalog.SearchList(strings.Clone(string(e.Path.Search))),
		}
		s.Example = &Example{Text: strings.Clone(e.Text), Path: path, Types: e.Types}
		for _, args := range e.Args {
			s.Example.Args = append(s.Example.Args, bytes.Clone(args))
		}
	}
	return &s
}

func (s *Store) readStatements(r statementsRequest) *statementsReply {
	now := time.Now()
	samples := s.history.read(now, r.SamplesAMinute)
	s.mu.RLock()
	defer s.mu.RUnlock()
	reply := &statementsReply{Statements: make([]Summary, 0, len(s.entries)), Evictions: s.evictions, Since: s.since.UnixMicro()}
	for _, e := range s.entries {
		summary := Summary{Key: e.key, Text: e.text, Calls: e.calls.Load(), Rows: e.rows.Load(), Total: time.Duration(e.nanos.Load()), Samples: samples[e]}
		if summary.Calls > 0 {
			summary.Shortest, summary.Longest = time.Duration(e.shortest.Load()), time.Duration(e.longest.Load())
		}
		summary.setSquares(math.Float64frombits(e.squares.Load()))
		// A statement that has just run for the first time must not count as one that runs all day.
		watched := max(now.Sub(e.added), min(now.Sub(s.since), time.Hour), time.Minute)
		summary.TimeADay = time.Duration(float64(int64(summary.Total)+e.cancelledNanos.Load()) * 24 / watched.Hours())
		if r.Plans {
			summary.Plans = e.readPlans(s.history.origin)
		}
		if r.Examples {
			summary.Example = e.example.Load().read()
		} else {
			summary.Namespaces = 0
		}
		if !r.Places {
			summary.Place = Place{}
		}
		reply.Statements = append(reply.Statements, summary)
	}
	return reply
}

// sums adds up the nodes' summaries in bounded memory.
type sums struct {
	byKey           map[Key]*Summary
	bytes, capacity int
}

// add takes in one node's summaries. If the sums then take too much memory, it drops those of the cheapest statements.
func (s *sums) add(summaries []Summary) {
	for _, summary := range summaries {
		sum := s.byKey[summary.Key]
		if sum == nil {
			sum = summary.detached()
			s.byKey[sum.Key] = sum
		} else {
			s.bytes -= sum.Bytes()
			sum.Add(summary.detached())
		}
		s.bytes += sum.Bytes()
	}
	if s.bytes <= s.capacity {
		return
	}
	for all := s.sorted(); s.bytes > s.capacity; all = all[:len(all)-1] {
		s.bytes -= all[len(all)-1].Bytes()
		delete(s.byKey, all[len(all)-1].Key)
	}
}

// sorted has the costliest first.
func (s *sums) sorted() []*Summary {
	return slices.SortedFunc(maps.Values(s.byKey), func(a, b *Summary) int {
		return cmp.Or(cmp.Compare(b.TimeADay, a.TimeADay), cmp.Compare(a.ID, b.ID), cmp.Compare(a.Role, b.Role),
			cmp.Compare(a.Database, b.Database), cmp.Compare(a.Namespaces, b.Namespaces))
	})
}
