package feed

import (
	"testing"
	"time"
)

func TestACommitHasItsTimeByTheWallClockThoughClusterTimeSkips(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	conn.Do("CREATE TABLE t (id serial PRIMARY KEY)")
	c := subscribe(t, conn, "timed", "FOR ALL TABLES")
	const margin = time.Minute // the skip is two hours
	var periods [][2]time.Time
	insert := func() {
		before := time.Now()
		conn.Do("INSERT INTO t DEFAULT VALUES")
		periods = append(periods, [2]time.Time{before.Add(-margin), time.Now().Add(margin)})
	}
	insert()
	n.RestartWith("clock.wall-ahead")
	conn = n.Connect()
	insert()
	c.start(n)
	c.catchUp(conn, func([]change) {
		if c.committed.Before(periods[0][0]) || c.committed.After(periods[0][1]) {
			t.Errorf("a commit has the time %v, and was within %v", c.committed, periods[0])
		}
		periods = periods[1:]
	})
	if len(periods) > 0 {
		t.Errorf("%d commits are missing", len(periods))
	}
}
