package client

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// This file has the traffic that Config.Locks adds. Clients lock the rows of a table of counters, with
// many shapes of statement, and are judged by three rules:
//
//   - A statement gets every row that it asks for, once, or fails.
//   - No two transactions that commit hold the lock of one row at the same time, even if they write nothing.
//   - No two transactions that commit draw the same number from a counter.

// The coverage events of Locks.
const (
	NumberDrawn = "number-drawn" // a transaction committed that had raised a counter
	MutexHeld   = "mutex-held"   // a transaction committed that had locked a row, and not written it
)

// The counters come in groups, and a statement works on one. A counter keeps its name whatever happens to its row.
const (
	updatedGroup  = iota
	replacedGroup // its rows are also deleted and inserted again
	movingGroup   // its rows also change the sign of their primary key
	mutexGroup    // its rows are only locked, and for longer than a failover takes. So are those of the next groups.

	groups    = mutexGroup + 4
	groupSize = 4
	// counterRows is large enough for the planner to prefer an index.
	counterRows = 400

	claimants   = 6 // for the groups that are written, and as many for the others
	lockGap     = 60 * time.Millisecond
	longestHold = 4 * time.Second
)

// lockingReads lock the rows that meet a condition, and return the name and the number of each.
var lockingReads = []string{
	"SELECT name, n FROM $t WHERE $c FOR UPDATE$w",
	"SELECT name, n FROM $t WHERE $c ORDER BY name FOR UPDATE$w",
	"SELECT name, n FROM $t WHERE $c ORDER BY id LIMIT 100 FOR UPDATE$w",
	"SELECT name, max(n) FROM (SELECT * FROM $t WHERE $c FOR UPDATE$w) AS locked GROUP BY name",
	"SELECT DISTINCT name, n FROM (SELECT * FROM $t WHERE $c FOR UPDATE$w) AS locked",
	"WITH locked AS (SELECT * FROM $t WHERE $c FOR UPDATE$w) SELECT name, n FROM locked",
	"SELECT name, n FROM $t JOIN generate_series(1, 100) AS s(k) ON k = name WHERE $c FOR UPDATE OF $t$w",
}

// counters is what the clients of that table know together.
type counters struct {
	table string

	mutex sync.Mutex
	holds map[int64][]hold // of the committed transactions, by name
}

// A hold is the time for which a transaction had a row, from the answer of its statement until it sent its COMMIT.
type hold struct {
	from, until time.Duration
	number      int64
	raised      bool
	sql         string
}

func (h hold) String() string {
	return fmt.Sprintf("%q got %d and held it from %v to %v", h.sql, h.number, h.from, h.until)
}

func (c *Clients) createCounters(ctx context.Context, through *connection) error {
	c.counters = &counters{table: fmt.Sprintf("torture%d_counters", c.Seed), holds: map[int64][]hold{}}
	_, err := through.queryWithRetry(ctx, fmt.Sprintf("CREATE TABLE %s (id int PRIMARY KEY, name int UNIQUE, grp int, n bigint)", c.counters.table))
	for _, sql := range []string{
		fmt.Sprintf("CREATE INDEX IF NOT EXISTS %s_grp ON %[1]s (grp)", c.counters.table),
		fmt.Sprintf("INSERT INTO %s SELECT k, k, (k - 1) / %d, 0 FROM generate_series(1, %d) AS k", c.counters.table, groupSize, counterRows),
	} {
		if err == nil {
			_, err = through.queryWithRetry(ctx, sql)
		}
	}
	return err
}

// A claim is a transaction that locks some counters of one group.
type claim struct {
	level   string
	names   []int64 // that it asks for
	sql     string  // locks them, and returns the name and the number of each
	mayMiss bool
	pause   time.Duration                // while it has the locks
	raises  bool                         // the counters
	write   func(rows [][]string) string // what it sends next, if anything
}

// chooseCounters returns the names of some counters of a group, and a condition that they always meet, and no others.
func (s *session) chooseCounters(group int) (names []int64, condition string) {
	first := int64(group*groupSize + 1)
	for i := range int64(groupSize) {
		names = append(names, first+i)
	}
	switch s.random.IntN(6) {
	case 0:
		return names, fmt.Sprint("grp = ", group)
	case 1:
		column := pick(s.random, "id", "name")
		if group == movingGroup {
			column = "name"
		}
		return names, fmt.Sprintf("%s BETWEEN %d AND %d", column, first, first+groupSize-1)
	}
	s.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	names = names[:1+s.random.IntN(groupSize)]
	column := pick(s.random, "id", "id", "name")
	var values []string
	for _, name := range names {
		values = append(values, fmt.Sprint(name))
		if group == movingGroup && column == "id" {
			values = append(values, fmt.Sprint(-name))
		}
	}
	return names, fmt.Sprintf(pick(s.random, "%s IN (%s)", "%s = ANY('{%s}')"), column, strings.Join(values, ", "))
}

