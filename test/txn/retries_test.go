package txn

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// The statement needs to keep its locks to get through, and with them it loses each deadlock. PostgreSQL gives 40001.
func TestLostDeadlocksDoNotEndAStatementsRetries(t *testing.T) {
	t.Parallel()
	const rows, rivals = 3000, 8
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 4}).Node(1)
	conn := node.Connect()
	conn.Do("create table items (id int primary key, n int)")
	conn.Do("insert into items select id, 0 from generate_series(1, $1::int) id", rows)
	conn.Do("set default_transaction_isolation = 'repeatable read'")
	var stopped atomic.Bool
	var running sync.WaitGroup
	for range rivals {
		rival := node.Connect()
		running.Go(func() {
			for !stopped.Load() {
				a, b := 1+rand.IntN(rows), 1+rand.IntN(rows)
				const block = "begin; update items set n = n + 1 where id = %d; update items set n = n + 1 where id = %d; commit"
				if rival.Try(fmt.Sprintf(block, max(a, b), min(a, b))) != nil {
					_ = rival.Try("rollback")
				}
			}
		})
	}
	err := conn.Try("update items set n = n + 1")
	stopped.Store(true)
	running.Wait()
	if err != nil && testcluster.Code(err) != pgerr.SerializationFailure {
		t.Error(err)
	}
}
