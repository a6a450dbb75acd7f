package overload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
)

// loadBatch is how many rows Load commits at a time.
const loadBatch = 5000

var note = strings.Repeat("n", 120)

// A Table is the table "items", and the requests that work on it. It has an
// index, so an insert commits on two shards.
type Table struct {
	Rows     int64        // as loaded, with the ids 1 to Rows
	Inserted atomic.Int64 // since then, and acknowledged

	lastID atomic.Int64
}

// Load makes the table.
func Load(ctx context.Context, conn *pgx.Conn, rows int64) (*Table, error) {
	t := &Table{Rows: rows}
	_, err := conn.Exec(ctx, "CREATE TABLE items (id bigint PRIMARY KEY, owner bigint, count bigint, note text)")
	if err == nil {
		_, err = conn.Exec(ctx, "CREATE INDEX ON items (owner)")
	}
	for left := rows; left > 0 && err == nil; left -= loadBatch {
		err = t.Copy(min(left, loadBatch))(ctx, conn)
	}
	t.Inserted.Store(0)
	return t, err
}

func (t *Table) anyID() int64 { return 1 + rand.Int64N(t.Rows) }

// Read reads a row by its key.
func (t *Table) Read(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "SELECT * FROM items WHERE id = $1", t.anyID())
	return err
}

// Update changes a row, on one shard.
func (t *Table) Update(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "UPDATE items SET count = count + 1 WHERE id = $1", t.anyID())
	return err
}

// Insert adds a row.
func (t *Table) Insert(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "INSERT INTO items VALUES ($1, $2, 0, $3)", t.lastID.Add(1), t.anyID(), note)
	if err == nil {
		t.Inserted.Add(1)
	}
	return err
}

// Transfer changes two rows in a transaction.
func (t *Table) Transfer(ctx context.Context, conn *pgx.Conn) error {
	a, b := t.anyID(), t.anyID()
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, "UPDATE items SET count = count - 1 WHERE id = $1", min(a, b))
		if err == nil {
			_, err = tx.Exec(ctx, "UPDATE items SET count = count + 1 WHERE id = $1", max(a, b))
		}
		return err
	})
}

// Copy returns a request that adds many rows in one transaction.
func (t *Table) Copy(rows int64) Request {
	return t.CopyWide(rows, len(note))
}

// CopyWide is Copy, with notes of the given length.
func (t *Table) CopyWide(rows int64, noteBytes int) Request {
	note := strings.Repeat("n", noteBytes)
	return func(ctx context.Context, conn *pgx.Conn) error {
		first := t.lastID.Add(rows) - rows + 1
		copied, err := conn.CopyFrom(ctx, pgx.Identifier{"items"}, []string{"id", "owner", "count", "note"},
			pgx.CopyFromSlice(int(rows), func(i int) ([]any, error) { return []any{first + int64(i), t.anyID(), 0, note}, nil }))
		if err == nil {
			t.Inserted.Add(copied)
		}
		return err
	}
}

// Scan fetches all the rows that were loaded.
func (t *Table) Scan(ctx context.Context, conn *pgx.Conn) error {
	return t.expectAll(ctx, conn, "SELECT * FROM items WHERE id <= $1")
}

// Sort fetches them in an order that no index has.
func (t *Table) Sort(ctx context.Context, conn *pgx.Conn) error {
	return t.expectAll(ctx, conn, "SELECT * FROM items WHERE id <= $1 ORDER BY owner + id")
}

// Compute keeps a core of the gateway busy, and reads nothing.
func (t *Table) Compute(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "SELECT sum(n * 3) FROM generate_series(1::bigint, $1) n", 10*t.Rows)
	return err
}

func (t *Table) expectAll(ctx context.Context, conn *pgx.Conn, query string) error {
	rows, _ := conn.Query(ctx, query, t.Rows) // rows has the error too
	for rows.Next() {
	}
	if got := rows.CommandTag().RowsAffected(); rows.Err() == nil && got != t.Rows {
		return errors.Join(fmt.Errorf("%d rows, not %d", got, t.Rows), conn.Close(ctx))
	}
	return rows.Err()
}

// A Share is a request, and its relative weight in a Mix.
type Share struct {
	Weight  int
	Request Request
}

// Mix returns a request that runs one of the shares, drawn by weight on each call.
func Mix(shares ...Share) Request {
	var weighted []Request
	for _, share := range shares {
		for range share.Weight {
			weighted = append(weighted, share.Request)
		}
	}
	return func(ctx context.Context, conn *pgx.Conn) error { return weighted[rand.IntN(len(weighted))](ctx, conn) }
}
