package querystats

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
)

var (
	orders = &catalog.Table{ID: 7}
	args   = []datum.Datum{datum.NewInt(-1 << 62), datum.NewText("ann@example.com")}
)

func find(s *Store, id int64, text string) *Ref {
	ref := new(Ref)
	s.Find(ref, &Statement{Key: Key{ID: id}, Text: text, Planned: text, Parameters: []datum.Type{datum.Int8.Type(), datum.Text.Type()}})
	return ref
}

// run does what a session does for a read by key.
func run(s *Store, ref *Ref, tally *Tally, took time.Duration) {
	tally.Add(orders, IndexScans, 1)
	tally.Add(orders, IndexRows, 1)
	s.Record(ref, Execution{Ended: s.history.origin, Took: took, Rows: 1, Args: args}, tally)
}

func TestSumsOverNodes(t *testing.T) {
	all := sums{byKey: map[Key]*Summary{}, capacity: 1 << 20}
	for _, times := range [][]time.Duration{{}, {4, 4, 9}, {2, 4, 5, 5, 7}} {
		s := NewStore(1 << 20)
		ref := find(s, 1, "SELECT 'a'")
		s.Record(ref, Execution{Took: time.Hour, Cancelled: true}, new(Tally))
		for _, took := range times {
			run(s, ref, new(Tally), took*time.Second)
		}
		all.add(s.readStatements(statementsRequest{Examples: true}).Statements)
	}
	s := all.sorted()[0]
	if got := fmt.Sprintln(s.Text, s.Calls, s.Rows, s.Total, s.Shortest, s.Longest, s.Deviation.Round(time.Millisecond), len(s.Example.Args)); got != "SELECT $1 8 8 40s 2s 9s 2s 5\n" {
		t.Error(got)
	}
}

func TestRecordNeitherAllocatesNorWaits(t *testing.T) {
	s, tally := NewStore(1<<20), new(Tally)
	ref := find(s, 1, "SELECT")
	run(s, ref, tally, 1)
	s.mu.Lock()
	s.tablesMu.Lock()
	many := func() {
		for range 1000 {
			run(s, ref, tally, 1)
		}
	}
	if allocations := testing.AllocsPerRun(10, many); allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
	ref.entry.example.Load().mu.Lock()
	many()
}

func TestAFloodKeepsTheCostlyStatementAndTheBound(t *testing.T) {
	const capacity, sessions, each = 256 << 10, 4, 2000
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	s, before := NewStore(capacity), heap()
	run(s, find(s, -1, "SELECT costly"), new(Tally), time.Hour)
	var prepared [sessions][]*Ref
	var flood sync.WaitGroup
	for session := range sessions {
		flood.Go(func() {
			costly, tally := find(s, -1, "SELECT costly"), new(Tally)
			for i := range each {
				ref := find(s, int64(session*each+i), fmt.Sprint("SELECT c", i, strings.Repeat("x", 4000)))
				run(s, ref, tally, time.Millisecond)
				run(s, costly, tally, time.Millisecond)
				prepared[session] = append(prepared[session], ref)
			}
			s.readStatements(statementsRequest{Examples: true})
		})
	}
	flood.Wait()
	if grown := heap() - before; grown > capacity+sessions*each*entryBytes || s.bytes > capacity {
		t.Errorf("the heap has grown by %d bytes, and the store counts %d", grown, s.bytes)
	}
	runtime.KeepAlive(prepared)
	all := sums{byKey: map[Key]*Summary{}, capacity: 4 << 10}
	all.add(s.readStatements(statementsRequest{Examples: true}).Statements)
	if kept := all.sorted(); len(kept) != 1 || kept[0].Calls != 1+sessions*each {
		t.Errorf("the sums have %d statements, the first with %d calls", len(kept), kept[0].Calls)
	}
	s.reset(new(Reset))
	if s.bytes != 0 || prepared[0][each-1].Found(catalog.Path{}) {
		t.Errorf("a reset leaves %d bytes, or a Ref", s.bytes)
	}
}

func TestDroppedTablesAreForgotten(t *testing.T) {
	s := NewStore(1 << 20)
	for id := range catalog.TableID(10000) {
		tally := &Tally{Schema: new(catalog.Schema)}
		tally.Add(&catalog.Table{ID: id}, Inserted, 1)
		s.Abandon(new(Ref), tally)
	}
	if len(s.tables) > 1000 {
		t.Errorf("%d tables are kept", len(s.tables))
	}
}

// BenchmarkRecord has all cores count one statement, with the two readings of the clock that a session adds.
func BenchmarkRecord(b *testing.B) {
	s, started := NewStore(1<<20), time.Now()
	b.ReportAllocs()
	b.RunParallel(func(pb *testing.PB) {
		for ref, tally := find(s, 1, "SELECT"), new(Tally); pb.Next() && ref.Found(catalog.Path{}); {
			began := time.Since(started)
			run(s, ref, tally, time.Since(started)-began)
		}
	})
}

func BenchmarkNewStatement(b *testing.B) {
	s, id := NewStore(16<<20), int64(0)
	for b.Loop() {
		id++
		run(s, find(s, id, "SELECT id, buyer, cents FROM orders WHERE id = $1 AND code = $2"), new(Tally), time.Duration(id*7919%1000))
	}
}
