package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// This file and ledger.go have the traffic that Config.Migrations adds. One client keeps altering a
// table that others write. Another keeps replacing a table, in transactions that also write rows.

// The coverage events of Migrations.
const (
	Altered  = "altered"  // a client was told that an ALTER TABLE which visits the rows is done
	Migrated = "migrated" // a client was told that a transaction with DDL and rows has committed
	Staged   = "staged"   // or one whose DDL has visited the rows of a table that others write
)

const (
	migrationGap = 150 * time.Millisecond

	noSuchColumn         = "42703"
	nullValue, duplicate = "23502", "23505"
	checkViolation       = "23514"
)

// migrations is what those clients share.
type migrations struct {
	ledger, version, copy string // the tables

	// round numbers the columns that the ledger gains and loses: x1, y1 and z1, then x2 and so on.
	round atomic.Int64
	// refused has each round in which a write was refused for its x. unconstrained has each round
	// whose constraint was reported to have failed. No round may be in both.
	refused, unconstrained sync.Map
}

func (c *Clients) prepareMigrations(ctx context.Context, through *connection) error {
	name := func(suffix string) string { return fmt.Sprintf("torture%d_%s", c.Seed, suffix) }
	m := &migrations{ledger: name("ledger"), version: name("version"), copy: name("copy")}
	c.migrations = m
	if err := through.open(ctx); err != nil {
		return err
	}
	return through.run(ctx, m.expand(fmt.Sprintf(`DROP TABLE IF EXISTS $ledger, $version, $copy;
		CREATE TABLE $ledger (id int CONSTRAINT $ledger_key PRIMARY KEY, k int NOT NULL DEFAULT 0, n int NOT NULL DEFAULT 0, v bigint DEFAULT 0);
		CREATE INDEX $ledger_n ON $ledger (n) INCLUDE (v);
		INSERT INTO $ledger (id) SELECT generate_series(1, %d);
		CREATE TABLE $version (id int PRIMARY KEY, token bigint); INSERT INTO $version VALUES (1, 0);
		CREATE TABLE $copy (token bigint); INSERT INTO $copy VALUES (0)`, ledgerWriters*ledgerKeys)))
}

func (m *migrations) expand(sql string) string {
	return strings.NewReplacer("$ledger", m.ledger, "$version", m.version, "$copy", m.copy).Replace(sql)
}

// inRound also replaces $x, $y and $z by the columns of a round.
func (m *migrations) inRound(round int64, sql string) string {
	return m.expand(strings.NewReplacer("$x", fmt.Sprint("x", round), "$y", fmt.Sprint("y", round), "$z", fmt.Sprint("z", round)).Replace(sql))
}

func (c *Clients) startMigrations(start func(func(context.Context, *rand.Rand))) {
	for i := range ledgerWriters {
		start(func(ctx context.Context, random *rand.Rand) { c.newSession(random).keepLedger(ctx, i) })
	}
	start(func(ctx context.Context, random *rand.Rand) { c.newSession(random).alterLedger(ctx) })
	start(func(ctx context.Context, random *rand.Rand) { c.newSession(random).migrate(ctx) })
	start(func(ctx context.Context, random *rand.Rand) {
		s := c.newSession(random)
		defer s.close()
		for s.rest(ctx, upTo(random, migrationGap/4)) {
			s.readVersion()
		}
	})
}

// alter sends a schema change, which it sometimes cancels. It returns the SQLSTATE, or "" for success.
// After a lost connection that is 40003.
func (s *session) alter(sql string, alsoFine ...string) string {
	conn, timeout := &connection{node: s.choose(nil).node}, 0
	defer conn.close()
	if oneIn(s.random, 8) {
		timeout = 1 + s.random.IntN(200)
	}
	err := s.use(conn, changeTimeout, func(ctx context.Context) error {
		return conn.run(ctx, fmt.Sprint("SET statement_timeout = ", timeout), sql)
	})
	s.expect(err, sql, append(alsoFine, inUse, cancelled)...)
	switch f := failure(err); {
	case f == nil:
		return ""
	case f.Lost():
		return "40003"
	default:
		return f.Code
	}
}

// A ledgerConstraint is one that the writers sometimes violate, with a query for the rows that do.
type ledgerConstraint struct{ add, violators string }

var ledgerConstraints = []ledgerConstraint{
	{"ADD CHECK ($x <> -1)", "SELECT id FROM $ledger WHERE $x + 0 = -1"},
	{"ALTER $x SET NOT NULL", "SELECT id FROM $ledger WHERE $x + 0 IS NULL"},
	{"ADD UNIQUE ($x)", "SELECT $x + 0 FROM $ledger WHERE $x + 0 IS NOT NULL GROUP BY 1 HAVING count(*) > 1"},
}

