package replication

import (
	"errors"
	"fmt"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/tools/testcluster"
)

// These tests freeze a node that holds something under a lease, until another node has taken it.

// A sleeper is one node of three with the operator's etcd. It is not the timekeeper.
type sleeper struct {
	*testcluster.Node
	c           *testcluster.Cluster
	conn, other *testcluster.Conn // to it, and to another node
}

func startSleeper(t *testing.T) sleeper {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Flags: []string{"--etcd", "http://" + controltest.Start(t).Address}})
	c.Node(1).Connect().Do("CREATE TABLE t (id int PRIMARY KEY); CREATE SEQUENCE s")
	testcluster.Eventually(t, "three members", func() error {
		if members := timeMembers(c); len(members) != 3 {
			return fmt.Errorf("they are %v", members)
		}
		return nil
	})
	id := 1 + int(c.Node(1).Metric("ledgerline_clock_timekeeper"))
	return sleeper{c.Node(id), c, c.Node(id).Connect(), c.Node(3).Connect()}
}

// sleepUntil is freezeUntil, after which the node's statements soon give up.
func (s sleeper) sleepUntil(t *testing.T, statement string) {
	s.conn.Do("SET statement_timeout = '2s'")
	s.freezeUntil(t, statement)
}

// freezeUntil freezes the node until a statement has succeeded on the other. It reaches etcd, but no peer.
func (s sleeper) freezeUntil(t *testing.T, statement string) {
	s.SetFault("clock.stopped", true)
	cutOff(s.c, []int{s.ID}, []int{s.ID}, true)
	testcluster.Eventually(t, statement, func() error { return s.other.Try(statement) })
}

func TestAFrozenServerGivesNoOldSequenceValue(t *testing.T) {
	s := startSleeper(t)
	const draw = "SELECT nextval('s')"
	s.conn.Do(draw)
	s.conn.Do(draw)
	s.sleepUntil(t, draw)
	last := s.other.Int(draw)
	var value int64
	if err := s.conn.QueryRow(t.Context(), draw).Scan(&value); err == nil && value <= last {
		t.Errorf("drew %d after %d", value, last)
	}
}

// The client may have relied on the lock, so even a commit without a write must tell it of the loss.
func TestAFrozenHolderCommitsNoBlockWhoseLockAnotherHasHad(t *testing.T) {
	t.Parallel()
	for name, lock := range map[string]string{"table": "LOCK TABLE t", "advisory": "SELECT pg_advisory_xact_lock(1)"} {
		t.Run(name, func(t *testing.T) {
			s := startSleeper(t)
			s.conn.Do("BEGIN; " + lock)
			s.sleepUntil(t, "BEGIN; "+lock+"; COMMIT")
			if s.conn.Try("COMMIT") == nil {
				t.Error("the block has committed")
			}
		})
	}
}

func TestAFrozenHolderDoesNotTakeItsAdvisoryLockAgain(t *testing.T) {
	s := startSleeper(t)
	const lock = "SELECT pg_advisory_lock(1)"
	s.conn.Do(lock)
	s.sleepUntil(t, lock)
	if s.conn.Try(lock) == nil {
		t.Error("two sessions have the lock")
	}
}

// A read-only transaction keeps the catalogs of its snapshot, but not those of one that it has given up.
func TestAQueryThatRunsAgainKeepsNoOldCatalog(t *testing.T) {
	s := startSleeper(t)
	const query = "SELECT 1 / (SELECT count(*) FROM pg_class WHERE relname = 'u') + (SELECT count(*) FROM t)"
	s.conn.Do("SET default_transaction_read_only = on; SET default_transaction_isolation = 'repeatable read'")
	s.conn.Fails(pgerr.DivisionByZero, query)
	s.SetFault("cut-etcd", true)
	s.freezeUntil(t, "CREATE TABLE IF NOT EXISTS u (id int PRIMARY KEY)")
	failed := s.Point("lease.unconfirmed")
	before := failed.Hits()
	result := s.conn.Go(query)
	testcluster.Eventually(t, "the query to run again", func() error {
		if failed.Hits() == before && len(result) == 0 {
			return errors.New("not yet")
		}
		return nil
	})
	s.SetFault("cut-etcd", false)
	testcluster.Eventually(t, "the node to reach etcd", func() error {
		if s.Metric("ledgerline_lease_version") != s.c.Node(3).Metric("ledgerline_lease_version") {
			return errors.New("not yet")
		}
		return nil
	})
	cutOff(s.c, []int{s.ID}, []int{s.ID}, false)
	s.SetFault("clock.stopped", false)
	if err := <-result; err != nil && testcluster.Code(err) != pgerr.CannotConnectNow {
		t.Errorf("a query that began after CREATE TABLE: %v", err)
	}
}

// Neither statement names a table when it is prepared, so etcd alone could confirm it.
func TestAFrozenNodeTakesNoOldSnapshotForAStatementWithoutTables(t *testing.T) {
	s := startSleeper(t)
	s.other.Do("CREATE VIEW v AS SELECT 0::bigint AS n")
	s.conn.Do("PREPARE counted AS SELECT n FROM v")
	s.other.Do("CREATE OR REPLACE VIEW v AS SELECT count(*) AS n FROM t")
	s.other.Do("SELECT * FROM t") // so that the shard has a lease
	s.SetFault("replica.frozen", true)
	s.sleepUntil(t, "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")
	written := s.other.Int("SELECT ledgerline.last_commit()")
	for _, statement := range []string{"SELECT pg_export_snapshot()::bigint", "SELECT (SELECT ledgerline.snapshot())"} {
		var snapshot int64
		if err := s.conn.QueryRow(t.Context(), statement).Scan(&snapshot); err == nil && snapshot < written {
			t.Errorf("%s gives a snapshot from before the last commit", statement)
		}
	}
	if rows, err := s.conn.TryRows("EXECUTE counted"); err == nil && rows[0] == "0" {
		t.Error("the view does not show the row")
	}
}

// It names no table either, but reads one.
func TestAFrozenNodeChecksNoIndexAtAnOldSnapshot(t *testing.T) {
	s := startSleeper(t)
	s.other.Do("SELECT * FROM t") // so that the shard has a lease
	s.SetFault("replica.frozen", true)
	s.sleepUntil(t, "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")
	snapshots := s.Point("table.statement")
	before := snapshots.Hits()
	if err := s.conn.Try("SELECT * FROM ledgerline.check_index('t_pkey')"); err == nil || snapshots.Hits() > before {
		t.Errorf("the check has taken a snapshot without the time quorum, and ended with %v", err)
	}
}
