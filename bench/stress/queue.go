package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/tools/overload"
)

const nextJob = "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"

// queue has more and more workers take jobs, each time from a new table.
func (b *bench) queue(ctx context.Context) error {
	conn, err := pgx.Connect(ctx, b.Nodes[0].DSN)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for _, hold := range []time.Duration{0, 20 * time.Millisecond} {
		for _, workers := range []int{6, 24, 96} {
			for _, statement := range []string{
				"DROP TABLE IF EXISTS jobs", "CREATE TABLE jobs (id bigint PRIMARY KEY)", fmt.Sprintf("INSERT INTO jobs SELECT generate_series(1, %d)", *rows),
			} {
				if _, err := conn.Exec(ctx, statement); err != nil {
					return err
				}
			}
			clients := overload.Start(ctx, overload.Options{DSNs: b.DSNs(), Connections: workers, Request: takeJobs(hold)})
			stats, seconds, _, err := b.measure(ctx, *duration, clients)
			clients.Stop()
			if err != nil {
				return err
			}
			fmt.Printf("%d workers that hold a job for %v take %.0f a second; p99 %d ms; errors: %s\n",
				workers, hold, float64(stats[0].Answered)/seconds, stats[0].Latency.ValueAtQuantile(99)/1000, describe(stats[0].Errors))
		}
	}
	return nil
}

// takeJobs returns a request that fails if it finds no job, or one that another has had.
func takeJobs(hold time.Duration) overload.Request {
	var taken sync.Map
	return func(ctx context.Context, conn *pgx.Conn) (err error) {
		var id int64
		if hold == 0 {
			err = conn.QueryRow(ctx, "DELETE FROM jobs WHERE id = ("+nextJob+") RETURNING id").Scan(&id)
		} else {
			err = pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
				if err := tx.QueryRow(ctx, nextJob).Scan(&id); err != nil {
					return err
				}
				time.Sleep(hold)
				_, err := tx.Exec(ctx, "DELETE FROM jobs WHERE id = $1", id)
				return err
			})
		}
		if err != nil {
			return err
		}
		if _, twice := taken.LoadOrStore(id, nil); twice {
			return fmt.Errorf("job %d was taken twice", id)
		}
		return nil
	}
}
