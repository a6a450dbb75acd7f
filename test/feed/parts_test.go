package feed

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
)

func TestThePartsOfAFeedShareTheRowsOfARefill(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, v int); ALTER TABLE t REPLICA IDENTITY FULL")
	var parts []*consumer
	for i := range 2 {
		parts = append(parts, subscribe(t, conn, fmt.Sprint("part", i), fmt.Sprintf("FOR ALL TABLES WITH (part = '%d/2')", i)))
		parts[i].start(n)
	}
	const fill = "INSERT INTO t SELECT n, n FROM generate_series(1, 40) n"
	copies := make([][]string, len(parts))
	for _, step := range []string{fill, "ALTER TABLE t ALTER v TYPE numeric USING v / 100.0", "TRUNCATE t; " + fill} {
		conn.Do(step)
		for i, part := range parts {
			part.catchUp(conn, func(changes []change) {
				for _, x := range changes {
					copies[i] = slices.DeleteFunc(append(copies[i], x.after), func(row string) bool { return row == x.before || row == "" })
				}
			})
			if len(copies[i]) == 0 {
				t.Errorf("%s: part %d has no row", step, i)
			}
		}
		got, want := slices.Sorted(slices.Values(slices.Concat(copies...))), slices.Sorted(slices.Values(conn.Rows("SELECT id, v::text FROM t")))
		if !slices.Equal(got, want) {
			t.Errorf("%s: the parts have %v, and the table %v", step, got, want)
		}
	}
}

func TestNoRowMovesBetweenTheParts(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, v int); CREATE TABLE keyless (id int); INSERT INTO t VALUES (1, 2)")
	part := subscribe(t, conn, "part", "FOR TABLE t, keyless WITH (part = '0/2')")
	const rekey = "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (v)"
	for _, moves := range []string{
		rekey, "BEGIN; " + rekey + "; COMMIT", "ALTER TABLE t DROP CONSTRAINT t_pkey", "ALTER TABLE t ALTER id TYPE text", "ALTER TABLE keyless ADD PRIMARY KEY (id)",
	} {
		conn.Fails(pgerr.NotInPrerequisiteState, moves)
		conn.Do("ROLLBACK")
	}
	conn.Do("ALTER TABLE t ALTER id TYPE bigint USING id + 1")
	part.start(n)
	part.catchUp(conn, func([]change) {})

	late := subscribe(t, conn, "late", "WITH (part = '1/2')")
	conn.Do("ALTER PUBLICATION part DROP TABLE t")
	conn.Do(rekey)
	conn.Do("ALTER PUBLICATION late ADD TABLE t")
	late.start(n)
	late.expectFailure(pgerr.NotInPrerequisiteState)
	conn.Do("ALTER PUBLICATION late DROP TABLE t")
	late.start(n)
	late.catchUp(conn, func(changes []change) { t.Errorf("it gets %v", changes) })

	all := subscribe(t, conn, "whole", "FOR ALL TABLES WITH (part = '0/2')")
	conn.Fails(pgerr.NotInPrerequisiteState, "ALTER TABLE t SET UNLOGGED")
	conn.Do("DROP PUBLICATION whole")
	conn.Do("ALTER TABLE t SET UNLOGGED")
	conn.Do("CREATE PUBLICATION whole FOR ALL TABLES WITH (part = '0/2')")
	all.start(n)
	all.expectFailure(pgerr.NotInPrerequisiteState)
}

// The parts have no common order, so a subscriber can get the later holder of a unique value before it loses the earlier.
func TestKnownBugAUniqueValuePassesBetweenParts(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE)")
	parts := []*consumer{subscribe(t, conn, "low", "FOR TABLE t WITH (part = '0/2')"), subscribe(t, conn, "high", "FOR TABLE t WITH (part = '1/2')")}
	for id := range 20 {
		conn.Do(fmt.Sprintf("DELETE FROM t; INSERT INTO t VALUES (%d, 7)", id))
	}
	inserting := 0
	for _, part := range parts {
		part.start(n)
		if strings.Contains(strings.Join(part.runs(conn), " "), "insert") {
			inserting++
		}
	}
	var bug error
	if inserting > 1 {
		bug = errors.New("both parts insert the same unique value")
	}
	knownbug.Expect(t, bug)
}
