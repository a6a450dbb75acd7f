package sql

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// The trap: a statement is parsed, and its column changes type before it runs. In PostgreSQL its lock prevents that.
func TestTrapAColumnChangesItsTypeBetweenParseAndExecute(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	migration, client := n.Connect(), n.Connect()
	client.Do("SET TIME ZONE 'Asia/Tokyo'")
	const noon, id = "2024-05-01 12:00:00+00", "00000000-0000-4000-8000-000000000001"
	for _, c := range []struct{ from, to, value, want string }{
		{"timestamp", "timestamptz USING v AT TIME ZONE 'UTC'", noon, noon},
		{"timestamptz", "timestamp USING v AT TIME ZONE 'UTC'", noon, "2024-05-01 12:00:00"},
		{"text", "jsonb USING v::jsonb", `{"a": 1}`, `{"a": 1}`},
		{"text", "uuid USING v::uuid", id, id},
		{"real", "numeric USING 0.123456789", "0.123456789", "0.123456789"},
	} {
		for _, statement := range []string{"INSERT INTO t VALUES (2, $1) RETURNING v", "UPDATE t SET id = 2 WHERE v = $1 RETURNING v"} {
			for _, protocol := range []string{"simple", "extended", "large"} {
				migration.Do("SET TIME ZONE 'UTC'; DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, v " + c.from + "); INSERT INTO t VALUES (1, '" + c.value + "')")
				parsed := n.Point("sql.start")
				parsed.HoldNext()
				done := make(chan *pgconn.Result)
				go func() {
					switch conn := client.PgConn(); protocol {
					case "simple":
						results, err := conn.Exec(t.Context(), strings.Replace(statement, "$1", "'"+c.value+"'", 1)).ReadAll()
						done <- append(results, &pgconn.Result{Err: err})[0]
					case "large":
						statement := strings.Replace(statement, "RETURNING v", "RETURNING v, 0 IN (0"+strings.Repeat(",0", 5000)+")", 1)
						done <- conn.ExecParams(t.Context(), statement, [][]byte{[]byte(c.value)}, nil, nil, nil).Read()
					default:
						done <- conn.ExecParams(t.Context(), statement, [][]byte{[]byte(c.value)}, nil, nil, nil).Read()
					}
				}()
				parsed.AwaitHeld()
				migration.Do("ALTER TABLE t ALTER v TYPE " + c.to)
				parsed.Release()
				result := <-done
				if result.Err != nil || len(result.Rows) != 1 {
					t.Fatalf("%s to %s, %s, %s: %d rows, %v", c.from, c.to, statement, protocol, len(result.Rows), result.Err)
				}
				got, oid := migration.Text("SELECT v::text FROM t WHERE id = 2"), migration.Int("SELECT pg_typeof(v)::oid::int FROM t LIMIT 1")
				if got != c.want || int64(result.FieldDescriptions[0].DataTypeOID) != oid {
					t.Errorf("%s to %s, %s, %s: stored %s, and returned type %d", c.from, c.to, statement, protocol, got, result.FieldDescriptions[0].DataTypeOID)
				}
			}
		}
	}

	migration.Do("DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, v timestamp)")
	parsed, copied := n.Point("sql.start"), make(chan error)
	parsed.HoldNext()
	go func() {
		_, err := client.PgConn().CopyFrom(t.Context(), strings.NewReader("1\t"+noon), "COPY t FROM STDIN")
		copied <- err
	}()
	parsed.AwaitHeld()
	migration.Do("ALTER TABLE t ALTER v TYPE timestamptz USING v AT TIME ZONE 'UTC'")
	parsed.Release()
	if err := <-copied; err != nil || migration.Text("SELECT v::text FROM t") != noon {
		t.Errorf("COPY stored %v, %v", migration.Rows("SELECT v::text FROM t"), err)
	}

	// A value in binary has the type that the client was told, so only the client can send it again.
	migration.Do("DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, v timestamp)")
	client.Do("BEGIN")
	for name, statement := range map[string]string{"time": "INSERT INTO t VALUES (1, $1)", "number": "INSERT INTO t VALUES ($1)"} {
		if _, err := client.PgConn().Prepare(t.Context(), name, statement, nil); err != nil {
			t.Fatal(err)
		}
	}
	migration.Do("ALTER TABLE t ALTER v TYPE timestamptz USING v AT TIME ZONE 'UTC', ALTER id TYPE bigint")
	if err := client.PgConn().ExecPrepared(t.Context(), "number", [][]byte{{0, 0, 0, 7}}, []int16{1}, nil).Read().Err; err != nil {
		t.Error(err)
	}
	if err := client.PgConn().ExecPrepared(t.Context(), "time", [][]byte{make([]byte, 8)}, []int16{1}, nil).Read().Err; testcluster.Code(err) != pgerr.SerializationFailure {
		t.Errorf("a binary timestamp for a timestamptz gave %v", err)
	}
}