// ledgerRewrites keep the ledger's values as the writers see them.
var ledgerRewrites = []string{
	"ALTER v TYPE text", "ALTER v DROP DEFAULT, ALTER v TYPE numeric USING v::numeric, ALTER v SET DEFAULT 0",
	"DROP CONSTRAINT $ledger_key, ADD CONSTRAINT $ledger_key PRIMARY KEY (k, id)",
	"DROP CONSTRAINT $ledger_key, ADD CONSTRAINT $ledger_key PRIMARY KEY (id)",
}

func (s *session) alterLedger(ctx context.Context) {
	defer s.close()
	m := s.migrations
	for s.rest(ctx, upTo(s.random, migrationGap)) {
		round := m.round.Add(1) // first, so that the writers try the column while the nodes learn of it
		alter := func(commands string, alsoFine ...string) string {
			return s.alter(m.inRound(round, "ALTER TABLE $ledger "+commands), alsoFine...)
		}
		s.alterInBlock(round)
		if alter("ADD $x int DEFAULT "+pick(s.random, "NULL", "0")) == "" {
			s.alterRound(ctx, round, alter)
		}
		for old := max(round-2, 1); old <= round; old++ { // in case a drop has failed
			s.alter(m.inRound(old, "ALTER TABLE $ledger DROP IF EXISTS $x, DROP IF EXISTS $y, DROP IF EXISTS $z"))
		}
	}
}

func (s *session) alterRound(ctx context.Context, round int64, alter func(commands string, alsoFine ...string) string) {
	m := s.migrations
	ask := func(sql string) ([][]string, bool) {
		rows, err := s.ask(m.inRound(round, sql))
		s.expect(err, sql)
		return rows, err == nil
	}
	filled := oneIn(s.random, 2) && alter("ADD $y "+pick(s.random, "bigserial", "uuid DEFAULT gen_random_uuid()")) == ""
	const defaults = "SELECT $y::text FROM $ledger WHERE id > 0 ORDER BY id"
	var before [][]string
	if filled {
		s.Recorder.Count(Altered, 1)
		before, _ = ask(defaults)
	}

	constraint := pick(s.random, ledgerConstraints...)
	if oneIn(s.random, 2) {
		constraint = ledgerConstraints[0] // the others seldom hold while some rows still have the default
	}
	outcome := alter(constraint.add, nullValue, duplicate, checkViolation)
	if slices.Contains([]string{nullValue, duplicate, checkViolation, cancelled}, outcome) {
		m.unconstrained.Store(round, outcome)
	}
	if ctx.Err() == nil && alter(pick(s.random, append(ledgerRewrites, "ALTER $x TYPE bigint")...)) == "" {
		s.Recorder.Count(Altered, 1)
		s.checkIndex(m.ledger + "_n")
	}
	if rows, _ := ask(constraint.violators); outcome == "" && len(rows) > 0 {
		s.Recorder.Incident("change", "%s succeeded in round %d, but %v violate it", constraint.add, round, rows)
	}
	if !filled {
		return
	}
	if after, ok := ask(defaults); ok && before != nil && !slices.EqualFunc(before, after, slices.Equal) {
		s.Recorder.Incident("change", "the defaults of round %d were %v, and are now %v", round, before, after)
	}
	if counts, ok := ask("SELECT count(*), count(DISTINCT $y) FROM $ledger"); ok && counts[0][0] != counts[0][1] {
		s.Recorder.Incident("change", "%s rows have %s different defaults in round %d", counts[0][0], counts[0][1], round)
	}
}

// ledgerBlocks each add a column with an index, around a rewrite. They leave the ledger's values as the writers see them, but only
// if they are atomic, and if those that work on rows keep the writers out.
var ledgerBlocks = []string{
	"ALTER TABLE $ledger ADD $z int DEFAULT 1; CREATE INDEX $ledger_$z ON $ledger ($z, n); ALTER TABLE $ledger %s",
	"ALTER TABLE $ledger ADD $z int; ALTER TABLE $ledger %s; SAVEPOINT s; ALTER TABLE $ledger ALTER n TYPE int USING -1; ROLLBACK TO s; CREATE UNIQUE INDEX $ledger_$z ON $ledger (id, $z)",
	"ALTER TABLE $ledger ADD $z int; CREATE INDEX $ledger_$z ON $ledger ($z); ALTER TABLE $ledger %s; UPDATE $ledger SET $z = n, n = -1; UPDATE $ledger SET n = $z",
	"ALTER TABLE $ledger ADD $z int; UPDATE $ledger SET $z = n, n = -1 WHERE id %% 2 = 0; ALTER TABLE $ledger %s; CREATE INDEX $ledger_$z ON $ledger ($z); UPDATE $ledger SET n = $z WHERE id %% 2 = 0",
}

