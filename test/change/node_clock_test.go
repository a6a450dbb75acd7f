package change

import (
	"fmt"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// clockTick is several times what one write takes on an idle machine, so there a nodeClock keeps real time.
const clockTick = 20 * time.Millisecond

// A nodeClock measures only the time in which the owner's node can work. It advances by one tick for each
// write that the node commits, and never faster than real time. So a stall of the cores or the disk costs one tick.
type nodeClock struct {
	f    *fixture
	conn *testcluster.Conn
}

func newNodeClock(f *fixture) nodeClock {
	conn := f.owner.Connect()
	conn.Do("CREATE TABLE ticks (n int); INSERT INTO ticks VALUES (0)")
	conn.Do(fmt.Sprint("SET statement_timeout = ", testcluster.WaitTimeout.Milliseconds()))
	return nodeClock{f, conn}
}

// failsWithin waits for a statement that has just begun, and must fail with that code before the limit.
func (c nodeClock) failsWithin(limit time.Duration, code pgerr.Code, ended <-chan error) {
	c.f.Helper()
	ticker := time.NewTicker(clockTick) // which drops the ticks that come during a slow write
	defer ticker.Stop()
	for range limit / clockTick {
		c.conn.Do("UPDATE ticks SET n = n + 1")
		select {
		case err := <-ended:
			if testcluster.Code(err) != code {
				c.f.Fatalf("got %v, want SQLSTATE %s", err, code)
			}
			return
		case <-ticker.C:
		}
	}
	c.f.Fatalf("the statement has not ended after %v of the node's time", limit)
}
