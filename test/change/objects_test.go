package change

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// These cases share a cluster. Each has a node that is behind a change to a sequence or an enum.
func TestSequencesAndEnumsOnANodeThatIsBehind(t *testing.T) {
	f := start(t, testcluster.Options{Flags: withShortLease})
	f.admin.Do("CREATE TYPE mood AS ENUM ('sad', 'happy'); CREATE TABLE t (id serial PRIMARY KEY, m mood, n int); CREATE INDEX ON t (m)")
	behind := f.victim.Connect()
	behind.Do("INSERT INTO t (m, n) VALUES ($1, 0)", "sad")

	// The statement has its schema before the value is added, and then meets a row that has the value.
	const count = "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING m, m::text, m > 'sad', m < 'happy'"
	planned := f.victim.Point("table.statement")
	planned.HoldNext()
	answer := make(chan []string, 1)
	go func() {
		rows, err := behind.TryRows(count)
		if err != nil {
			t.Error(err)
		}
		answer <- rows
	}()
	planned.AwaitHeld()
	f.admin.Do("ALTER TYPE mood ADD VALUE 'ok' BEFORE 'happy'")
	f.admin.Do("UPDATE t SET m = 'ok'")
	planned.Release()
	if rows := <-answer; len(rows) != 1 || rows[0] != "ok|ok|t|t" {
		t.Errorf("a statement that does not know of the value returned %q", rows)
	}

	// The driver has prepared this statement, and goes on using it.
	f.admin.Do("ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'")
	behind.Do("INSERT INTO t (m, n) VALUES ($1, 0)", "fine")
	behind.Fails(pgerr.InvalidTextRepresentation, "INSERT INTO t (m, n) VALUES ($1, 0)", "ok")
	if got := behind.Text(count); got != "fine|fine|t|t" {
		t.Errorf("after the rename it returned %s", got)
	}

	// The victim holds a block of the sequence's values, and sleeps through the setval.
	f.victim.Pause()
	f.doOnceServing("SELECT setval('t_id_seq', 5000)")
	f.victim.Resume()
	f.awaitServing()
	if id := f.victim.Connect().Int("INSERT INTO t DEFAULT VALUES RETURNING id"); id != 5001 {
		t.Errorf("after setval to 5000, the node that was paused gave the id %d", id)
	}
}

func TestARolledBackAlterSequenceRepeatsNoValue(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	for _, options := range []string{"INCREMENT BY -1", "MAXVALUE 6 CYCLE"} {
		conn.Do("DROP SEQUENCE IF EXISTS s; CREATE SEQUENCE s")
		conn.Do("SELECT nextval('s') FROM generate_series(1, 5)")
		conn.Do("BEGIN; ALTER SEQUENCE s " + options)
		conn.Fails(pgerr.FeatureNotSupported, "SELECT nextval('s') FROM generate_series(1, 2)")
		conn.Do("ROLLBACK")
		conn.Do("BEGIN; ALTER SEQUENCE s RESTART 3 " + options + "; SELECT nextval('s'); ROLLBACK")
		if next := conn.Int("SELECT nextval('s')"); next != 6 {
			t.Errorf("after %s was rolled back, the sequence goes on with %d", options, next)
		}
	}
}