// alterInBlock runs one of those, and requires that it takes effect whole if it commits, and otherwise not at all.
func (s *session) alterInBlock(round int64) {
	m, end := s.migrations, pick(s.random, "COMMIT", "COMMIT", "ROLLBACK")
	block := m.inRound(round, "BEGIN; "+fmt.Sprintf(pick(s.random, ledgerBlocks...), pick(s.random, ledgerRewrites...))+"; "+end)
	outcome := s.alter(block)
	committed := outcome == "" && end == "COMMIT"
	sql := m.inRound(round, `SELECT (SELECT count(*) FROM information_schema.columns WHERE table_name = '$ledger' AND column_name = '$z'),
		(SELECT count(*) FROM pg_indexes WHERE indexname = '$ledger_$z')`)
	rows, err := s.ask(sql)
	s.expect(err, sql)
	if err != nil {
		return
	}
	if column, index := rows[0][0], rows[0][1]; column != index || outcome != "40003" && committed != (column == "1") {
		s.Recorder.Incident("change", "%s ended with %q, and has left %s columns and %s indexes", block, outcome, column, index)
	} else if committed {
		s.Recorder.Count(Staged, 1)
		s.checkIndex(m.inRound(round, "$ledger_$z"))
	}
}

// migrate keeps giving the table copy a new token by DDL, and the table version the same one by an UPDATE.
func (s *session) migrate(ctx context.Context) {
	defer s.close()
	undone := map[int64]string{} // the tokens that must never be seen
	for s.rest(ctx, upTo(s.random, migrationGap)) {
		token := s.tokens.Add(1)
		replace := pick(s.random, "TRUNCATE $copy", "DROP TABLE $copy; CREATE TABLE $copy (token bigint UNIQUE)",
			"CREATE TABLE $copy_new (token int); ALTER TABLE $copy_new ALTER token TYPE bigint; DROP TABLE $copy; ALTER TABLE $copy_new RENAME TO $copy")
		end := pick(s.random, "COMMIT", "COMMIT", "COMMIT", "ROLLBACK")
		// greatest makes a transaction whose outcome was unknown, and which comes late, lose to its successors.
		outcome := s.alter(s.migrations.expand(fmt.Sprintf(
			"BEGIN; UPDATE $version SET token = greatest(token, %d) WHERE id = 1; %s; INSERT INTO $copy SELECT token FROM $version; %s", token, replace, end)))
		committed := outcome == "" && end == "COMMIT"
		if committed {
			s.Recorder.Count(Migrated, 1)
		} else if outcome != "40003" {
			undone[token] = outcome
		}
		seen, ok := s.readVersion()
		if code, wrong := undone[seen]; ok && wrong {
			s.Recorder.Incident("change", "the migration %d was rolled back (%q), but has taken effect", seen, code)
		} else if ok && committed && seen != token {
			s.Recorder.Incident("lost-write", "the migration %d has committed, but the tables have %d", token, seen)
		}
	}
}

// readVersion returns the token of the last migration, and requires that all of that has taken effect.
func (s *session) readVersion() (token int64, ok bool) {
	sql := s.migrations.expand("SELECT v.token, c.token FROM $version v LEFT JOIN $copy c ON true")
	rows, err := s.ask(sql)
	s.expect(err, sql)
	if err == nil && (len(rows) != 1 || rows[0][0] != rows[0][1]) {
		s.Recorder.Incident("change", "a migration has taken effect in part: the tokens are %v", rows)
		return 0, false
	}
	if err != nil {
		return 0, false
	}
	return number(rows[0][0]), true
}

// settleMigrations makes their final checks.
func (s *session) settleMigrations() error {
	m := s.migrations
	for round, code := range m.unconstrained.Range {
		if _, refused := m.refused.Load(round); refused {
			s.Recorder.Incident("refused", "a write was refused by the constraint of round %d, which failed with %s", round, code)
		}
	}
	s.readVersion()
	s.checkIndex(m.ledger + "_n")
	rows, err := s.ask("SELECT name, state FROM ledgerline.indexes WHERE table_name = $1 AND state <> 'readable'", m.ledger)
	if len(rows) > 0 {
		s.Recorder.Incident("no-trace", "every job has ended, but ALTER TABLE has left %v", rows)
	}
	return err
}
