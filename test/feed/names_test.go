package feed

import (
	"strings"
	"testing"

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
