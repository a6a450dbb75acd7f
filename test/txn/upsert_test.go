package txn

import (
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// The trap: an upsert loses its lock on one row, another transaction deletes that row and a second one,
// and the upsert then reports the first as updated and the second as inserted.
func TestTrapAnUpsertShowsNoDeletionAfterItsSnapshot(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Nodes: 1})
	upserter, deleter := c.Node(1).Connect(), c.Node(1).Connect()
	deleter.Do("CREATE TABLE pairs (id int PRIMARY KEY, name text UNIQUE)")
	for _, arbiter := range []string{"id", "name"} {
		deleter.Do("INSERT INTO pairs VALUES (1, 'a')")
		upserter.Do("BEGIN ISOLATION LEVEL REPEATABLE READ")
		upserter.Do("SELECT * FROM pairs")
		deleter.Do("DELETE FROM pairs")
		upserter.Fails(pgerr.SerializationFailure, "INSERT INTO pairs VALUES (1, 'a') ON CONFLICT ("+arbiter+") DO UPDATE SET name = 'b'")
		upserter.Do("ROLLBACK")
	}

	// A DELETE does not lock the values that it frees, so the upsert finds the entry, and waits for the row.
	deleter.Do("INSERT INTO pairs VALUES (1, 'a')")
	deleter.Do("BEGIN")
	deleter.Do("DELETE FROM pairs")
	upserter.Do("BEGIN ISOLATION LEVEL REPEATABLE READ")
	upserter.Do("SELECT * FROM pairs")
	ended := upserter.Go("INSERT INTO pairs VALUES (2, 'a') ON CONFLICT (name) DO UPDATE SET name = 'b'")
	time.Sleep(200 * time.Millisecond) // if it is not waiting by then, this is the case above again
	deleter.Do("COMMIT")
	if err, _ := errors.AsType[*pgconn.PgError](<-ended); err == nil || err.Code != string(pgerr.SerializationFailure) {
		t.Errorf("the upsert ends with %v", err)
	}
}
