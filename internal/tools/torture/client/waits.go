package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"
)

// This file has the traffic that Config.Waits adds. A block takes a lock, and a lone write through another connection
// waits for it. The block then takes a snapshot, sees that the write is still waiting, and rolls back. The write
// must commit above that snapshot.

// WaitJudged is the coverage event of Waits: a write has committed that was seen to wait after a snapshot.
const WaitJudged = "wait-judged"

const (
	waitPairs = 2
	waitGap   = 100 * time.Millisecond
	// waitWindow is less than a failover takes. Any later, pg_locks may have its answer from a deposed leader.
	waitWindow = 250 * time.Millisecond
)

// waitForms are each a lock, and a write that waits for it. Both are given the table and a key of it.
var waitForms = [][2]string{
	{"SELECT FROM %s WHERE id = %d FOR UPDATE", "UPDATE %s SET n = n + 1 WHERE id = %d"},
	{"UPDATE %s SET n = 0 WHERE id = %d", "UPDATE %s SET n = n + 1 WHERE id = %d"},
	{"SELECT FROM %s WHERE id = %d FOR SHARE", "INSERT INTO %s AS w VALUES (%d, 0) ON CONFLICT (id) DO UPDATE SET n = w.n + 1"},
	{"SELECT pg_advisory_xact_lock(-1, id) FROM %s WHERE id = %d", "UPDATE %s SET n = n + 1 FROM pg_advisory_xact_lock(-1, %d) WHERE id = %[2]d"},
}

func (c *Clients) waitsTable() string { return fmt.Sprintf("torture%d_waits", c.Seed) }

func (c *Clients) createWaits(ctx context.Context, through *connection) error {
	_, err := through.queryWithRetry(ctx, fmt.Sprintf("CREATE TABLE %s (id int PRIMARY KEY, n bigint)", c.waitsTable()))
	if err == nil {
		_, err = through.queryWithRetry(ctx, fmt.Sprintf("INSERT INTO %s SELECT generate_series(1, %d), 0", c.waitsTable(), waitPairs))
	}
	return err
}

// AwaitWaits is AwaitWrites for the waits that have been judged.
func (c *Clients) AwaitWaits(ctx context.Context, count int64) bool {
	return awaitGrowth(ctx, count, &c.waits)
}

// keepWaiting plays a holder and a waiter of one key.
func (c *Clients) keepWaiting(ctx context.Context, random *rand.Rand, key int) {
	holders, waiters := c.newSession(random), c.newSession(random)
	defer holders.close()
	defer waiters.close()
	for sleep(ctx, upTo(random, waitGap*time.Duration(max(1, c.Slowdown/4)))) {
		form, holder, waiter := pick(random, waitForms...), holders.choose(nil), waiters.choose(nil)
		lock, write := fmt.Sprintf(form[0], c.waitsTable(), key), fmt.Sprintf(form[1], c.waitsTable(), key)
		holders.expect(waiters.use(waiter, 2*shortTimeout, func(ctx context.Context) error {
			var snapshot int64
			var written chan error
			holders.expect(holders.use(holder, shortTimeout, func(held context.Context) (err error) {
				began := c.Recorder.Now()
				if err := holder.run(held, "BEGIN", lock); err != nil {
					return err
				}
				pid := waiter.conn.PgConn().PID()
				written = make(chan error, 1)
				go func() { written <- waiter.run(ctx, write) }()
				snapshot, err = c.snapshotDuringWait(held, holder, pid, began+waitWindow)
				return err // and the block is rolled back
			}), lock)
			if written == nil {
				return nil
			}
			if err := <-written; err != nil || snapshot == 0 {
				return err
			}
			rows, err := waiter.within(ctx, "SELECT ledgerline.last_commit()")
			if err != nil {
				return err
			}
			if committed := number(rows[0][0]); committed <= snapshot {
				c.Recorder.Incident("real-time", "%q committed at %d, but was still waiting for %q after a snapshot at %d", write, committed, lock, snapshot)
			}
			c.Recorder.Count(WaitJudged, 1)
			c.waits.Add(1)
			return nil
		}), write)
	}
}

// snapshotDuringWait returns a snapshot that had passed when a session was seen to wait, or 0 if it was not seen by a moment.
func (c *Clients) snapshotDuringWait(ctx context.Context, conn *connection, pid uint32, until time.Duration) (int64, error) {
	for c.Recorder.Now() < until {
		taken, err := conn.within(ctx, "SELECT ledgerline.snapshot()")
		if err != nil {
			return 0, err
		}
		waiting, err := conn.within(ctx, "SELECT 1 FROM pg_locks WHERE pid = $1 AND NOT granted", int64(pid))
		if err != nil {
			return 0, err
		}
		if len(waiting) > 0 && c.Recorder.Now() < until {
			return number(taken[0][0]), nil
		}
		sleep(ctx, waitWindow/25)
	}
	return 0, nil
}
