// Package querystats counts the executions of each statement, and what they do to each table. It is
// behind pg_stat_statements, pg_stat_user_tables, and ledgerline.statements, wait_history and advice.
//
// A gateway counts its own clients' statements, by user, database and fingerprint. Whoever reads asks every node, and adds up.
// An entry also keeps an Example of its statement, so that the planner can try indexes on it.
//
// Invariants:
//
//   - Once a Ref has found its entry, Record allocates nothing, hashes nothing and waits for no lock,
//     but for the first execution of a plan, and for the few that enter the history.
//   - The entries stay within the bytes of their Store. Those that have lately taken the least time make room.
//   - Nothing is stored. A node's counts end with its process.
package querystats

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/base/stage"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
)

const (
	// maxEntries is PostgreSQL's default for pg_stat_statements.max.
	maxEntries = 5000
	// MaxTextBytes bounds the text that is shown. A longer statement has no Example.
	MaxTextBytes = 16 << 10
	// entryBytes is what an entry takes beside its texts and arguments, with its place in the map.
	entryBytes = 352
)

// A Key names an entry.
type Key struct {
	Role uint32 // see catalog.Role.ID
	ID   int64  // see syntax.QueryID
	Place
}

// A Place says where a statement has run. Equal texts in different places are about different tables.
// It is zero in what nodes exchange before wire.V8.
type Place struct {
	Database catalog.TableID
	// Namespaces is a hash of those of the statement's tables. Only the advice keeps their counts apart.
	Namespaces uint64
}

// A Store has one node's counts.
type Store struct {
	capacity int // in bytes

	mu        sync.RWMutex
	entries   map[Key]*entry
	bytes     int
	evictions int64
	since     time.Time // its start, or the last reset

	history *history

	tablesMu sync.RWMutex
	tables   map[catalog.TableID]*tableEntry
	pruneAt  int // the number of tables at which the dropped ones are next removed
}

// NewStore returns a Store that keeps so many bytes.
func NewStore(bytes int) *Store {
	return &Store{capacity: bytes, entries: map[Key]*entry{}, since: time.Now(), history: newHistory(), tables: map[catalog.TableID]*tableEntry{}}
}

type entry struct {
	calls, rows, nanos atomic.Int64
	shortest, longest  atomic.Int64
	squares            atomic.Uint64 // a float: the sum of the squares of the calls' nanoseconds
	cancelledNanos     atomic.Int64

	gone    atomic.Bool // it has left the Store, and is only kept by Refs
	example atomic.Pointer[example]
	plans   [maxPlans]atomic.Pointer[planCounts] // changed under the Store's mutex

	// The Store's mutex guards these.
	key         Key
	text        string
	added       time.Time
	usage       float64 // its time, of which each eviction forgets a part
	scoredNanos int64   // the time that is in usage already
}

func (e *entry) bytes() int {
	bytes := entryBytes + len(e.text) + e.example.Load().bytes()
	for i := range e.plans {
		bytes += e.plans[i].Load().bytes()
	}
	return bytes
}

// A Statement is what an entry is made from.
type Statement struct {
	Key
	Text       string       // as the client wrote it
	Planned    string       // as the planner sees it, or "" if it reads and writes no table
	Path       catalog.Path // under which it was planned
	Parameters []datum.Type
}

// A Ref is where one session counts one statement. Its zero value has found no entry.
type Ref struct {
	entry   *entry
	path    catalog.Path
	example int64 // the serial number of the entry's example, if that has the statement's very text and types
	tables  tableRefs
}

// Found reports whether Record can do without a call of Find, for an execution under a path.
func (r *Ref) Found(path catalog.Path) bool {
	return r.entry != nil && !r.entry.gone.Load() && r.path == path
}

// Find points a Ref at the entry of a statement, which it adds if there is none.
func (s *Store) Find(r *Ref, statement *Statement) {
	s.mu.RLock()
	r.entry = s.entries[statement.Key]
	s.mu.RUnlock()
	if r.entry == nil || r.entry.example.Load().yieldsTo(statement) {
		r.entry = s.add(statement)
	}
	r.path, r.example = statement.Path, r.entry.example.Load().serialFor(statement)
}

