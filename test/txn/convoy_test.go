package txn

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/pgerr"
	"ledgerline/internal/testcluster"
)

// Many clients count one indexed column up. Some of their statements are bound to
// fail: one at its commit, after it has been the ground of others' forecasts.
func TestEachWriteToAHotIndexedRowHasItsOwnAnswerAndTime(t *testing.T) {
	t.Parallel()
	const clientsPerNode, enough = 10, 200
	cluster := testcluster.Start(t, testcluster.Options{Shards: 8})
	conn := cluster.Nodes[0].Connect()
	conn.Do("create table counters (id int primary key, n int check (n >= 0), name int unique); create index on counters (n)")
	conn.Do("insert into counters values (1, 0, 1), (2, null, 2)")

	var commits sync.Map // the time of each value
	var stop atomic.Bool
	var clients sync.WaitGroup
	for i := range clientsPerNode * len(cluster.Nodes) {
		conn := cluster.Nodes[i%len(cluster.Nodes)].Connect()
		clients.Go(func() {
			for round := i; !stop.Load(); round++ {
				if err := countUp(conn, round, &commits); err != nil {
					t.Error(err)
					stop.Store(true)
				}
			}
		})
	}
	cast := 0
	for deadline := time.Now().Add(testcluster.Patience); cast < enough && !stop.Load() && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		cast = 0
		for _, node := range cluster.Nodes {
			cast += int(node.Metric("ledgerline_shard_casting_votes_total"))
		}
	}
	stop.Store(true)
	if clients.Wait(); cast == 0 {
		t.Error("no convoy formed")
	}

	conn.Do("set enable_seqscan = off")
	last := conn.Int("select n from counters where id = 1")
	for n := int64(1); n <= last; n++ {
		at, ok := commits.LoadAndDelete(fmt.Sprint(n))
		if !ok {
			t.Fatalf("nobody was told %d of %d", n, last)
		}
		if n+enough > last {
			conn.Do(fmt.Sprintf("begin isolation level repeatable read; set transaction snapshot '%s'", at))
			if got := conn.Text("select n from counters where n >= 0"); got != fmt.Sprint(n) {
				t.Errorf("at the commit of %d the index has %s", n, got)
			}
			conn.Do("rollback")
		}
	}
	for n := range commits.Range {
		t.Errorf("a client was told %s, and the row ends at %d", n, last)
	}
}

func countUp(conn *testcluster.Conn, round int, commits *sync.Map) error {
	doomed := map[int]struct {
		text string
		code pgerr.Code
	}{
		0: {"update counters set n = n + 1000000, name = 2 where id = 1", pgerr.UniqueViolation},
		1: {"update counters set n = -1 - n where id = 1", pgerr.CheckViolation},
	}
	if s, ok := doomed[round%40]; ok {
		if err := conn.Try(s.text); testcluster.Code(err) != s.code {
			return fmt.Errorf("%s: got %v, want %s", s.text, err, s.code)
		}
		return nil
	}
	n, err := conn.TryRows("update counters set n = n + 1 where id = 1 returning n")
	if err != nil {
		return err
	}
	at, err := conn.TryRows("select ledgerline.last_commit()")
	if err != nil {
		return err
	}
	if _, twice := commits.LoadOrStore(n[0], at[0]); twice {
		return fmt.Errorf("two clients were told %s", n[0])
	}
	return nil
}
