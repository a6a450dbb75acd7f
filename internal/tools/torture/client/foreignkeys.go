package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// This file has the traffic that Config.ForeignKeys adds. Owners come and go quickly, and other rows
// refer to the latest few, so that deletions meet insertions. No owner's key is used twice, and a row
// that refers to one is deleted only through its owner. So an orphan stays until an audit finds it.
// Owner 0 is never removed, but is updated all the time.

// The coverage events of ForeignKeys.
const (
	ChildRefused  = "child-refused"  // a write got 23503
	KeyAdded      = "key-added"      // a foreign key was added to a table under traffic
	OrphanAudit   = "orphan-audit"   // a snapshot was searched for orphans
	AdvisoryWrite = "advisory-write" // a client wrote under an advisory lock
)

const (
	familyWritersPerNode = 2
	familyGap            = 30 * time.Millisecond
	keyChangeGap         = 500 * time.Millisecond
	recentOwners         = 3
	keptOwners           = 30

	foreignKeyViolation = "23503"
)

// A family is the state that the clients of the tables with foreign keys share.
type family struct {
	prefix string       // of the tables' names; it takes the place of $_ in a statement
	owner  atomic.Int64 // the latest that a client has tried to insert
	// visitors is the table that is getting a foreign key at present, or nil.
	visitors atomic.Pointer[visitors]
}

type visitors struct {
	name   string
	doomed bool         // it has an orphan, so its key can never be added
	rows   atomic.Int64 // that clients were told they had inserted
}

func (f *family) expand(sql string) string { return strings.ReplaceAll(sql, "$_", f.prefix) }

func (c *Clients) createFamily(ctx context.Context, through *connection) error {
	c.family = &family{prefix: fmt.Sprintf("torture%d_", c.Seed)}
	for _, sql := range []string{
		"CREATE TABLE $_owners (id bigint PRIMARY KEY, code bigint UNIQUE, visits int NOT NULL DEFAULT 0)",
		"CREATE TABLE $_pets (id bigint PRIMARY KEY, owner bigint REFERENCES $_owners ON DELETE CASCADE ON UPDATE CASCADE)",
		"CREATE INDEX ON $_pets (owner)",
		"CREATE TABLE $_toys (id bigint PRIMARY KEY, pet bigint REFERENCES $_pets ON DELETE CASCADE)",
		"CREATE TABLE $_licences (id bigint PRIMARY KEY, code bigint REFERENCES $_owners (code) ON UPDATE SET NULL DEFERRABLE INITIALLY DEFERRED)",
		"CREATE TABLE $_turns (id int PRIMARY KEY, n bigint)",
		"INSERT INTO $_owners VALUES (0, 0)",
		"INSERT INTO $_turns VALUES (0, 0)",
	} {
		if _, err := through.queryWithRetry(ctx, c.family.expand(sql)); err != nil {
			return fmt.Errorf("%s: %w", sql, err)
		}
	}
	return nil
}

// recentOwner returns the id and code of an owner that may or may not exist.
func (s *session) recentOwner() int64 {
	return max(1, s.family.owner.Load()-s.random.Int64N(recentOwners))
}

// transact runs statements as one transaction, at any level. It may leave a block open for a while.
func (s *session) transact(statements ...string) error {
	conn := s.choose(nil)
	block, level := len(statements) > 1 || oneIn(s.random, 2), pick(s.random, "READ COMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE")
	pause := pick(s.random, 0, 0, upTo(s.random, 4*familyGap), upTo(s.random, 20*familyGap))
	err := s.use(conn, shortTimeout, func(ctx context.Context) error {
		sql := s.family.expand(strings.Join(statements, "; "))
		if !block {
			return conn.run(ctx, sql)
		}
		if err := conn.run(ctx, "BEGIN ISOLATION LEVEL "+level, sql); err != nil {
			return err
		}
		sleep(ctx, pause)
		return conn.run(ctx, "COMMIT")
	})
	s.expect(err, statements[0], foreignKeyViolation, noSuchTable)
	if violates(err) {
		s.Recorder.Count(ChildRefused, 1)
	}
	return err
}

func violates(err error) bool { return err != nil && failure(err).Code == foreignKeyViolation }

