package feed

import (
	"context"
	"errors"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// The slot is asked for after the change has got its time, and before its version is published.
func TestAFirstCopyHasTheColumnsThatItsSlotHasPassed(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	conn.Do("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	recorded, waiting := n.Point("change.history-recorded"), n.Point("feed.slot-awaits-ddl")
	copier := testcluster.Connect(t, n.DSN+"&replication=database")
	recorded.Hold()
	altered := conn.Go("ALTER TABLE t ADD x serial")
	recorded.AwaitHeld()
	copier.Do("BEGIN ISOLATION LEVEL REPEATABLE READ")
	created := copier.Go("CREATE_REPLICATION_SLOT s LOGICAL pgoutput USE_SNAPSHOT")
	testcluster.Eventually(t, "the slot", func() error {
		if len(created) == 0 && waiting.Hits() == 0 {
			return errors.New("it neither exists nor waits")
		}
		return nil
	})
	if waiting.Hits() > 0 {
		recorded.Release()
	}
	must(0, <-created)
	copied := must(copier.PgConn().Exec(t.Context(), "TABLE t").ReadAll())[0].Rows[0]
	recorded.Release()
	must(0, <-altered)
	if len(copied) != 2 || string(copied[1]) != "1" {
		t.Errorf("the copy has the row %q", copied)
	}
}

func TestACancelledChangeOfAPublicationDoesNotClaimToHaveDoneNothing(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	updating := n.Point("feed.updating")
	for _, statement := range []string{"CREATE PUBLICATION p", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')"} {
		updating.HoldNext()
		done := conn.Go(statement)
		updating.AwaitHeld()
		must(0, conn.PgConn().CancelRequest(context.Background()))
		updating.Release()
		if err := <-done; testcluster.Code(err) != pgerr.CompletionUnknown {
			t.Errorf("%s: %v", statement, err)
		}
	}
}

func TestASlotEndsWithItsDatabase(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	for range 2 {
		conn.Do("CREATE DATABASE shop")
		n.ConnectAs("ledgerline", "shop").Do("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
		conn.Do("DROP DATABASE shop WITH (FORCE)")
	}
	if slots := conn.Rows("SELECT slot_name FROM pg_replication_slots"); len(slots) > 0 {
		t.Errorf("the slots %v are left", slots)
	}
}

func TestASubscriberLearnsOfEveryPublishedTable(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	conn.Do("CREATE TABLE granted (id int); CREATE TABLE closed (id int); CREATE TABLE other (id int)")
	conn.Do("CREATE USER capture REPLICATION; CREATE USER app; GRANT SELECT ON granted TO capture, app")
	conn.Do("CREATE PUBLICATION p FOR TABLE granted, closed")
	for user, want := range map[string]string{"capture": "closed granted", "app": "granted"} {
		got := n.ConnectAs(user, "ledgerline").Rows("SELECT tablename FROM pg_publication_tables ORDER BY 1")
		if strings.Join(got, " ") != want {
			t.Errorf("%s sees the tables %v", user, got)
		}
	}
}
