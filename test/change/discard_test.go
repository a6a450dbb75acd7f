package change

import (
	"context"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// Each of these needs a job, and discards the values of the column secret.
var discardingAlters = []string{
	"ALTER TABLE t ALTER secret TYPE text USING md5(secret)",
	"ALTER TABLE t DROP secret, ADD UNIQUE (n)",
	"ALTER TABLE t DROP secret, ADD r float DEFAULT random(), ADD CHECK (n > 0)",
}

const (
	resetSecrets = "DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, secret text, n int); INSERT INTO t VALUES (1, 'a', 1), (2, 'b', 2)"
	writeSecrets = "BEGIN; UPDATE t SET n = 7 WHERE id = 1"
	// secretsState shows the columns, the constraints, and a row that nobody writes.
	secretsState = `SELECT concat((SELECT to_jsonb(t) - 'r' FROM t WHERE id = 2), (SELECT array_agg(conname ORDER BY conname) FROM pg_constraint),
		(SELECT count(*) FROM information_schema.columns WHERE table_name = 't'))`
)

func awaitNoJobs(t *testing.T, c *testcluster.Conn) {
	t.Helper()
	testcluster.Eventually(t, "the jobs to end", func() error {
		return c.Try("SELECT 1 / (count(*) = 0)::int FROM ledgerline.jobs WHERE finished_at IS NULL")
	})
}

func TestADiscardingAlterIsWholeOrNothingIfItsClientIsLost(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	other := testcluster.Connect(t, n.DSN)
	for _, alter := range discardingAlters {
		other.Do(resetSecrets)
		before := other.Text(secretsState)
		other.Do(alter)
		after := other.Text(secretsState)
		for _, name := range []string{"change.built", "change.closed"} {
			other.Do(resetSecrets)
			migrator, point := testcluster.Connect(t, n.DSN), n.Point(name)
			migrator.Do(writeSecrets)
			socket := migrator.PgConn().Conn()
			point.HoldNext()
			done := migrator.Go(alter)
			point.AwaitHeld()
			_ = socket.Close()
			<-done
			time.Sleep(time.Second) // for the node to notice
			point.Release()
			awaitNoJobs(t, other)
			if got := other.Text(secretsState); got != before && got != after {
				t.Errorf("%s, lost at %s: got %s, want %s or %s", alter, name, got, before, after)
			}
		}
	}
}

func TestADiscardingAlterIsWholeOrNothingIfItsGatewayIsLost(t *testing.T) {
	t.Parallel()
	for i, c := range []struct {
		point   string
		applied bool
	}{{"change.built", false}, {"change.ready", false}, {"change.committed", true}} {
		t.Run(c.point, func(t *testing.T) {
			t.Parallel()
			n, alter := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1), discardingAlters[i]
			migrator := testcluster.Connect(t, n.DSN)
			migrator.Do(resetSecrets)
			if c.applied {
				migrator.Do(alter)
			}
			want := migrator.Text(secretsState)
			migrator.Do(resetSecrets)
			migrator.Do(writeSecrets)
			n.Point(c.point).KillNode()
			if migrator.Try(alter) == nil {
				t.Fatal("the statement has outlived its node")
			}
			n.AwaitExit()
			n.Start()
			n.AwaitServing()
			other := n.Connect()
			awaitNoJobs(t, other)
			if got := other.Text(secretsState); got != want {
				t.Errorf("got %s, want %s", got, want)
			}
			other.Do("UPDATE t SET n = 8 WHERE id = 1; ALTER TABLE t ADD x int")
		})
	}
}

func TestADiscardingAlterThatFailsLeavesTheTableAsItWas(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	migrator, other := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSN)
	const insert = "INSERT INTO t VALUES (3, 'c', 3)"
	for _, alter := range discardingAlters {
		for _, c := range []struct {
			name, point string
			disturb     func()
			want        pgerr.Code
		}{
			{"an earlier write", "", func() { other.Do(insert) }, pgerr.SerializationFailure},
			{"a write before the job", "change.queued", func() { other.Do(insert) }, pgerr.InvalidTransactionTermination},
			{"a write during the job", "change.built", func() { other.Do(insert) }, pgerr.InvalidTransactionTermination},
			{"a deletion during the job", "change.built", func() { other.Do("DELETE FROM t WHERE id = 1") }, pgerr.InvalidTransactionTermination},
			{"a cancellation", "change.built", func() {
				_ = migrator.PgConn().CancelRequest(context.Background())
				testcluster.Eventually(t, "the job to be cancelled", func() error {
					return other.Try("SELECT 1 / count(*) FROM ledgerline.jobs WHERE finished_at IS NULL AND error IS NOT NULL")
				})
			}, pgerr.QueryCanceled},
		} {
			other.Do(resetSecrets)
			before := other.Text(secretsState)
			migrator.Do(writeSecrets)
			if c.point == "" {
				c.disturb()
				migrator.Fails(c.want, alter)
				migrator.Do("ROLLBACK") // so nothing was committed
			} else {
				point := n.Point(c.point)
				point.HoldNext()
				done := migrator.Go(alter)
				point.AwaitHeld()
				c.disturb()
				point.Release()
				if err := <-done; err == nil || !strings.Contains(err.Error(), string(c.want)) {
					t.Fatalf("%s, and %s: got %v, want %s", alter, c.name, err, c.want)
				}
				migrator.Fails(pgerr.InvalidTransactionTermination, "ROLLBACK")
			}
			if got := other.Text(secretsState); got != before {
				t.Errorf("%s, and %s: got %s, want %s", alter, c.name, got, before)
			}
			other.Do("INSERT INTO t VALUES (4, 'd', 2), (5, 'e', -1)") // no constraint is left
		}
	}
}

