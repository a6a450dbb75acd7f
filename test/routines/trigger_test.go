package routines

import (
	"sync"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

const (
	counted = `CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE log (id int, n int); INSERT INTO t VALUES (1, 0);
		CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (NEW.*); RETURN NULL; END'`
	addTrigger = "CREATE TRIGGER note AFTER INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION note()"
	addTally   = `CREATE TABLE total (id int PRIMARY KEY, n int); INSERT INTO total VALUES (1, 0);
		CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE total SET n = n + 1 WHERE id = 1; RETURN NULL; END';
		CREATE TRIGGER tally AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION tally()`
)

func succeeds(t *testing.T, done <-chan error) {
	t.Helper()
	if err := <-done; err != nil {
		t.Fatal(err)
	}
}

func TestATriggerIsAddedOnlineAndMissesNoLaterCommit(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Faults: []string{"replica.long-election-timeout"}})
	admin, early, late := c.Node(1).Connect(), c.Node(2).Connect(), c.Node(3).Connect()
	admin.Do(counted)

	// It holds nobody up. A writer that has missed it cannot commit, since a copy of the old rows would lack its row too.
	early.Do("BEGIN; INSERT INTO t VALUES (2, 0)")
	late.Do("BEGIN; INSERT INTO log VALUES (0, 0)")
	admin.Do(addTrigger)
	late.Do("UPDATE t SET n = 1 WHERE id = 1; INSERT INTO t VALUES (3, 0); COMMIT")
	early.Fails(pgerr.SerializationFailure, "COMMIT")

	// Nor can one that has gone on under the trigger, or has followed a rewrite.
	for _, change := range []string{"ALTER n SET DEFAULT 0", "ALTER n TYPE numeric"} {
		admin.Do("ALTER TABLE t DISABLE TRIGGER note")
		early.Do("BEGIN; INSERT INTO t VALUES (2, 0)")
		admin.Do("ALTER TABLE t ENABLE TRIGGER note")
		admin.Do("ALTER TABLE t " + change)
		early.Fails(pgerr.SerializationFailure, "INSERT INTO t VALUES (4, 0); COMMIT")
		early.Do("ROLLBACK")
	}

	// A block may miss a trigger by its own choice.
	admin.Do("BEGIN; ALTER TABLE t DISABLE TRIGGER note; INSERT INTO t VALUES (2, 0); ALTER TABLE t ENABLE TRIGGER note; COMMIT")
	admin.Do("BEGIN; DROP TRIGGER note ON t; INSERT INTO t VALUES (5, 0); " + addTrigger + "; CREATE INDEX ON t (id, id); COMMIT")
	gives(t, admin, "SELECT id FROM log ORDER BY 1", "0 1 3")

	// A statement has its schema from before the trigger, and its table lock from after.
	admin.Do("DROP TRIGGER note ON t")
	begun := c.Node(2).Point("table.statement")
	begun.HoldNext()
	updated := early.Go("UPDATE t SET n = 7 WHERE id = 2")
	begun.AwaitHeld()
	admin.Do(addTrigger)
	begun.Release()
	succeeds(t, updated)
	gives(t, admin, "SELECT n FROM log WHERE id = 2", "7")
}

// Above READ COMMITTED, the node runs a statement again whenever another has changed its row.
func TestARetriedStatementFiresItsTriggersOnce(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	admin, writer := node.Connect(), node.Connect()
	admin.Do(counted + "; " + addTrigger + "; " + addTally)
	writer.Do("SET default_transaction_isolation = 'repeatable read'")
	admin.Do("BEGIN; UPDATE total SET n = 100")
	inserted := writer.Go("INSERT INTO t VALUES (2, 0)")
	node.Point("shard.lock-wait").AwaitHits(1)
	admin.Do("COMMIT")
	succeeds(t, inserted)
	gives(t, admin, "SELECT count(*), (SELECT n FROM total) FROM log", "1|101")

	// Triggers that take a hot row from each other before its commit lose no update.
	var writers sync.WaitGroup
	for first := 100; first < 500; first += 100 {
		conn := node.Connect()
		writers.Go(func() {
			for id := range 15 {
				if err := conn.Try("INSERT INTO t VALUES ($1, 0)", first+id); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	gives(t, admin, "SELECT count(*), (SELECT n FROM total) FROM log", "61|161")
}

// The statement is between two of its rows, and its trigger's statements go on under the new schema.
func TestAStatementWithTriggersOutlastsAChangeOfItsTable(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	admin, holder, writer := node.Connect(), node.Connect(), node.Connect()
	admin.Do(`CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE gate (id int PRIMARY KEY); INSERT INTO gate VALUES (2);
		CREATE FUNCTION pause() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM gate WHERE id = NEW.id FOR UPDATE; NEW.n := count(*) FROM t; RETURN NEW; END';
		CREATE TRIGGER pause BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION pause(); SET enable_seqscan = off`)
	for _, c := range []struct {
		change, rows string
		code         pgerr.Code
	}{
		{"CREATE UNIQUE INDEX ON t (n)", "0 1 2", ""},
		{"ALTER TABLE t ADD extra int NOT NULL DEFAULT 5", "0 1 2", ""},
		{"ALTER TABLE t ALTER n TYPE numeric", "", pgerr.SerializationFailure},
	} {
		waits := node.Point("shard.lock-wait")
		before := waits.Hits()
		holder.Do("BEGIN; SELECT FROM gate FOR UPDATE")
		inserted := writer.Go("BEGIN; INSERT INTO t (id) VALUES (1), (2), (3); COMMIT")
		waits.AwaitHits(before + 1)
		admin.Do(c.change)
		holder.Do("COMMIT")
		if err := <-inserted; testcluster.Code(err) != c.code {
			t.Errorf("after %s: %v", c.change, err)
		}
		writer.Do("ROLLBACK")
		gives(t, admin, "SELECT n::int FROM t WHERE n >= 0 ORDER BY t.n", c.rows)
		admin.Do("DELETE FROM t")
	}
}

// The trap: the trigger is on at the block's first write and at its commit.
func TestTrapATriggerThatWasOffInTheMiddleOfABlock(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	admin, writer := node.Connect(), node.Connect()
	admin.Do(counted + "; " + addTrigger)
	writer.Do("BEGIN; INSERT INTO t VALUES (2, 0)")
	admin.Do("ALTER TABLE t DISABLE TRIGGER note")
	writer.Do("INSERT INTO t VALUES (3, 0)")
	admin.Do("ALTER TABLE t ENABLE TRIGGER note")
	writer.Fails(pgerr.SerializationFailure, "COMMIT")

	writer.Do("BEGIN; INSERT INTO t VALUES (2, 0); SAVEPOINT s; ALTER TABLE t DISABLE TRIGGER note; INSERT INTO t VALUES (3, 0); ROLLBACK TO s; COMMIT")
	gives(t, admin, "SELECT id FROM log", "2")
}
