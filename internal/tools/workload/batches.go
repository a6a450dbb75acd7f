package workload

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/progress"
	"ledgerline/internal/tools/workload/orders"
)

const (
	// copyTimeout gives up on a node that has stopped without closing its connections.
	copyTimeout = time.Minute

	copyHeader = "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00"
)

// A copier sends one part's orders, a batch to a COPY. Where it can, it has the
// server say which rows share a shard, and makes a batch of those. A commit then
// costs the same on 800 shards as on one.
type copier struct {
	*loader
	data  *orders.Data
	board *progress.Board

	total           int64
	loaded, retried atomic.Int64
	lastFailure     atomic.Pointer[error]
}

func (l *loader) copyOrders(ctx context.Context) error {
	began := time.Now()
	c := &copier{loader: l, data: orders.NewData(l.Seed, l.Rows), board: progress.NewBoard(l.out)}
	for first, last := range c.windows() {
		c.total += last - first + 1
	}
	batches := make(chan []int64, l.Connections)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(batches)
		return c.produceBatches(ctx, batches)
	})
	for i := range l.Connections {
		group.Go(func() error { return c.send(ctx, i, batches) })
	}
	err := group.Wait()
	c.board.Close()
	if err != nil {
		return fmt.Errorf("loading orders: %w", err)
	}
	took := time.Since(began).Seconds()
	fmt.Fprintf(l.out, "Loaded %s orders from seed %d in %.1f s, %s a second%s.\n",
		humanize.Comma(c.total), l.Seed, took, humanize.Comma(int64(float64(c.total)/took)), c.retrySummary())
	return nil
}

// groups returns how many batches a window is divided into. Index entries would
// take a commit to the other shards in any case.
func (c *copier) groups() int {
	if c.IndexFirst {
		return 1
	}
	return max(c.shards, 1)
}

// windows yields the first and last id of each range that this part loads. The
// parts take turns, so that every shard's keys arrive roughly in order.
func (c *copier) windows() iter.Seq2[int64, int64] {
	parts := int64(c.Parts)
	rounds := (c.Rows-1)/(parts*int64(c.groups())*c.BatchRows) + 1
	size := (c.Rows-1)/(parts*rounds) + 1
	return func(yield func(int64, int64) bool) {
		for first := 1 + int64(c.Part)*size; first <= c.Rows; first += parts * size {
			if !yield(first, min(first+size-1, c.Rows)) {
				return
			}
		}
	}
}

func (c *copier) produceBatches(ctx context.Context, batches chan<- []int64) error {
	s := session{dsns: c.DSNs, failed: c.noteFailure}
	defer s.close(ctx)
	for first, last := range c.windows() {
		groups, err := c.divide(ctx, &s, first, last)
		if err != nil {
			return err
		}
		for i := range groups {
			ids := groups[(i+c.Part*len(groups)/c.Parts)%len(groups)] // not all parts at one shard first
			if len(ids) == 0 {
				continue
			}
			select {
			case batches <- ids:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	}
	return nil
}

// divide returns the ids of a window in groups.
func (c *copier) divide(ctx context.Context, s *session, first, last int64) (groups [][]int64, err error) {
	if c.groups() == 1 {
		ids := make([]int64, last-first+1)
		for i := range ids {
			ids[i] = first + int64(i)
		}
		return [][]int64{ids}, nil
	}
	err = s.do(ctx, func(conn *pgx.Conn) error {
		byShard := map[int64][]int64{} // after a split, their IDs have gaps
		var id, shard int64
		rows, _ := conn.Query(ctx, "SELECT id, ledgerline.shard_of('orders', id) FROM generate_series($1::bigint, $2::bigint) AS id", first, last)
		_, err := pgx.ForEachRow(rows, []any{&id, &shard}, func() error {
			byShard[shard] = append(byShard[shard], id)
			return nil
		})
		groups = nil
		for _, shard := range slices.Sorted(maps.Keys(byShard)) {
			groups = append(groups, byShard[shard])
		}
		return err
	})
	return groups, err
}

func (c *copier) send(ctx context.Context, node int, batches <-chan []int64) error {
	s := session{dsns: c.DSNs, next: node, failed: c.noteFailure}
	defer s.close(ctx)
	var encoded []byte
	var row values
	for ids := range batches {
		encoded = append(encoded[:0], copyHeader...)
		for _, id := range ids {
			encoded = appendRow(encoded, row.reset().order(c.data.Order(id)).list)
		}
		if err := s.do(ctx, func(conn *pgx.Conn) error { return copyBatch(ctx, conn, ids, encoded) }); err != nil {
			return err
		}
		loaded := c.loaded.Add(int64(len(ids)))
		c.board.Show("orders", loaded, c.total, humanize.Comma(loaded)+" rows"+c.retrySummary())
	}
	return nil
}

// copyBatch may be repeated. A batch is one transaction, so if an earlier try has committed,
// this one fails on a duplicate key and all the rows are there.
func copyBatch(ctx context.Context, conn *pgx.Conn, ids []int64, encoded []byte) error {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	_, err := conn.PgConn().CopyFrom(ctx, bytes.NewReader(encoded), "COPY orders FROM STDIN (FORMAT binary)")
	if sqlState(err) != pgerr.UniqueViolation {
		return err
	}
	var found int
	if err := conn.QueryRow(ctx, "SELECT count(*) FROM orders WHERE order_id = ANY($1)", ids).Scan(&found); err != nil || found == len(ids) {
		return err
	}
	return fmt.Errorf("the table holds %d of a batch's %d orders: %w", found, len(ids), err)
}

func (c *copier) noteFailure(err error) {
	c.lastFailure.Store(&err)
	c.retried.Add(1)
}

// retrySummary returns the end of a sentence about what was tried again, if anything was.
func (c *copier) retrySummary() string {
	if retried := c.retried.Load(); retried > 0 {
		return fmt.Sprintf("; %d batches were tried again, the last after %q", retried, *c.lastFailure.Load())
	}
	return ""
}
