package sql

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

var migrations = flag.Int("migrations", 20, "how many random series of schema changes to compare with PostgreSQL")

// TestRandomMigrationsOnPostgres sends random schema changes and writes to both databases: one by one, and in
// transactions with savepoints. After each, the outcomes, the rows and the catalogs must agree.
func TestRandomMigrationsOnPostgres(t *testing.T) {
	if *postgres == "" {
		t.Skip("needs -postgres")
	}
	s := &script{t: t, ctx: context.Background()}
	for _, dsn := range append([]string{*postgres}, testcluster.Start(t, testcluster.Options{}).DSNs()...) {
		s.connect(dsn)
	}
	for round := range uint64(*migrations) {
		m := migrationRun{script: s, generator: generator{rand.New(rand.NewPCG(*seed, round))}, node: 1}
		m.run()
		if m.diverged != "" {
			t.Errorf("series %d: %s\nafter\n%s", round, m.diverged, strings.Join(m.sent, ";\n"))
		}
		for _, conn := range s.conns {
			s.query(conn, "ROLLBACK", false)
		}
		for _, conn := range s.conns {
			s.query(conn, "DROP TABLE IF EXISTS m", false)
		}
	}
}

type migrationRun struct {
	*script
	generator
	node     int
	sent     []string // those that succeeded, and the last
	diverged string
	ended    bool
}

var migrationState = []string{
	"SELECT attname, format_type(atttypid, atttypmod), attnotnull, atthasdef FROM pg_attribute WHERE attrelid = 'm'::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum",
	"SELECT conname, contype, convalidated FROM pg_constraint WHERE conrelid = 'm'::regclass ORDER BY 1",
	"SELECT indexname FROM pg_indexes WHERE tablename = 'm' ORDER BY 1",
	"SELECT row_to_json(m)::text FROM m ORDER BY 1",
}

// send reports whether the statement has succeeded. Which of several errors comes first may differ.
func (m *migrationRun) send(statement string) bool {
	if m.ended {
		return false
	}
	want, got := m.script.query(m.conns[0], statement, false), m.script.query(m.conns[m.node], statement, true)
	ours := m.conns[m.node].TxStatus()
	failed, _, _ := strings.Cut(want, " ")
	switch code := got[max(strings.Index(got, "error "), 0):]; {
	case strings.HasSuffix(got, "UPDATE 0") && failed == "error": // PostgreSQL checks the constants before it looks for rows
		m.ended = true
	case strings.HasPrefix(code, "error 42883: function length("): // a cast from varchar to text is not kept, so a new type finds none
		m.ended = true
	case (failed == "error") != strings.HasPrefix(code, "error "), strings.HasPrefix(code, "error XX"), ours != m.conns[0].TxStatus():
		m.diverged, m.ended = fmt.Sprintf("%s gave %q, and on PostgreSQL %q", statement, got, want), true
	}
	if failed != "error" || ours == 'E' {
		m.sent = append(m.sent, statement)
	}
	return failed != "error" && !m.ended
}

func (m *migrationRun) compare(queries ...string) {
	for _, query := range queries {
		if m.ended {
			return
		}
		if want, got := m.script.query(m.conns[0], query, false), m.script.query(m.conns[m.node], query, false); got != want {
			m.diverged, m.ended = fmt.Sprintf("%s gave\n%s\nand on PostgreSQL\n%s", query, got, want), true
		}
	}
}

func (m *migrationRun) run() {
	create := "CREATE TABLE m (a int" + pick(m.generator, " PRIMARY KEY", "") + ", b int, c varchar(3), kept int)"
	for block := 0; block < 4 && !m.ended; block++ {
		inBlock := m.IntN(3) > 0
		if inBlock {
			m.send("BEGIN")
		}
		if block == 0 {
			m.send(create)
			m.send("INSERT INTO m VALUES (101, 1, '1'), (102, 2, '22'), (103, 2, '3')")
		} else if m.IntN(4) == 0 {
			m.send(pick(m.generator, "TRUNCATE m", "TRUNCATE m", "DELETE FROM m"))
		}
		onlyDDL := min(block, 1) * m.IntN(16) // so many steps leave the rows alone, and the block without a lock
		for i := range 12 {
			m.step(inBlock, i < onlyDDL)
		}
		if inBlock {
			m.send(pick(m.generator, "COMMIT", "COMMIT", "COMMIT", map[bool]string{true: "COMMIT", false: "ROLLBACK"}[block == 0]))
		}
		m.node = 1 + m.IntN(3)
		m.compare(migrationState...)
		m.compare("SELECT count(*) FROM m WHERE a::text = '1'")
		for _, index := range strings.Split(m.script.query(m.conns[m.node], "SELECT name FROM ledgerline.indexes WHERE table_name = 'm'", false), ", ") {
			check := m.script.query(m.conns[m.node], fmt.Sprintf("SELECT missing, extra FROM ledgerline.check_index('%s')", index), false)
			if !m.ended && check != "0|0" && !strings.HasPrefix(check, "error") {
				m.diverged, m.ended = fmt.Sprintf("check_index of %s gave %s", index, check), true
			}
		}
	}
}

