package feed

import (
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"

	"ledgerline/internal/tools/testcluster"
)

func TestANameThatPassesOnLosesNoChange(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Flags: []string{"--retention", "1h"}}).Node(1)
	conn := n.Connect()
	conn.Do(`CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE n (id int PRIMARY KEY); INSERT INTO n VALUES (1);
		CREATE TABLE u (id int PRIMARY KEY); CREATE SCHEMA app; CREATE TABLE app.a (id int PRIMARY KEY)`)
	prompt, late := subscribe(t, conn, "prompt", "FOR ALL TABLES"), subscribe(t, conn, "late", "FOR ALL TABLES")
	prompt.start(n)
	const swap = "ALTER TABLE t RENAME TO x; ALTER TABLE u RENAME TO t; ALTER TABLE x RENAME TO u; "
	const remake = "CREATE SCHEMA app; CREATE TABLE app.a (id int PRIMARY KEY); INSERT INTO app.a VALUES (1)"
	var all []string
	for _, step := range [][2]string{
		{"ALTER TABLE n ADD c int; UPDATE n SET c = 7; INSERT INTO n VALUES (2, 8); DROP TABLE t; ALTER TABLE n RENAME TO t", "update n 1|7, insert n 2|8"},
		{swap + "INSERT INTO t VALUES (5)", "insert t 5"},
		{swap + "TRUNCATE u; INSERT INTO t VALUES (3, 9); INSERT INTO u VALUES (6)", "truncate u, insert u 6, insert t 3|9"},
		{"DROP SCHEMA app CASCADE; " + remake, "insert a 1"},
		{"DROP SCHEMA app CASCADE", ""},
		{remake, "insert a 1"},
	} {
		conn.Do(step[0])
		prompt.expect(conn, step[1])
		if step[1] != "" {
			all = append(all, step[1])
		}
	}
	late.start(n)
	late.expect(conn, strings.Join(all, ", "))
}

func TestAWriteHasTheSchemaOfItsMoment(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	conn.Do("CREATE SCHEMA live; CREATE SCHEMA next; CREATE TABLE live.t (v text); CREATE TABLE next.t (v text)")
	c := subscribe(t, conn, "p", "FOR ALL TABLES")
	c.start(n)
	schemas, got := map[uint32]string{}, []string(nil)
	c.watch = func(_ pglogrepl.LSN, message pglogrepl.Message) {
		switch m := message.(type) {
		case *pglogrepl.RelationMessage:
			schemas[m.RelationID] = m.Namespace
		case *pglogrepl.InsertMessage:
			got = append(got, schemas[m.RelationID]+" "+text(m.Tuple))
		}
	}
	conn.Do(`INSERT INTO live.t VALUES ('a'); INSERT INTO next.t VALUES ('b');
		ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live; INSERT INTO live.t VALUES ('c')`)
	c.catchUp(conn, func([]change) {})
	if got := strings.Join(got, ", "); got != "live a, next b, live c" {
		t.Errorf("the writes arrive as %s", got)
	}
}

func TestACopyOfThePastArrivesUnderItsOwnName(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	conn.Do("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	c := subscribe(t, conn, "p", "FOR ALL TABLES")
	c.start(n)
	conn.Do("SELECT ledgerline.copy_as_of('t', now(), 'then')")
	c.expect(conn, "truncate then, insert then 1")
}

// Neither system sends a drop. So a subscriber keeps the old rows when another table takes the name.
func TestATableThatTakesADroppedOnesNameArrivesAsInPostgres(t *testing.T) {
	t.Parallel()
	n, _ := startOne(t)
	for _, dsn := range []string{testcluster.Postgres(t, "-c", "wal_level=logical"), n.DSN} {
		conn := testcluster.Connect(t, dsn)
		c := subscribe(t, conn, "p", "FOR ALL TABLES")
		conn.Do("CREATE TABLE t (id int); INSERT INTO t VALUES (1)")
		conn.Do("DROP TABLE t; CREATE TABLE t (id int); INSERT INTO t VALUES (2)")
		conn.Do("CREATE TABLE next (id int); INSERT INTO next VALUES (3); DROP TABLE t; ALTER TABLE next RENAME TO t")
		must(0, c.tryConnect(dsn))
		c.expect(conn, "insert t 1, insert t 2, insert next 3")
	}
}