func (s *session) writeFamily(ctx context.Context) {
	defer s.close()
	for sleep(ctx, upTo(s.random, 2*familyGap*time.Duration(max(1, s.Slowdown/4)))) {
		owner, token := s.recentOwner(), s.tokens.Add(1)
		switch s.random.IntN(14) {
		case 0, 1, 2:
			_ = s.transact(fmt.Sprintf("INSERT INTO $_owners VALUES (%d, %[1]d)", s.family.owner.Add(1)))
		case 3, 4:
			s.addPet(owner, token)
		case 5:
			_ = s.transact(fmt.Sprintf("INSERT INTO $_toys SELECT %d, id FROM $_pets WHERE owner = %d LIMIT 1", token, owner))
		case 6:
			_ = s.transact(fmt.Sprintf("INSERT INTO $_licences VALUES (%d, %d)", token, owner))
		case 7:
			_ = s.transact(fmt.Sprintf("DELETE FROM $_owners WHERE id = %d", owner))
		case 8:
			_ = s.transact(fmt.Sprintf("UPDATE $_owners SET %s = %d WHERE id = %d", pick(s.random, "id", "code"), -token, owner))
		case 9: // It removes the old owners too, which keeps the tables small.
			gone := fmt.Sprintf("id = %d OR id <> 0 AND id < %d", owner, owner-keptOwners)
			_ = s.transact("DELETE FROM $_licences WHERE code IS NULL OR code IN (SELECT code FROM $_owners WHERE "+gone+")", "DELETE FROM $_owners WHERE "+gone)
		case 10:
			_ = s.transact(fmt.Sprintf("UPDATE $_owners SET visits = visits + 1 WHERE id = %d", pick(s.random, 0, owner)))
		case 11:
			if err := s.transact(fmt.Sprintf("INSERT INTO $_pets VALUES (%d, 0)", token), "DELETE FROM $_pets WHERE owner = 0 AND id < "+fmt.Sprint(token)); violates(err) {
				s.Recorder.Incident("foreign-key", "a pet of owner 0, who is never removed, was refused: %v", err)
			}
		default:
			s.visit(pick(s.random, 0, 0, 0, owner), token)
		}
	}
}

// addPet requires that a pet stays for as long as its owner does.
func (s *session) addPet(owner, pet int64) {
	if s.transact(fmt.Sprintf("INSERT INTO $_pets VALUES (%d, %d)", pet, owner)) != nil {
		return
	}
	rows, _ := s.ask(s.family.expand("SELECT id FROM $_owners WHERE id = $1 AND NOT EXISTS (SELECT FROM $_pets WHERE id = $2)"), owner, pet)
	if len(rows) > 0 {
		s.Recorder.Incident("foreign-key", "pet %d is gone, and its owner %d is not", pet, owner)
	}
}

func (s *session) visit(owner, token int64) {
	v := s.family.visitors.Load()
	if v == nil {
		return
	}
	err := s.transact(fmt.Sprintf("INSERT INTO %s VALUES (%d, %d)", v.name, token, owner))
	if err == nil {
		v.rows.Add(1)
	}
	if violates(err) && v.doomed {
		s.Recorder.Incident("refused", "%s refused a row for a foreign key that could never be added: %v", v.name, err)
	}
}

// findOrphans searches one snapshot, without the help of the keys themselves.
func (s *session) findOrphans(child, column, parent, key string) error {
	rows, err := s.ask(s.family.expand(fmt.Sprintf(
		"SELECT ledgerline.snapshot(), id, %[2]s FROM %[1]s WHERE %[2]s + 0 NOT IN (SELECT %[4]s FROM %[3]s) AND %[2]s IS NOT NULL LIMIT 3", child, column, parent, key)))
	s.expect(err, "a search for orphans", noSuchTable)
	if len(rows) > 0 {
		s.Recorder.Incident("foreign-key", "%s has orphans (snapshot, id, %s): %v", s.family.expand(child), column, rows)
	} else if err == nil {
		s.Recorder.Count(OrphanAudit, 1)
	}
	return err
}

func (s *session) auditFamily() error {
	return errors.Join(s.findOrphans("$_pets", "owner", "$_owners", "id"), s.findOrphans("$_toys", "pet", "$_pets", "id"),
		s.findOrphans("$_licences", "code", "$_owners", "code"))
}

// change runs a schema change on any node.
func (s *session) change(sql string, alsoFine ...string) error {
	conn := s.choose(nil)
	err := s.use(conn, changeTimeout, func(ctx context.Context) error { return conn.run(ctx, s.family.expand(sql)) })
	s.expect(err, sql, append(alsoFine, inUse, cancelled)...)
	return err
}