func TestADiscardingAlterTakesAnyType(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1).Connect()
	c.Do("CREATE TYPE mood AS ENUM ('ok'); CREATE TABLE t (id int PRIMARY KEY, c bpchar, m mood); INSERT INTO t VALUES (1, 'abc', 'ok')")
	c.Do("BEGIN; UPDATE t SET id = id; ALTER TABLE t ALTER c TYPE text USING upper(c); COMMIT")
	c.Do("SET search_path = ''")
	c.Do("BEGIN; UPDATE public.t SET id = id; ALTER TABLE public.t ALTER m TYPE text USING upper(m::text); COMMIT")
	if got := c.Text("SELECT c || m FROM public.t"); got != "ABCOK" {
		t.Errorf("got %s", got)
	}
}

func TestADiscardingAlterAddsAForeignKeyOnlyWithoutAnAction(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1).Connect()
	const alter = "ALTER TABLE t DROP secret, ADD FOREIGN KEY (n) REFERENCES parent"
	c.Do(resetSecrets + "; CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (2), (7)")
	c.Do(writeSecrets)
	c.Fails(pgerr.ActiveTransaction, alter+" ON DELETE CASCADE")
	c.Do("ROLLBACK")
	c.Do(writeSecrets + "; " + alter + "; COMMIT")
	c.Fails(pgerr.ForeignKeyViolation, "DELETE FROM parent")
}

// A key that is NOT VALID takes effect with the gate of one that is validated, which is before the job's commit point.
func TestADiscardingAlterThatFailsHasRunNoAction(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	migrator, other := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSN)
	const alter = "ALTER TABLE t DROP secret, ADD FOREIGN KEY (id) REFERENCES parent ON DELETE CASCADE NOT VALID"
	other.Do(resetSecrets + "; CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1), (2), (7)")
	migrator.Do(writeSecrets)
	migrator.Fails(pgerr.ActiveTransaction, alter+", ADD FOREIGN KEY (n) REFERENCES parent")
	migrator.Do("ROLLBACK")

	migrator.Do(writeSecrets)
	closed := n.Point("change.closed")
	closed.HoldNext()
	done := migrator.Go(alter + ", ADD UNIQUE (n)")
	closed.AwaitHeld()
	other.Do("INSERT INTO t VALUES (3, 'c', 3); DELETE FROM parent")
	closed.Release()
	if <-done == nil {
		t.Fatal("the column was dropped beside a write")
	}
	if rows := other.Int("SELECT count(*) FROM t"); rows != 3 {
		t.Errorf("%d rows are left", rows)
	}
}

// Only the block knows what it has read, so the job is rolled back without it.
func TestKnownBugADiscardingAlterDoesNotOutliveItsSession(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	migrator := n.Connect()
	migrator.Do(resetSecrets)
	migrator.Do(writeSecrets)
	n.Point("change.built").KillNode()
	_ = migrator.Try("ALTER TABLE t DROP secret, ADD UNIQUE (n)")
	n.AwaitExit()
	n.Start()
	n.AwaitServing()
	other := n.Connect()
	awaitNoJobs(t, other)
	knownbug.Expect(t, other.Try("ALTER TABLE t DROP CONSTRAINT t_n_key"))
}

// The owner goes on waiting for a check that has ended with its process. On a slow machine that wait may be over before the write comes.
func TestKnownBugARestartedGatewayKeepsATableOffline(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	migrator := n.Connect()
	migrator.Do(resetSecrets)
	migrator.Do(writeSecrets)
	n.Point("change.ready").KillNode()
	_ = migrator.Try("ALTER TABLE t DROP secret, ADD UNIQUE (n)")
	n.AwaitExit()
	n.Start()
	n.AwaitServing()
	other := n.Connect()
	other.Do("SET lock_timeout = '1s'")
	knownbug.Intermittent(t, other.Try("INSERT INTO t VALUES (3, 'c', 3)"))
	awaitNoJobs(t, other)
	other.Do("INSERT INTO t VALUES (4, 'd', 4)")
}

// The block can be sure that nobody has written the table only once that is offline, and the constraint is enforced just before.
func TestKnownBugADiscardingAlterRefusesAWriteAndThenFails(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	migrator, other := testcluster.Connect(t, n.DSN), testcluster.Connect(t, n.DSN)
	other.Do(resetSecrets)
	migrator.Do(writeSecrets)
	closed := n.Point("change.closed")
	closed.HoldNext()
	done := migrator.Go("ALTER TABLE t DROP secret, ADD UNIQUE (n)")
	closed.AwaitHeld()
	other.Do("INSERT INTO t VALUES (3, 'c', 3)")
	refusal := other.Try("INSERT INTO t VALUES (4, 'd', 3)")
	closed.Release()
	if <-done == nil {
		t.Fatal("the column was dropped beside a write")
	}
	knownbug.Expect(t, refusal)
}
