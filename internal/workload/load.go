package workload

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"ledgerline/internal/pgerr"
	"ledgerline/internal/progress"
	"ledgerline/internal/workload/orders"
)

const (
	// loadBatchRows is the size of one COPY, and so of one transaction.
	loadBatchRows = 5000

	// A batch that was certainly not written is sent again, for half a minute.
	loadAttempts   = 60
	loadRetryPause = 500 * time.Millisecond

	copyHeader = "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00"
)

// LoadOptions describe a load.
type LoadOptions struct {
	DSNs        []string
	Rows        int64
	Seed        int64
	Connections int
	IndexFirst  bool // so that COPY has the indexes to maintain
}

// Load replaces the table of orders with a new one, and makes the indexes
// that a run starts with. It says what it does on out.
func Load(ctx context.Context, options LoadOptions, out io.Writer) error {
	if options.Rows < orders.MinRows || options.Connections < 1 {
		return fmt.Errorf("a load needs at least %d rows and one connection", orders.MinRows)
	}
	conn, err := connect(ctx, options.DSNs, 0)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	server, err := identify(ctx, conn)
	if err != nil {
		return err
	}
	err = execute(ctx, options.DSNs,
		"DROP TABLE IF EXISTS orders_workload", "DROP TABLE IF EXISTS orders", "CREATE TABLE orders "+orders.Schema)
	if err != nil {
		return err
	}

	steps := []func(context.Context, LoadOptions, io.Writer) error{loadOrders, indexOrders}
	if options.IndexFirst {
		slices.Reverse(steps)
	}
	for _, step := range steps {
		if err := step(ctx, options, out); err != nil {
			return err
		}
	}
	if server.nodes == nil {
		if err := execute(ctx, options.DSNs, "VACUUM ANALYZE orders", "CHECKPOINT"); err != nil {
			return err
		}
	}
	// This table comes last, so that it exists only if the load is whole.
	return execute(ctx, options.DSNs,
		"CREATE TABLE orders_workload (seed bigint PRIMARY KEY, loaded bigint NOT NULL, runs bigint NOT NULL)",
		fmt.Sprintf("INSERT INTO orders_workload VALUES (%d, %d, 0)", options.Seed, options.Rows))
}

func loadOrders(ctx context.Context, options LoadOptions, out io.Writer) error {
	began := time.Now()
	if err := copyRows(ctx, options, out); err != nil {
		return fmt.Errorf("loading orders: %w", err)
	}
	took := time.Since(began).Seconds()
	fmt.Fprintf(out, "Loaded %s orders from seed %d in %.1f s, %s a second.\n",
		humanize.Comma(options.Rows), options.Seed, took, humanize.Comma(int64(float64(options.Rows)/took)))
	return nil
}

func indexOrders(ctx context.Context, options LoadOptions, out io.Writer) error {
	began := time.Now()
	if err := execute(ctx, options.DSNs, sellerIndex.create(""), promoIndex.create("")); err != nil {
		return err
	}
	fmt.Fprintf(out, "Indexed the table by seller and by promotion in %.1f s.\n", time.Since(began).Seconds())
	return nil
}

func copyRows(ctx context.Context, options LoadOptions, out io.Writer) error {
	data := orders.NewData(options.Seed, options.Rows)
	board := progress.NewBoard(out)
	defer board.Close()
	var claimed, loaded atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for i := range options.Connections {
		group.Go(func() error {
			conn, err := connect(ctx, options.DSNs, i)
			if err != nil {
				return err
			}
			defer conn.Close(ctx)
			var batch []byte
			var row values
			for {
				first := claimed.Add(loadBatchRows) - loadBatchRows + 1
				last := min(first+loadBatchRows-1, data.Rows)
				if first > last {
					return nil
				}
				batch = append(batch[:0], copyHeader...)
				for id := first; id <= last; id++ {
					batch = appendRow(batch, row.reset().order(data.Order(id)).list)
				}
				if err := copyBatch(ctx, conn.PgConn(), batch); err != nil {
					return err
				}
				board.Show("orders", loaded.Add(last-first+1), data.Rows, "loading")
			}
		})
	}
	return group.Wait()
}

func copyBatch(ctx context.Context, conn *pgconn.PgConn, batch []byte) error {
	for attempt := 1; ; attempt++ {
		_, err := conn.CopyFrom(ctx, bytes.NewReader(batch), "COPY orders FROM STDIN (FORMAT binary)")
		switch sqlState(err) {
		case pgerr.SerializationFailure, pgerr.CannotConnectNow, pgerr.InsufficientResources, pgerr.OutOfMemory:
			if attempt < loadAttempts && sleep(ctx, loadRetryPause) == nil {
				continue
			}
		}
		return err
	}
}
