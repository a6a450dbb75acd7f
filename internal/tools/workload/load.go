package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/progress"
	"ledgerline/internal/tools/workload/orders"
)

// The parts of a load coordinate only through the database, in the table orders_load. Part 0
// makes it once orders is ready for rows, with a row for each part that names the load. A part
// waits for its row, copies its orders, and marks the row done. When all have, part 0 makes
// the indexes and orders_workload, and drops orders_load.
//
// Every step may be repeated. So may a part's whole command, until the load is over.

const (
	// DefaultBatchRows is the size of one COPY, and so of one transaction.
	DefaultBatchRows = 5000

	// A part polls this often while it waits for the others, and gives up after this long
	// without progress.
	partsPoll    = 500 * time.Millisecond
	partsTimeout = 15 * time.Minute
	// maxNamedParts bounds the list of those that part 0 is waiting for.
	maxNamedParts = 8
)

// LoadOptions describe a load, and one process's part in it.
type LoadOptions struct {
	DSNs        []string
	Rows        int64 // of all parts together
	Seed        int64
	Connections int
	BatchRows   int64
	Part, Parts int
	IndexFirst  bool // so that COPY has the indexes to maintain
}

// name tells loads apart. Loads with the same name divide the same rows into the same batches.
func (o LoadOptions) name() string {
	return fmt.Sprintf("rows=%d seed=%d parts=%d batch=%d index-first=%t", o.Rows, o.Seed, o.Parts, o.BatchRows, o.IndexFirst)
}

// A loader is one part of a load.
type loader struct {
	LoadOptions
	out     io.Writer
	session session
	shards  int // 0 for PostgreSQL
}

