package client

import (
	"context"
	"fmt"
	"strings"
	"time"
)

// This file has the traffic that Config.Bulk adds. In each round a transaction empties a table and fills it again with
// rows that spill, and a bulk job then adds 1 to each, beside a client's updates.

// The coverage events of Bulk.
const (
	Refilled = "refilled"  // a client was told that its rows have committed
	BulkDone = "bulk-done" // a job was reported as done, and its rows were checked
)

const (
	bulkRows = 40
	bulkGap  = time.Second
	// tableReplaced fails a job whose table a later round has emptied.
	tableReplaced = "55000"
)

// A bulkClient runs the rounds on one table.
type bulkClient struct {
	*session
	table string
}

func (s *session) runBulk(ctx context.Context) {
	defer s.close()
	c := bulkClient{s, fmt.Sprintf("torture%d_bulk", s.Seed)}
	create := "CREATE TABLE IF NOT EXISTS " + c.table + " (id int PRIMARY KEY, round bigint, n int, touched int, UNIQUE (n, id))"
	for created := false; s.rest(ctx, upTo(s.random, bulkGap/4)); {
		created = created || c.try(create)
		if created {
			c.runRound(ctx, s.tokens.Add(1))
		}
	}
}

func (c bulkClient) try(sql string) bool {
	conn := c.choose(nil)
	err := c.use(conn, changeTimeout, func(ctx context.Context) error { return conn.run(ctx, sql) })
	c.expect(err, sql, cancelled)
	return err == nil
}

func (c bulkClient) runRound(ctx context.Context, round int64) {
	filled := c.try(fmt.Sprintf("TRUNCATE %[1]s; INSERT INTO %[1]s SELECT g, %d, 0, 0 FROM generate_series(1, %d) g", c.table, round, bulkRows))
	c.check(round, false)
	if !filled {
		return
	}
	c.Recorder.Count(Refilled, 1)
	job, err := c.ask(fmt.Sprintf("SELECT ledgerline.run_in_batches('UPDATE %s SET n = n + 1 WHERE round = %d')", c.table, round))
	c.expect(err, "run_in_batches")
	if err != nil {
		return
	}
	for c.rest(ctx, upTo(c.random, bulkGap/20)) {
		c.try(fmt.Sprintf("UPDATE %s SET touched = touched + 1 WHERE id = %d", c.table, 1+c.random.IntN(bulkRows)))
		status, err := c.ask("SELECT status, error FROM ledgerline.jobs WHERE id = " + job[0][0])
		c.expect(err, "ledgerline.jobs")
		switch {
		case len(status) == 0 || status[0][0] == "running":
			continue
		case status[0][0] != "done" && !strings.Contains(status[0][1], tableReplaced):
			c.Recorder.Incident("change", "bulk job %s has ended as %v", job[0][0], status[0])
		}
		c.check(round, status[0][0] == "done")
		return
	}
}

// check requires all the rows of one round or none, and that no job has changed one twice. If the round's job is done, it must have changed each.
func (c bulkClient) check(round int64, done bool) {
	query := fmt.Sprintf("SELECT count(*) = %d, max(n) <= 1, min(n) = 1 OR round <> %d, round FROM %s GROUP BY round", bulkRows, round, c.table)
	rows, err := c.ask(query)
	c.expect(err, query)
	switch {
	case len(rows) == 0 && (err != nil || !done):
	case len(rows) != 1 || rows[0][0] != "true" || rows[0][1] != "true" || done && rows[0][2] != "true":
		c.Recorder.Incident("change", "%s gave %v, and the job of that round is done: %v", query, rows, done)
	case done:
		c.Recorder.Count(BulkDone, 1)
	}
}