// changeKeys keeps making a table, giving it a foreign key while it is written, and dropping it. It
// also rebuilds the index that another key refers to.
func (s *session) changeKeys(ctx context.Context) {
	defer s.close()
	var left []string
	for s.rest(ctx, upTo(s.random, keyChangeGap)) {
		_ = s.auditFamily()
		if s.inBuildPause() {
			continue
		}
		if oneIn(s.random, 5) {
			_ = s.change("REINDEX INDEX $_owners_code_key")
		}
		v := &visitors{name: s.family.expand(fmt.Sprint("$_visitors", s.tokens.Add(1))), doomed: oneIn(s.random, 4)}
		if s.addKey(ctx, v) {
			s.Recorder.Count(KeyAdded, 1)
			sleep(ctx, upTo(s.random, 2*keyChangeGap))
			_ = s.findOrphans(v.name, "owner", "$_owners", "id")
		}
		s.family.visitors.Store(nil)
		left = slices.DeleteFunc(append(left, v.name), func(name string) bool { return s.change("DROP TABLE IF EXISTS "+name) == nil })
	}
}

// addKey makes the table, and reports whether it was then told that the table has a valid key.
func (s *session) addKey(ctx context.Context, v *visitors) bool {
	create, key := "CREATE TABLE "+v.name+" (id bigint PRIMARY KEY, owner bigint", "REFERENCES $_owners ON DELETE CASCADE ON UPDATE SET NULL"
	if !v.doomed && oneIn(s.random, 3) { // with rows in the same transaction, and writes from the moment that a node has the table
		s.family.visitors.Store(v)
		return s.change(fmt.Sprintf("%s %s); INSERT INTO %s VALUES (0, %d)", create, key, v.name, s.recentOwner()), foreignKeyViolation) == nil
	}
	first := map[bool]string{false: "0", true: "1000000000"}[v.doomed]
	if s.change(fmt.Sprintf("%s); INSERT INTO %s VALUES (0, %s)", create, v.name, first)) != nil {
		return false
	}
	s.family.visitors.Store(v)
	sleep(ctx, upTo(s.random, keyChangeGap))
	add := fmt.Sprintf("ALTER TABLE %s ADD CONSTRAINT k FOREIGN KEY (owner) %s", v.name, key)
	if v.doomed {
		s.addDoomedKey(v, add)
		return false
	}
	tidy := fmt.Sprintf("DELETE FROM %s WHERE owner NOT IN (SELECT id FROM $_owners)", v.name)
	if oneIn(s.random, 2) {
		return s.change(tidy) == nil && s.change(add, foreignKeyViolation) == nil
	}
	// A key that is NOT VALID allows no new orphan, so the validation cannot fail once the old ones are gone.
	return s.change(add+" NOT VALID") == nil && s.change(tidy) == nil && s.change("ALTER TABLE "+v.name+" VALIDATE CONSTRAINT k") == nil
}

// addDoomedKey requires that a key which cannot be added deletes no row meanwhile.
func (s *session) addDoomedKey(v *visitors, add string) {
	if s.change(add, foreignKeyViolation) == nil {
		s.Recorder.Incident("foreign-key", "a key was added to %s, which has an orphan", v.name)
	}
	inserted := v.rows.Load() + 1
	if rows, _ := s.ask("SELECT count(owner) FROM " + v.name); len(rows) > 0 && number(rows[0][0]) < inserted {
		s.Recorder.Incident("no-trace", "%s has %s of its %d rows, after its foreign key failed", v.name, rows[0][0], inserted)
	}
}

// takeTurns reads a counter and then raises it, under an advisory lock. Nobody may raise it in between.
func (s *session) takeTurns(ctx context.Context) {
	defer s.close()
	for s.rest(ctx, upTo(s.random, keyChangeGap/2)) {
		conn, pause := s.choose(nil), upTo(s.random, keyChangeGap)
		err := s.use(conn, changeTimeout, func(ctx context.Context) error {
			if err := conn.run(ctx, "SET lock_timeout = 2000", fmt.Sprintf("SELECT pg_advisory_lock(%d)", s.Seed)); err != nil {
				return err
			}
			before, err := conn.within(ctx, s.family.expand("SELECT n FROM $_turns"))
			if err != nil {
				return err
			}
			sleep(ctx, pause)
			after, err := conn.within(ctx, s.family.expand("UPDATE $_turns SET n = n + 1 WHERE id = 0 RETURNING n"))
			if err != nil {
				return err
			}
			s.Recorder.Count(AdvisoryWrite, 1)
			if number(after[0][0]) != number(before[0][0])+1 {
				s.Recorder.Incident("advisory-lock", "a counter went from %s to %s under one client's lock", before[0][0], after[0][0])
			}
			return conn.run(ctx, pick(s.random, "SELECT pg_advisory_unlock_all()", "SELECT 1"))
		})
		s.expect(err, "a turn under an advisory lock", lockNotAvailable)
		conn.close()
	}
}