// Load does one part of replacing the table of orders with a new one, with the
// indexes that a run starts with. Part 0 returns once all of that is done. Each
// says what it does on out.
func Load(ctx context.Context, options LoadOptions, out io.Writer) error {
	switch {
	case options.Rows < orders.MinRows || options.Connections < 1 || options.BatchRows < 1:
		return fmt.Errorf("a load needs at least %d rows, one connection, and one row in a batch", orders.MinRows)
	case options.Part < 0 || options.Part >= options.Parts:
		return fmt.Errorf("there is no part %d of %d: they are numbered from 0", options.Part, options.Parts)
	}
	l := &loader{LoadOptions: options, out: out}
	l.session = session{dsns: options.DSNs, failed: func(err error) { fmt.Fprintf(out, "Trying again after: %v\n", err) }}
	defer l.session.close(ctx)
	if options.Parts == 1 { // several parts may start before their nodes, but a lone part that cannot connect has a wrong address
		if err := l.session.open(ctx); err != nil {
			return err
		}
	}
	steps := []func(context.Context) error{l.countShards, l.awaitTable, l.copyOrders, l.markDone}
	if options.Part == 0 {
		steps = []func(context.Context) error{l.countShards, l.makeTables, l.copyOrders, l.markDone, l.awaitParts, l.finish}
	}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (l *loader) countShards(ctx context.Context) error {
	return l.session.scan(ctx, "SELECT count(*) FROM ledgerline.shards", &l.shards)
}

// begun reports whether the tables are those of this load.
func (l *loader) begun(ctx context.Context) (bool, error) {
	var name string
	err := l.session.scan(ctx, fmt.Sprintf("SELECT name FROM orders_load WHERE part = %d", l.Part), &name)
	return name == l.name(), err
}

func (l *loader) makeTables(ctx context.Context) error {
	if begun, err := l.begun(ctx); err != nil {
		return err
	} else if begun {
		fmt.Fprintln(l.out, "Going on with a load that was interrupted.")
		return nil
	}
	err := l.session.execute(ctx,
		"DROP TABLE IF EXISTS orders_workload", "DROP TABLE IF EXISTS orders_load", "DROP TABLE IF EXISTS orders",
		"CREATE TABLE IF NOT EXISTS orders "+orders.Schema)
	if err == nil && l.IndexFirst {
		err = l.makeIndexes(ctx)
	}
	if err != nil {
		return err
	}
	err = l.session.execute(ctx,
		"CREATE TABLE IF NOT EXISTS orders_load (part int PRIMARY KEY, name text NOT NULL, done boolean NOT NULL)",
		fmt.Sprintf("INSERT INTO orders_load SELECT part, '%s', false FROM generate_series(0, %d) AS part", l.name(), l.Parts-1))
	if sqlState(err) == pgerr.UniqueViolation { // an earlier try did it
		return nil
	}
	return err
}

func (l *loader) awaitTable(ctx context.Context) error {
	fmt.Fprintln(l.out, "Waiting for part 0 to make the table.")
	for began := time.Now(); time.Since(began) < partsTimeout; {
		if begun, err := l.begun(ctx); begun || err != nil {
			return err
		}
		if err := sleep(ctx, partsPoll); err != nil {
			return err
		}
	}
	return fmt.Errorf("no part 0 has begun a load with %s", l.name())
}

func (l *loader) markDone(ctx context.Context) error {
	err := l.session.execute(ctx, fmt.Sprintf("UPDATE orders_load SET done = true WHERE part = %d AND name = '%s'", l.Part, l.name()))
	if sqlState(err) == pgerr.UndefinedTable { // an earlier try did it, and part 0 has finished since
		return nil
	}
	return err
}

func (l *loader) awaitParts(ctx context.Context) error {
	board := progress.NewBoard(l.out)
	defer board.Close()
	for left, moved := l.Parts, time.Now(); ; {
		var busy []int32
		err := l.session.do(ctx, func(conn *pgx.Conn) (err error) {
			rows, _ := conn.Query(ctx, "SELECT part FROM orders_load WHERE NOT done ORDER BY part")
			busy, err = pgx.CollectRows(rows, pgx.RowTo[int32])
			return err
		})
		if err != nil || len(busy) == 0 {
			return err
		}
		awaited := fmt.Sprintf("waiting for %d parts, among them %v", len(busy), busy[:min(len(busy), maxNamedParts)])
		if len(busy) < left {
			left, moved = len(busy), time.Now()
		} else if time.Since(moved) > partsTimeout {
			return errors.New("gave up " + awaited)
		}
		board.Show("parts", int64(l.Parts-len(busy)), int64(l.Parts), awaited)
		if err := sleep(ctx, partsPoll); err != nil {
			return err
		}
	}
}

func (l *loader) finish(ctx context.Context) (err error) {
	if l.Parts > 1 {
		fmt.Fprintf(l.out, "All %d parts have loaded their orders.\n", l.Parts)
	}
	if !l.IndexFirst {
		err = l.makeIndexes(ctx)
	}
	if err == nil && l.shards == 0 {
		err = l.session.execute(ctx, "VACUUM ANALYZE orders", "CHECKPOINT")
	}
	if err != nil {
		return err
	}
	// This table comes last, so that it exists only if the load is whole.
	return l.session.execute(ctx,
		"CREATE TABLE IF NOT EXISTS orders_workload (seed bigint PRIMARY KEY, loaded bigint NOT NULL, runs bigint NOT NULL)",
		fmt.Sprintf("INSERT INTO orders_workload VALUES (%d, %d, 0) ON CONFLICT DO NOTHING", l.Seed, l.Rows),
		"DROP TABLE IF EXISTS orders_load")
}

func (l *loader) makeIndexes(ctx context.Context) error {
	for _, index := range []index{sellerIndex, promoIndex} {
		began := time.Now()
		if err := l.makeIndex(ctx, index); err != nil {
			return err
		}
		fmt.Fprintf(l.out, "Made the index %s in %.1f s.\n", index.name, time.Since(began).Seconds())
	}
	return nil
}

// makeIndex returns once the index is readable. A build outlives its connection,
// and the statement that is tried next does not wait for it.
func (l *loader) makeIndex(ctx context.Context, index index) error {
	for {
		var readable bool
		err := l.session.execute(ctx, index.create("IF NOT EXISTS "))
		if err == nil {
			err = l.session.scan(ctx, fmt.Sprintf("SELECT true FROM pg_indexes WHERE indexname = '%s'", index.name), &readable)
		}
		if readable || err != nil {
			return err
		}
		if err := sleep(ctx, partsPoll); err != nil {
			return err
		}
	}
}
