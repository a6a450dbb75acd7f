package client

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/tools/torture/history"
)

const watchGap = 60 * time.Millisecond

// watch records what the nodes say about leases and indexes.
func (s *session) watch(ctx context.Context) {
	defer s.close()
	for s.rest(ctx, watchGap) {
		s.readLeases()
		s.list(s.choose(nil), false)
	}
}

func (s *session) readLeases() {
	reading := &history.LeaseReading{Versions: map[int]int64{}, Span: history.Span{Call: s.Recorder.Now()}}
	rows, err := s.ask("SELECT id, schema_version FROM ledgerline.nodes")
	s.expect(err, "ledgerline.nodes")
	if err != nil {
		return
	}
	reading.Return = s.Recorder.Now()
	for _, row := range rows {
		if id := int(number(row[0])); row[1] == "" {
			reading.Unleased = append(reading.Unleased, id)
		} else {
			reading.Versions[id] = number(row[1])
		}
	}
	s.Recorder.Add(reading)
}

// list records the indexes that a node shows; if all, the unreadable ones too.
func (s *session) list(c *connection, all bool) bool {
	listing := &history.Listing{Node: c.id, Span: history.Span{Call: s.Recorder.Now()}}
	err := s.use(c, shortTimeout, func(ctx context.Context) (err error) {
		listing.Readable, err = c.column(ctx, "SELECT indexname FROM pg_indexes")
		if err == nil && all {
			listing.Known, err = c.column(ctx, "SELECT name FROM ledgerline.indexes")
		}
		return err
	})
	s.expect(err, "the list of indexes")
	if err != nil {
		return false
	}
	listing.Return = s.Recorder.Now()
	s.Recorder.Add(listing)
	return true
}

func (c *connection) column(ctx context.Context, sql string) (values []string, err error) {
	rows, err := c.within(ctx, sql)
	for _, row := range rows {
		values = append(values, row[0])
	}
	return values, err
}

// identifyNodes finds the id of the node behind each connection string.
func (c *Clients) identifyNodes(ctx context.Context, through *connection) error {
	rows, err := through.queryWithRetry(ctx, "SELECT id, address FROM ledgerline.nodes")
	if err != nil {
		return fmt.Errorf("listing the nodes: %w", err)
	}
	for i := range c.nodes {
		address, err := Address(c.nodes[i].dsn)
		if err != nil {
			return err
		}
		for _, row := range rows {
			if row[1] == address {
				c.nodes[i].id = int(number(row[0]))
			}
		}
	}
	return nil
}

// Address returns the host and port of a connection string.
func Address(dsn string) (string, error) {
	config, err := pgconn.ParseConfig(dsn)
	if err != nil {
		return "", err
	}
	return net.JoinHostPort(config.Host, strconv.Itoa(int(config.Port))), nil
}
