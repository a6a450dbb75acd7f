package txn

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// A SERIALIZABLE transaction reads through an index, which is then dropped. It
// must conflict with the same writes as if the index were still there.
func TestADroppedIndexLeavesTheSameConflicts(t *testing.T) {
	t.Parallel()
	cluster := startWithoutElections(t, 0)
	reader, other := cluster.Nodes[0].Connect(), cluster.Nodes[1].Connect()
	other.Do("create table log (id int primary key)")
	reader.Do("set enable_seqscan = off")
	for i, c := range []struct {
		write     string
		conflicts bool
	}{
		{"insert into $t values (4, 30, 0, true, '')", false},
		{"insert into $t values (4, 15, 0, false, '')", false}, // outside the index's predicate
		{"update $t set n = 40 where id = 2", false},
		{"delete from $t where id = 2", false},
		{"insert into $t values (4, 15, 0, true, '')", true},
		{"update $t set n = 15 where id = 2", true},
		{"update $t set open = true where id = 3", true},
		{"update $t set n = 40 where id = 1", true},
		{"update $t set amount = 2 where id = 1", true},
		{"delete from $t where id = 1", true},
	} {
		named := strings.NewReplacer("$t", fmt.Sprint("t", i)).Replace
		other.Do(named("create table $t (id int primary key, n int, amount int, open bool, note text)"))
		other.Do(named("insert into $t values (1, 10, 1, true, ''), (2, 30, 1, true, ''), (3, 10, 1, false, '')"))
		other.Do(named("create index $t_n on $t (n) include (amount) where open"))
		reader.Do(named("begin isolation level serializable; select sum(amount) from $t where open and n between 10 and 20"))
		other.Do(named("drop index $t_n"))
		other.Do(named(c.write))
		reader.Do(fmt.Sprintf("insert into log values (%d)", i))
		err := reader.Try("commit")
		if c.conflicts && !strings.Contains(fmt.Sprint(err), string(pgerr.SerializationFailure)) || !c.conflicts && err != nil {
			t.Errorf("after %q the commit gave %v", c.write, err)
		}
	}
}

// The commit of such a transaction scans the table. Writes and index changes must go on during
// the scan, and a write that the scan cannot see must still be found if it conflicts.
func TestTrapWritesGoOnWhileACommitScansForADroppedIndex(t *testing.T) {
	t.Parallel()
	cluster := startWithoutElections(t, 0)
	reader, other := cluster.Nodes[0].Connect(), cluster.Nodes[1].Connect()
	other.Do("create table log (id int primary key)")
	reader.Do("set enable_seqscan = off")
	other.Do("set statement_timeout = '20s'")
	const overflow = "update $t set note = repeat('x', 20000) where id > 1; "
	for i, c := range []struct {
		small         bool // the scan takes many pages, and its queue of changed keys is short
		before, while string
		conflicts     bool
	}{
		{while: "update $t set n = 40 where id > 1"},
		{while: "insert into $t values (0, 15, '')", conflicts: true},
		{while: "update $t set n = 15 where id = 2", conflicts: true},
		{while: "delete from $t where id = 1", conflicts: true},
		{small: true, while: "update $t set n = 40 where id > 1"},
		{small: true, while: "update $t set n = case id when 300 then 15 else 40 end where id > 1", conflicts: true},
		{small: true, before: "update $t set n = 15 where id = 300", while: "delete from $t where id = 2", conflicts: true},
		{small: true, while: overflow},
		{small: true, while: overflow + "insert into $t values (0, 15, '')", conflicts: true},
	} {
		named := strings.NewReplacer("$t", fmt.Sprint("t", i)).Replace
		rows := []string{"(1, 10, '')"}
		for id := 2; id <= 300; id++ {
			rows = append(rows, fmt.Sprintf("(%d, 30, '')", id))
		}
		other.Do(named("create table $t (id int primary key, n int, note text)"))
		other.Do(named("insert into $t values " + strings.Join(rows, ", ")))
		other.Do(named("create index $t_n on $t (n)"))
		reader.Do(named("begin isolation level serializable; select count(*) from $t where n between 10 and 20"))
		other.Do(named("drop index $t_n"))
		if c.before != "" {
			other.Do(named(c.before))
		}
		reader.Do(fmt.Sprintf("insert into log values (%d)", i))
		for _, node := range cluster.Nodes {
			node.SetFault("shard.small-validations", c.small)
			node.Point("shard.validation-scan").Hold()
		}
		commit := reader.Go("commit")
		testcluster.Eventually(t, "a scan is held", func() error {
			for _, node := range cluster.Nodes {
				if node.Point("shard.validation-scan").Held() > 0 {
					return nil
				}
			}
			return errors.New("none is")
		})
		other.Do(named(c.while))
		other.Do(named("create index on $t (id, n)"))
		for _, node := range cluster.Nodes {
			node.Point("shard.validation-scan").Release()
		}
		err := <-commit
		if c.conflicts && !strings.Contains(fmt.Sprint(err), "read/write dependencies") || !c.conflicts && err != nil {
			t.Errorf("case %d: after %q the commit gave %v", i, c.while, err)
		}
	}
}

