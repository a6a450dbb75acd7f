package client

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

// This file has the traffic that Config.TableLocks adds. Writers post letters to an inbox, and count on its row 0.
// Other clients lock the inbox, by LOCK TABLE or by DDL, and then do what is only safe under that lock: they read it
// twice, move its letters to an archive, or replace it by a copy. No letter is ever removed from both tables.

// The coverage events of TableLocks.
const (
	TableLocked = "table-locked" // a client read a table twice under its lock
	MixedBlock  = "mixed-block"  // a client was told that a block has committed, whose DDL locked a table under writes
)

const (
	postersPerNode = 2
	letterGap      = 60 * time.Millisecond
	tableLockGap   = 600 * time.Millisecond

	lockNotAvailable = "55P03"
)

// A postOffice is the state that the clients of the locked table share.
type postOffice struct {
	prefix string // of the tables' names; it takes the place of $_ in a statement

	mu      sync.Mutex
	letters map[int64]bool // that clients were told they had posted
	counted int64          // how often they were told that they had raised row 0
}

const inboxColumns = "(id bigint PRIMARY KEY, n bigint DEFAULT 0)"

func (o *postOffice) expand(sql string) string { return strings.ReplaceAll(sql, "$_", o.prefix) }

func (c *Clients) createPostOffice(ctx context.Context, through *connection) error {
	c.office = &postOffice{prefix: fmt.Sprintf("torture%d_", c.Seed), letters: map[int64]bool{}}
	for _, sql := range []string{"CREATE TABLE $_inbox " + inboxColumns, "CREATE TABLE $_archive (id bigint PRIMARY KEY)", "INSERT INTO $_inbox VALUES (0)"} {
		if _, err := through.queryWithRetry(ctx, c.office.expand(sql)); err != nil {
			return fmt.Errorf("%s: %w", sql, err)
		}
	}
	return nil
}

func (c *Clients) startPostOffice(start func(func(context.Context, *rand.Rand))) {
	for range len(c.gateways) * postersPerNode {
		start(func(ctx context.Context, random *rand.Rand) { c.newSession(random).post(ctx) })
	}
	for range 2 {
		start(func(ctx context.Context, random *rand.Rand) { c.newSession(random).lockInbox(ctx) })
	}
}

// post writes by each path to a commit: an insert alone, an insert in a block that stays open, and a pushed-down update.
func (s *session) post(ctx context.Context) {
	defer s.close()
	for o := s.office; sleep(ctx, upTo(s.random, 2*letterGap*time.Duration(max(1, s.Slowdown/4)))); {
		conn, letter, counts := s.choose(nil), s.tokens.Add(1), oneIn(s.random, 3)
		sql, pause := fmt.Sprintf("INSERT INTO $_inbox (id) VALUES (%d)", letter), pick(s.random, 0, 0, upTo(s.random, 4*letterGap))
		if oneIn(s.random, 24) { // for longer than a lock waits for a node's answer
			pause = upTo(s.random, 4*tableLockGap)
		}
		if counts {
			sql = "UPDATE $_inbox SET n = n + 1 WHERE id = 0"
		}
		err := s.use(conn, changeTimeout, func(ctx context.Context) error {
			if pause == 0 {
				return conn.run(ctx, o.expand(sql))
			}
			if err := conn.run(ctx, "BEGIN", o.expand(sql)); err != nil {
				return err
			}
			sleep(ctx, pause)
			return conn.run(ctx, "COMMIT")
		})
		s.expect(err, sql)
		o.mu.Lock()
		if err == nil && counts {
			o.counted++
		} else if err == nil {
			o.letters[letter] = true
		}
		o.mu.Unlock()
	}
}

// drawLock returns a statement after which no other client can write the inbox, once the block has gone on to its rows.
func (s *session) drawLock() (sql string, isDDL bool) {
	if oneIn(s.random, 2) {
		return fmt.Sprintf("LOCK $_inbox IN %s MODE %s", pick(s.random, "SHARE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE", "ACCESS EXCLUSIVE"), pick(s.random, "", "", "NOWAIT")), false
	}
	return pick(s.random,
		"ALTER TABLE $_inbox ALTER n SET DEFAULT 0",
		"ALTER TABLE $_inbox DROP CONSTRAINT IF EXISTS k, ADD CONSTRAINT k CHECK (n >= 0)",
		"DROP INDEX IF EXISTS $_inbox_n; CREATE INDEX IF NOT EXISTS $_inbox_n ON $_inbox (n)"), true
}