func TestACursorTakesItsTypesFromTheSchemaThatItOpensUnder(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	migration, client := n.Connect(), n.Connect()
	client.Do("SET TIME ZONE 'Asia/Tokyo'")
	const declare, retype = "DECLARE c SCROLL CURSOR FOR SELECT v FROM t WHERE v = $1", "ALTER TABLE t ALTER v TYPE timestamptz USING v AT TIME ZONE 'UTC'"
	for _, when := range []string{"after Parse", "as it opens"} {
		migration.Do("DROP TABLE IF EXISTS t; CREATE TABLE t (v timestamp); INSERT INTO t VALUES ('2024-05-01 12:00')")
		client.Do("BEGIN")
		if _, err := client.PgConn().Prepare(t.Context(), when, declare, nil); err != nil {
			t.Fatal(err)
		}
		opening, done := n.Point("sql.start"), make(chan error)
		if when == "after Parse" {
			migration.Do(retype)
		}
		opening.HoldNext()
		go func() {
			done <- client.PgConn().ExecPrepared(t.Context(), when, [][]byte{[]byte("2024-05-01 12:00+00")}, nil, nil).Read().Err
		}()
		opening.AwaitHeld()
		if when == "as it opens" {
			migration.Do(retype)
		}
		opening.Release()
		if err := <-done; err != nil {
			t.Fatalf("%s: %v", when, err)
		}
		results, err := client.PgConn().Exec(t.Context(), "FETCH ALL FROM c").ReadAll()
		if err != nil || len(results[0].Rows) != 1 || string(results[0].Rows[0][0]) != "2024-05-01 21:00:00+09" {
			t.Errorf("%s: the cursor has %q, %v", when, results[0].Rows, err)
		}
		client.Do("COMMIT")
	}
}

func TestExplainShowsTheIndexOnlyIfTheStatementReadsIt(t *testing.T) {
	conn, _ := twoSessions(t)
	conn.Do("INSERT INTO t SELECT n, n * 10 FROM generate_series(3, 5000) n; CREATE INDEX by_v ON t (v)")
	conn.Do("ANALYZE t") // after the commit, or a later sample could change a plan between a statement and its EXPLAIN
	run := func(statement string) (text string) {
		results, err := conn.PgConn().Exec(t.Context(), statement).ReadAll()
		if err != nil {
			t.Fatal(err)
		}
		for _, row := range results[0].Rows {
			text += string(row[0])
		}
		return text
	}
	conn.Do("PREPARE either (int, int) AS SELECT * FROM t WHERE $1 = 0 OR v = $2")
	for _, statement := range []string{
		"SELECT * FROM t WHERE 5 = 0 OR v = 50", "SELECT * FROM t WHERE 'a' = '' OR v = 50", "SELECT * FROM t WHERE v = 50",
		"SELECT * FROM t WHERE v + 0 = 50", "SELECT * FROM t WHERE CASE WHEN 1 = 1 THEN v ELSE id END = 50",
		"UPDATE t SET id = id WHERE 5 = 0 OR v = 50", "EXECUTE either (5, 50)", "(SELECT * FROM t WHERE 5 = 0 OR v = 50)",
	} {
		for _, explain := range []string{"EXPLAIN ", "explain analyze ", "EXPLAIN (COSTS false, ANALYZE) "} {
			const reads = "SELECT reads FROM ledgerline.indexes WHERE name = 'by_v'"
			before := conn.Int(reads)
			run(statement)
			if read, plan := conn.Int(reads) > before, run(explain+statement); read != strings.Contains(plan, "by_v") {
				t.Errorf("%s read the index: %t, but its plan is %s", statement, read, plan)
			}
		}
	}
}

// A driver's statement keeps the 'now' of its Parse through every way in which it can get a new plan.
func TestAPreparedStatementReadsNowOnce(t *testing.T) {
	t.Parallel()
	client := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	client.Do("CREATE TABLE t (at timestamptz)")
	const query = "SELECT count(*) FROM t WHERE at = 'now'"
	statements := map[string]string{"small": query, "large": query + " AND 0 IN (0" + strings.Repeat(",0", 5000) + ")"}
	client.Do("BEGIN; INSERT INTO t VALUES (now())")
	for name, text := range statements {
		if _, err := client.PgConn().Prepare(t.Context(), name, text, nil); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := client.PgConn().Prepare(t.Context(), "copy", "CREATE TABLE u AS "+query, nil); err != nil {
		t.Fatal(err)
	}
	defer func() {
		err := client.PgConn().ExecPrepared(t.Context(), "copy", nil, nil, nil).Read().Err
		if err != nil || client.Text("TABLE u") != "1" {
			t.Errorf("CREATE TABLE AS has read 'now' anew, or failed: %v", err)
		}
	}()
	for _, step := range []string{"COMMIT", "SET enable_seqscan = off", "CREATE INDEX ON t (at)"} {
		client.Do(step)
		for name := range statements {
			result := client.PgConn().ExecPrepared(t.Context(), name, nil, nil, nil).Read()
			if result.Err != nil || string(result.Rows[0][0]) != "1" {
				t.Errorf("after %s, the %s statement gave %s, %v", step, name, result.Rows, result.Err)
			}
		}
	}
}