// Between two prepares of such a commit, another transaction writes what it has read, and reads what it is yet to write.
func TestACommitThatReadADroppedIndexKeepsWritersOut(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 3, Faults: []string{"replica.long-election-timeout"}})
	first, second := cluster.Nodes[0], cluster.Nodes[1]
	reader, other := first.Connect(), second.Connect()
	other.Do("create table log (id int primary key)")
	other.Do("create table t (id int primary key, n int)")
	other.Do("create index t_n on t (n)")
	ledBy := func(node *testcluster.Node, table string) (id int64) {
		testcluster.Eventually(t, "the node leads a shard", func() error {
			id = other.Int(fmt.Sprintf(`select coalesce(min(i), 0) from generate_series(1, 500) i, ledgerline.shards
				where id = ledgerline.shard_of('%s', i) and leader = %d`, table, node.ID))
			if id == 0 {
				return errors.New("it leads none")
			}
			return nil
		})
		return id
	}
	logged, added := ledBy(first, "log"), ledBy(second, "t")
	reader.Do("set enable_seqscan = off")
	reader.Do("begin isolation level serializable; select count(*) from t where n between 10 and 20")
	other.Do("drop index t_n")
	reader.Do(fmt.Sprintf("insert into log values (%d)", logged))
	other.Do(fmt.Sprintf("begin isolation level serializable; select * from log where id = %d; insert into t values (%d, 15)", logged, added))

	scan, between, prepared := second.Point("shard.validation-scan"), first.Point("txn.between-prepares"), second.Point("shard.after-prepare")
	scan.HoldNext()
	readerEnded := reader.Go("commit")
	scan.AwaitHeld() // its first attempt has been refused for lack of that
	before := prepared.Hits()
	between.HoldNext()
	scan.Release()
	between.AwaitHeld()
	prepared.AwaitHits(before + 1)
	otherEnded := other.Go("commit")
	prepared.AwaitHits(before + 2) // it was accepted, or is to try again
	between.Release()
	if failure := errors.Join(<-readerEnded, <-otherEnded); testcluster.Code(failure) != pgerr.SerializationFailure {
		t.Errorf("neither has seen the other's row, and their commits gave %v", failure)
	}
}

// A table that is newer than a snapshot is empty in it, unless its name had other rows then.
func TestADroppedTableFailsOnlyReadsOfItsOwnName(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	reader, other := cluster.Nodes[0].Connect(), cluster.Nodes[1].Connect()
	other.Do("create table old (id int primary key)")
	other.Do("insert into old values (1)")
	reader.Do("begin isolation level repeatable read; select * from old")
	other.Do("drop table old")
	other.Do("create table fresh (id int primary key)")
	other.Do("create table old (id int primary key)")
	other.Do("insert into fresh values (1)")
	if n := reader.Int("select count(*) from fresh"); n != 0 {
		t.Errorf("the snapshot has %d rows of a later table", n)
	}
	reader.Fails(pgerr.SerializationFailure, "select * from old")
}

// A statement reads the newest entries of a unique index, which nobody maintains once it has been dropped.
func TestAnIndexThatIsDroppedUnderAStatementDecidesNothing(t *testing.T) {
	t.Parallel()
	cluster := startWithoutElections(t, 0)
	node := cluster.Nodes[0]
	client, other := node.Connect(), cluster.Nodes[1].Connect()
	other.Do("create table t (id int primary key, email text)")
	overtake := func(statement, change string) error {
		other.Do("delete from t; insert into t values (1, 'ann')")
		other.Do("create unique index u on t (email)")
		client.Do("begin")
		defer client.Do("rollback")
		lock := node.Point("table.lock")
		lock.HoldNext()
		done := client.Go(statement)
		lock.AwaitHeld()
		other.Do("drop index u")
		other.Do(change)
		lock.Release()
		return <-done
	}
	if err := overtake("insert into t values (2, 'ann')", "delete from t"); err != nil {
		t.Errorf("the insert of a value that no row has: %v", err)
	}
	err := overtake("insert into t values (2, 'bob') on conflict (email) do nothing", "insert into t values (3, 'bob')")
	if testcluster.Code(err) != pgerr.InvalidColumnReference {
		t.Errorf("the upsert of a value that has no entry: %v", err)
	}
}

// The entries of a backfill are newer than the transaction's snapshot, but stand for no change.
func TestABuildAloneFailsNoSerializableTransaction(t *testing.T) {
	t.Parallel()
	cluster := startWithoutElections(t, 0)
	client, other := cluster.Nodes[0].Connect(), cluster.Nodes[1].Connect()
	other.Do("create table t (id int primary key, email text)")
	other.Do("insert into t values (1, 'ann'), (2, 'bob'), (3, 'cy')")
	client.Do("begin isolation level serializable; select * from t where id = 3")
	other.Do("create unique index on t (email)")
	client.Do("delete from t where id = 1; insert into t values (4, 'ann')")
	client.Do("insert into t values (5, 'bob') on conflict (email) do update set email = 'dee'")
	client.Do("savepoint s")
	client.Fails(pgerr.UniqueViolation, "insert into t values (6, 'cy')")
	client.Do("rollback to s; commit")
}