func (s *session) lockInbox(ctx context.Context) {
	defer s.close()
	const summary = "SELECT count(*), sum(id)::bigint, sum(n)::bigint FROM $_inbox"
	for o := s.office; sleep(ctx, upTo(s.random, 2*tableLockGap*time.Duration(max(1, s.Slowdown/8)))); {
		conn, pause := s.choose(nil), pick(s.random, upTo(s.random, tableLockGap/2), upTo(s.random, 2*tableLockGap))
		lock, isDDL := s.drawLock()
		work := pick(s.random,
			[2]string{"SELECT 1", "SELECT 1"},
			[2]string{"INSERT INTO $_archive SELECT id FROM $_inbox WHERE id <> 0", "DELETE FROM $_inbox WHERE id <> 0"},
			[2]string{"CREATE TABLE $_new_inbox " + inboxColumns + "; INSERT INTO $_new_inbox SELECT * FROM $_inbox", "DROP TABLE $_inbox; ALTER TABLE $_new_inbox RENAME TO $_inbox"})
		end := pick(s.random, "COMMIT", "COMMIT", "COMMIT", "ROLLBACK")
		err := s.use(conn, changeTimeout, func(ctx context.Context) error {
			if err := conn.run(ctx, "BEGIN; SET LOCAL lock_timeout = 3000", o.expand(lock)); err != nil {
				return err
			}
			before, err := conn.within(ctx, o.expand(summary))
			if err == nil {
				err = conn.run(ctx, o.expand(work[0]))
			}
			if err != nil {
				return err
			}
			sleep(ctx, pause)
			after, err := conn.within(ctx, o.expand(summary))
			if err != nil {
				return err
			}
			s.Recorder.Count(TableLocked, 1)
			if !slices.Equal(before[0], after[0]) {
				s.Recorder.Incident("table-lock", "after %s, a table's count and sums went from %v to %v", lock, before[0], after[0])
			}
			return conn.run(ctx, o.expand(work[1]), end)
		})
		s.expect(err, lock+"; "+work[0], lockNotAvailable, inUse, cancelled)
		if err == nil && isDDL && end == "COMMIT" {
			s.Recorder.Count(MixedBlock, 1)
		}
		_ = s.auditLetters()
	}
}

// auditLetters requires that one snapshot has each confirmed write, and no letter twice.
func (s *session) auditLetters() error {
	o := s.office
	o.mu.Lock()
	missing, counted := maps.Clone(o.letters), o.counted
	o.mu.Unlock()
	rows, err := s.ask(o.expand("SELECT id, count(*), sum(n)::bigint FROM (SELECT id, n FROM $_inbox UNION ALL SELECT id, 0 FROM $_archive) AS letters GROUP BY id"))
	s.expect(err, "a search for lost letters")
	if err != nil {
		return err
	}
	missing[0] = true
	for _, row := range rows {
		delete(missing, number(row[0]))
		if row[1] != "1" || row[0] == "0" && number(row[2]) < counted {
			s.Recorder.Incident("table-lock", "row %s is there %s times and counts %s, after %d confirmed counts on row 0", row[0], row[1], row[2], counted)
		}
	}
	if len(missing) > 0 {
		s.Recorder.Incident("table-lock", "confirmed rows are in neither table: %v", slices.Sorted(maps.Keys(missing)))
	}
	return nil
}

// settlePostOffice also requires that no lock has outlasted its transaction.
func (s *session) settlePostOffice() error {
	conn := s.choose(nil)
	if err := s.use(conn, changeTimeout, func(ctx context.Context) error {
		return conn.run(ctx, s.office.expand("BEGIN; LOCK $_inbox, $_archive NOWAIT; COMMIT"))
	}); err != nil {
		return err
	}
	return s.auditLetters()
}