// add adds a statement's entry, or gives the one that there is a new example.
func (s *Store) add(statement *Statement) *entry {
	text, example := syntax.Normalize(statement.Text, MaxTextBytes), newExample(statement)
	s.mu.Lock()
	defer s.mu.Unlock()
	if needed := entryBytes + len(text) + example.bytes(); s.bytes+needed > s.capacity || len(s.entries) >= maxEntries {
		s.evict(needed)
	}
	e := s.entries[statement.Key]
	if e == nil {
		e = &entry{key: statement.Key, text: text, added: time.Now()}
		e.shortest.Store(math.MaxInt64)
		s.entries[e.key], s.bytes = e, s.bytes+e.bytes()
	}
	s.bytes += example.bytes() - e.example.Swap(example).bytes()
	return e
}

// evict frees a tenth more than is needed, so that a flood of new statements seldom sorts the entries.
func (s *Store) evict(needed int) {
	const remembered = 0.99 // as in PostgreSQL
	for _, e := range s.entries {
		nanos := e.nanos.Load() + e.cancelledNanos.Load()
		e.usage, e.scoredNanos = remembered*e.usage+float64(nanos-e.scoredNanos), nanos
	}
	for _, e := range slices.SortedFunc(maps.Values(s.entries), func(a, b *entry) int { return cmp.Compare(a.usage, b.usage) }) {
		if s.bytes+needed <= s.capacity/10*9 && len(s.entries) <= maxEntries/10*9 {
			break
		}
		s.remove(e)
	}
	s.evictions++
}

func (s *Store) remove(e *entry) {
	delete(s.entries, e.key)
	s.bytes, e.text = s.bytes-e.bytes(), ""
	e.example.Store(nil)
	for i := range e.plans {
		e.plans[i].Store(nil)
	}
	e.gone.Store(true)
}

// reset removes the entries that a request names.
func (s *Store) reset(r *Reset) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, e := range s.entries {
		if (!r.OneRole || key.Role == r.Role) && (r.ID == 0 || key.ID == r.ID) && (r.Database == 0 || key.Database == r.Database) {
			s.remove(e)
		}
	}
	if *r == (Reset{}) {
		s.since, s.evictions = time.Now(), 0
	}
}

// An Execution is one run of a statement, up to its end or its suspension.
type Execution struct {
	Ended     time.Time
	Took      time.Duration
	Waits     *stage.Account
	PID       int32
	Indexes   string // the secondary ones that its plan reads
	Rows      int64
	Args      []datum.Datum
	Resumed   bool // it goes on from a suspension, and is no new call
	Cancelled bool // as by statement_timeout. It is no call either, but the advice needs to know of it.
}

// Record counts an execution, and empties the Tally of what it did to tables. Find must have been called.
func (s *Store) Record(r *Ref, x Execution, tally *Tally) {
	e, nanos := r.entry, int64(x.Took)
	s.flush(tally, &r.tables, e, &x)
	s.history.offer(e, &x)
	if x.Cancelled {
		e.cancelledNanos.Add(nanos)
		e.example.Load().sample(r.example, x.Args)
		return
	}
	e.nanos.Add(nanos)
	e.rows.Add(x.Rows)
	for old := e.longest.Load(); nanos > old && !e.longest.CompareAndSwap(old, nanos); old = e.longest.Load() {
	}
	for square := float64(nanos) * float64(nanos); ; {
		if old := e.squares.Load(); e.squares.CompareAndSwap(old, math.Float64bits(math.Float64frombits(old)+square)) {
			break
		}
	}
	if x.Resumed {
		return
	}
	s.countForPlan(e, &x)
	for old := e.shortest.Load(); nanos < old && !e.shortest.CompareAndSwap(old, nanos); old = e.shortest.Load() {
	}
	if example := e.example.Load(); e.calls.Add(1)%sampleEvery == 0 || example.lacksSamples() {
		example.sample(r.example, x.Args)
	}
}
