package querystats

import (
	"maps"
	"strings"
	"sync/atomic"
	"time"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/syntax"
)

// A Counter is one of the counts of a table.
type Counter = int

// These are the columns of pg_stat_user_tables from seq_scan to n_tup_del.
const (
	SeqScans Counter = iota
	SeqRows
	IndexScans
	IndexRows
	Inserted
	Updated
	Deleted
	counters
)

// TableCounts has a table's value of each Counter.
type TableCounts [counters]int64

// A Tally gathers what one session's statement does to tables, until it is recorded.
type Tally struct {
	Schema *catalog.Schema // of the statement; nil if it has been resumed
	tables []tableTally
}

type tableTally struct {
	Table  catalog.TableID
	Counts TableCounts
}

// Add adds to a count. A nil Tally counts nothing.
func (t *Tally) Add(table *catalog.Table, counter Counter, n int64) {
	if t == nil {
		return
	}
	i := 0
	for i < len(t.tables) && t.tables[i].Table != table.ID {
		i++
	}
	if i == len(t.tables) {
		t.tables = append(t.tables, tableTally{Table: table.ID})
	}
	t.tables[i].Counts[counter] += n
}

// Reset empties it.
func (t *Tally) Reset() { *t = Tally{tables: t.tables[:0]} }

type tableEntry struct {
	counts [counters]atomic.Int64
	id     catalog.TableID
	gone   atomic.Bool

	scanner atomic.Pointer[entry] // see Scanner
	scanned atomic.Int64          // when, since the history's origin
}

// A statement counts as a Scanner if it reads minScanned rows in sequence, and scanFactor times as many as it returns or writes.
const minScanned, scanFactor = 1000, 10

// A Scanner is the last statement that has scanned a table for a few of its rows.
type Scanner struct {
	Table catalog.TableID
	Text  string
}

// Wire implements wire.Message.
func (s *Scanner) Wire(c *wire.Codec) {
	wire.Uint(c, &s.Table)
	c.String(&s.Text)
}

// Scanners returns those that have ended since some time, each on one short line.
func (s *Store) Scanners(since time.Time) (scanners []Scanner) {
	const maxScanners, maxBytes = 32, 300
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.tablesMu.RLock()
	defer s.tablesMu.RUnlock()
	for id, t := range s.tables {
		if e := t.scanner.Load(); e != nil && e.text != "" && t.scanned.Load() >= int64(since.Sub(s.history.origin)) && len(scanners) < maxScanners {
			scanners = append(scanners, Scanner{id, syntax.Clip(strings.Join(strings.Fields(e.text), " "), maxBytes)})
		}
	}
	return scanners
}

// tableRefs are the entries of a statement's tables, in the order in which it last met them.
type tableRefs []*tableEntry

// Abandon counts what a statement that has failed did to tables, as PostgreSQL does.
func (s *Store) Abandon(r *Ref, tally *Tally) { s.flush(tally, &r.tables, nil, nil) }

// flush is given the statement and its execution, unless that has failed.
func (s *Store) flush(tally *Tally, refs *tableRefs, statement *entry, x *Execution) {
	for i := range tally.tables {
		t := &tally.tables[i]
		if i == len(*refs) {
			*refs = append(*refs, nil)
		}
		e := (*refs)[i]
		if e == nil || e.id != t.Table || e.gone.Load() {
			e = s.table(t.Table, tally.Schema)
			(*refs)[i] = e
		}
		if statement != nil && t.Counts[SeqRows] >= max(minScanned, scanFactor*x.Rows) {
			e.scanner.Store(statement)
			e.scanned.Store(int64(x.Ended.Sub(s.history.origin)))
		}
		for counter, n := range t.Counts {
			if n != 0 {
				e.counts[counter].Add(n)
			}
		}
	}
	tally.Reset()
}

// table returns a table's entry. Whenever their number has doubled, it removes those of the tables that a schema lacks.
func (s *Store) table(id catalog.TableID, schema *catalog.Schema) *tableEntry {
	s.tablesMu.RLock()
	e := s.tables[id]
	s.tablesMu.RUnlock()
	if e != nil {
		return e
	}
	s.tablesMu.Lock()
	defer s.tablesMu.Unlock()
	if len(s.tables) >= s.pruneAt && schema != nil {
		maps.DeleteFunc(s.tables, func(id catalog.TableID, e *tableEntry) bool {
			e.gone.Store(schema.TableByID(id) == nil)
			return e.gone.Load()
		})
		const few = 256
		s.pruneAt = 2*len(s.tables) + few
	}
	if s.tables[id] == nil {
		s.tables[id] = &tableEntry{id: id}
	}
	return s.tables[id]
}

func (s *Store) readTables() *tablesReply {
	s.tablesMu.RLock()
	defer s.tablesMu.RUnlock()
	reply := new(tablesReply)
	for id, e := range s.tables {
		t := tableTally{Table: id}
		for counter := range t.Counts {
			t.Counts[counter] = e.counts[counter].Load()
		}
		reply.Tables = append(reply.Tables, t)
	}
	return reply
}
