package change

import (
	"fmt"
	"sync"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// Each type needs two ids in a row. Sessions that drew in strict turns never got them, and used up the cluster's ids.
func TestSessionsCreateEnumsAtTheSameTime(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	const sessions, rounds = 16, 20
	var wg sync.WaitGroup
	start := make(chan struct{})
	for i := range sessions {
		c := testcluster.Connect(t, n.DSN)
		c.Do("SET statement_timeout = '30s'")
		wg.Go(func() {
			<-start
			for range rounds {
				if err := c.Try(fmt.Sprintf("BEGIN; CREATE TYPE e%d AS ENUM ('a'); ROLLBACK", i)); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	close(start)
	wg.Wait()
	c := n.Connect()
	c.Do("CREATE TYPE last AS ENUM ('a')")
	const firstID = 1 << 24
	if used := c.Int("SELECT oid::bigint FROM pg_type WHERE typname = 'last'") - firstID; used > 100*sessions*rounds {
		t.Errorf("%d types have used %d ids", sessions*rounds, used)
	}
}
