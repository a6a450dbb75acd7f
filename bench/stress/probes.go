package main

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/tools/overload"
)

const (
	// Each node writes the rows 1 to probeRows. They are enough for every shard to have one: the
	// chance that some has none is 0.3%.
	probeRows = 96
	// Each node also runs transactions on sharedRows more, so that a failed gateway leaves locks and
	// prepared attempts behind on rows that the others want.
	// Each of those rows has sharers connections on each node, so the failed one has requests in its queue too.
	sharedRows, sharers = 4, 6
	probePause          = 50 * time.Millisecond
)

// A probe reads and writes some rows again and again through one node, each on a connection of its
// own, and records the longest time between two successes on any one row.
type probe struct {
	*overload.Clients
	request func(ctx context.Context, conn *pgx.Conn, row int) error

	mu        sync.Mutex
	free      []int       // the rows that no connection is working on, the longest unused first
	succeeded []time.Time // by row
	longest   time.Duration
}

func startProbe(ctx context.Context, dsn string, rows int, request func(context.Context, *pgx.Conn, int) error) *probe {
	p := &probe{request: request}
	for row := range rows {
		p.free, p.succeeded = append(p.free, row), append(p.succeeded, time.Now())
	}
	p.Clients = overload.Start(ctx, overload.Options{DSNs: []string{dsn}, Connections: rows, Request: p.try})
	return p
}

func (p *probe) try(ctx context.Context, conn *pgx.Conn) error {
	p.mu.Lock()
	row := p.free[0]
	p.free = p.free[1:]
	p.mu.Unlock()

	time.Sleep(probePause)
	err := p.request(ctx, conn, row)

	p.mu.Lock()
	defer p.mu.Unlock()
	p.free = append(p.free, row)
	if err == nil {
		p.longest, p.succeeded[row] = max(p.longest, time.Since(p.succeeded[row])), time.Now()
	}
	return err
}

// takeGap returns the longest gap since it was last called, including those that have not ended.
func (p *probe) takeGap() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	longest := p.longest
	for _, at := range p.succeeded {
		longest = max(longest, time.Since(at))
	}
	p.longest = 0
	return longest
}

// touchRow reads a row and then writes it, on its shard alone.
func touchRow(ctx context.Context, conn *pgx.Conn, row int) error {
	_, err := conn.Exec(ctx, "SELECT * FROM items WHERE id = $1", 1+row)
	if err == nil {
		_, err = conn.Exec(ctx, "UPDATE items SET count = count + 1 WHERE id = $1", 1+row)
	}
	return err
}

// touchSharedRow holds a row's lock for a while, and then commits a change of its index entry.
func touchSharedRow(ctx context.Context, conn *pgx.Conn, row int) error {
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, "UPDATE items SET owner = owner + 1 WHERE id = $1", 1+probeRows+row%sharedRows)
		time.Sleep(probePause / 10)
		return err
	})
}