func (m *migrationRun) step(inBlock, onlyDDL bool) {
	if inBlock {
		m.send("SAVEPOINT s")
	}
	statement, state := m.statement(), migrationState
	for onlyDDL && !strings.Contains(statement, "ALTER") && !strings.Contains(statement, "INDEX") {
		statement = m.statement()
	}
	if ok := m.send(statement); inBlock && (!ok || m.IntN(12) == 0) {
		m.send("ROLLBACK TO s")
	}
	if onlyDDL {
		state = state[:len(state)-1]
	}
	m.compare(state...)
}

func (g generator) alteredColumn() string { return pick(g, "a", "b", "c", "d", "e") }

func (g generator) smallValue() string {
	return pick(g, "NULL", "DEFAULT", fmt.Sprintf("'%d'", g.IntN(4)), fmt.Sprintf("'%d'", g.IntN(40)), fmt.Sprintf("'%d'", g.IntN(900)), fmt.Sprintf("'%d'", g.IntN(90000)))
}

func (g generator) statement() string {
	column, other, name := g.alteredColumn(), g.alteredColumn(), fmt.Sprint("k", g.IntN(3))
	switch g.IntN(12) {
	case 0, 1, 2:
		return fmt.Sprintf("INSERT INTO m VALUES (%s, %s, %s) ON CONFLICT DO NOTHING", g.smallValue(), g.smallValue(), g.smallValue())
	case 3:
		return fmt.Sprintf("UPDATE m SET %s = %s WHERE %s::text < '%d'", column, g.smallValue(), other, g.IntN(9))
	case 4:
		return pick(g, fmt.Sprintf("CREATE %sINDEX %s ON m (%s)", pick(g, "", "UNIQUE "), name, pick(g, column, column+", kept", "length("+column+"::text)")),
			"DROP INDEX "+name, fmt.Sprintf("ALTER TABLE m RENAME %s TO %s", column, other), fmt.Sprintf("DELETE FROM m WHERE %s IS NULL", column))
	case 5, 6:
		return "ALTER TABLE m " + g.subcommand() + ", " + g.subcommand()
	}
	return "ALTER TABLE m " + g.subcommand()
}

func (g generator) subcommand() string {
	column, name := g.alteredColumn(), pick(g, "k0", "k1", "k2", "m_pkey")
	typ := pick(g, "int", "bigint", "smallint", "text", "varchar(3)", "varchar(6)", "numeric(8,1)")
	return pick(g,
		fmt.Sprintf("ADD %s %s %s %s", pick(g, "d", "e", column), typ, pick(g, "", "DEFAULT 7", "DEFAULT (5 + 0 * random())::int"), pick(g, "", "", "NOT NULL", "UNIQUE")),
		fmt.Sprintf("ADD IF NOT EXISTS %s %s", column, typ), "DROP "+column,
		fmt.Sprintf("ALTER %s %s", column, pick(g, "SET NOT NULL", "DROP NOT NULL", "SET DEFAULT 3", "DROP DEFAULT")),
		// PostgreSQL converts a default as it was written, and Ledgerline its value in the old type.
		fmt.Sprintf("ALTER %s DROP DEFAULT, ALTER %[1]s TYPE %s", column, typ),
		fmt.Sprintf("ALTER %s DROP DEFAULT, ALTER %[1]s TYPE %s USING %s::%[2]s", column, typ, pick(g, column, column, g.alteredColumn())),
		fmt.Sprintf("ADD CONSTRAINT %s CHECK (length(%s::text) < %d) %s", name, column, 2+g.IntN(4), pick(g, "", "NOT VALID")),
		fmt.Sprintf("ADD %s (%s)", pick(g, "UNIQUE", "PRIMARY KEY", "CONSTRAINT "+name+" UNIQUE"), pick(g, column, "a, b")),
		pick(g, "DROP CONSTRAINT IF EXISTS ", "DROP CONSTRAINT ", "VALIDATE CONSTRAINT ", "ADD UNIQUE USING INDEX ", "ADD PRIMARY KEY USING INDEX ")+name)
}