func (s *session) drawClaim(group int) claim {
	table := s.counters.table
	names, condition := s.chooseCounters(group)
	c := claim{
		level: pick(s.random, "READ COMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"),
		names: names, pause: upTo(s.random, lockGap), raises: group < mutexGroup,
	}
	// READ COMMITTED skips a row that was deleted while it waited, although another has taken its key.
	c.mayMiss = group == replacedGroup && c.level == "READ COMMITTED"
	switch {
	case group == replacedGroup && oneIn(s.random, 3):
		c.sql = fmt.Sprintf("DELETE FROM %s WHERE %s RETURNING name, n", table, condition)
		c.write = func(rows [][]string) string {
			return fmt.Sprintf("INSERT INTO %s SELECT k, k, %d, was + 1 FROM %s", table, group, drawn(rows))
		}
	case group == movingGroup && oneIn(s.random, 3):
		c.sql = fmt.Sprintf("UPDATE %s SET id = -id, n = n + 1 WHERE %s RETURNING name, n - 1", table, condition)
	case c.raises && oneIn(s.random, 2):
		c.sql = fmt.Sprintf("UPDATE %s SET n = n + 1 WHERE %s RETURNING name, n - 1", table, condition)
	default:
		wait := pick(s.random, "", "", " SKIP LOCKED")
		c.sql = strings.NewReplacer("$t", table, "$c", condition, "$w", wait).Replace(pick(s.random, lockingReads...))
		c.mayMiss = c.mayMiss || wait != ""
		if !c.raises {
			c.pause = upTo(s.random, longestHold)
		}
		if c.raises { // The client computes the new numbers, so only its locks keep an update from being lost.
			c.write = func(rows [][]string) string {
				return fmt.Sprintf("UPDATE %s SET n = was + 1 FROM %s WHERE name = k", table, drawn(rows))
			}
		} else if oneIn(s.random, 2) { // It writes, but no row that another holder does.
			c.write = func([][]string) string {
				return fmt.Sprintf("UPDATE %s SET n = n + 1 WHERE id = %d", table, counterRows-s.random.IntN(counterRows/2))
			}
		}
	}
	return c
}

// drawn spells out an answer as a table.
func drawn(rows [][]string) string {
	var values []string
	for _, row := range rows {
		values = append(values, "("+strings.Join(row, ", ")+")")
	}
	return "(VALUES " + strings.Join(values, ", ") + ") AS drawn(k, was)"
}

// claimCounters keeps making claims on the groups from first up to end.
func (s *session) claimCounters(ctx context.Context, first, end int) {
	defer s.close()
	for sleep(ctx, upTo(s.random, lockGap*time.Duration(max(1, s.Slowdown/4)))) {
		c, conn := s.drawClaim(first+s.random.IntN(end-first)), s.choose(nil)
		s.expect(s.use(conn, shortTimeout+2*longestHold, func(ctx context.Context) error { return s.claim(ctx, conn, c) }), c.sql)
	}
}

func (s *session) claim(ctx context.Context, conn *connection, c claim) error {
	// The snapshot comes a moment before the locks, so that it is often out of date.
	if err := conn.run(ctx, "BEGIN ISOLATION LEVEL "+c.level, fmt.Sprintf("SELECT FROM %s WHERE id = %d", s.counters.table, counterRows)); err != nil {
		return err
	}
	sleep(ctx, upTo(s.random, lockGap/2))
	rows, err := conn.within(ctx, c.sql)
	if err != nil || !s.requireClaimed(c, rows) || len(rows) == 0 {
		return err
	}
	h := hold{from: s.Recorder.Now(), raised: c.raises, sql: c.level + ": " + c.sql}
	sleep(ctx, c.pause)
	if c.write != nil {
		if err := conn.run(ctx, c.write(rows)); err != nil {
			return err
		}
	}
	h.until = s.Recorder.Now()
	if err := conn.run(ctx, "COMMIT"); err != nil {
		return err
	}
	for _, row := range rows {
		h.number = number(row[1])
		if rival, found := s.counters.add(number(row[0]), h); found {
			s.Recorder.Incident("row-lock", "two transactions committed with counter %s: %v, and %v", row[0], rival, h)
		}
	}
	s.Recorder.Count(map[bool]string{true: NumberDrawn, false: MutexHeld}[c.raises], 1)
	return nil
}

// requireClaimed reports whether a claim has got the rows that it asked for.
func (s *session) requireClaimed(c claim, rows [][]string) bool {
	missing := slices.Clone(c.names)
	for _, row := range rows {
		missing = slices.DeleteFunc(missing, func(name int64) bool { return name == number(row[0]) })
	}
	ok := len(rows)+len(missing) == len(c.names) && (c.mayMiss || len(missing) == 0)
	if !ok {
		s.Recorder.Incident("rows", "%s: %q got %v", c.level, c.sql, rows)
	}
	return ok
}

// add records a hold, and returns an earlier one that rules it out, if there is one.
func (c *counters) add(name int64, h hold) (rival hold, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, other := range c.holds[name] {
		overlap := h.from < other.until && other.from < h.until
		ascending := (h.from < other.from) == (h.number < other.number) && h.number != other.number
		if overlap || h.raised && !ascending {
			rival, found = other, true
		}
	}
	c.holds[name] = append(c.holds[name], h)
	return rival, found
}

// settleCounters requires that every counter can be locked, and is past all the numbers that were drawn from it.
func (s *session) settleCounters() error {
	rows, err := s.ask(fmt.Sprintf("SELECT name, n FROM %s FOR UPDATE NOWAIT", s.counters.table))
	if err == nil && len(rows) != counterRows {
		s.Recorder.Incident("lost-write", "%s has %d of its %d rows", s.counters.table, len(rows), counterRows)
	}
	for _, row := range rows {
		holds := s.counters.holds[number(row[0])]
		if i := slices.IndexFunc(holds, func(h hold) bool { return h.raised && h.number >= number(row[1]) }); i >= 0 {
			s.Recorder.Incident("lost-write", "counter %s ends at %s, although %v", row[0], row[1], holds[i])
		}
	}
	return err
}
