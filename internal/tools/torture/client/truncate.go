package client

import (
	"context"
	"fmt"
	"slices"
	"time"
)

const (
	truncateGap = time.Second
	// noSuchTable is the answer between a drop and the next creation.
	noSuchTable = "42P01"
	// cancelled is what becomes of a schema change whose client gave up on it.
	cancelled = "57014"
)

// truncate keeps emptying a table of its own under a snapshot that has read it.
// Read again, on any node, that snapshot must give the same rows or an error, and
// a new one must give none of them.
func (s *session) truncate(ctx context.Context) {
	defer s.close()
	name := fmt.Sprintf("torture%d_emptied", s.Seed)
	create := fmt.Sprintf("CREATE TABLE IF NOT EXISTS %s (token bigint PRIMARY KEY)", name)
	read := fmt.Sprintf("SELECT token FROM %s ORDER BY token", name)
	try := func(sql string) bool {
		_, err := s.ask(sql)
		s.expect(err, sql, noSuchTable, cancelled)
		return err == nil
	}
	fill := func() bool {
		return try(create) && try(fmt.Sprintf("INSERT INTO %s VALUES (%d), (%d)", name, s.tokens.Add(1), s.tokens.Add(1)))
	}
	readAt := func(c *connection, asOf int64) (tokens []string, err error) {
		err = s.use(c, shortTimeout, func(ctx context.Context) error {
			if _, err = c.begin(ctx, asOf, nil); err == nil {
				tokens, err = c.column(ctx, read)
			}
			return err
		})
		s.expect(err, read, noSuchTable)
		return tokens, err
	}
	for sleep(ctx, upTo(s.random, 2*truncateGap)) {
		if !fill() {
			continue
		}
		holder, empty := &connection{node: s.choose(nil).node}, pick(s.random, "TRUNCATE ", "DROP TABLE ")+name
		err := s.use(holder, changeTimeout, func(ctx context.Context) error {
			snapshot, err := holder.begin(ctx, 0, nil)
			if err != nil {
				return err
			}
			before, err := holder.column(ctx, read)
			if err != nil {
				return err
			}
			requireSame := func(after []string, err error) {
				if err == nil && !slices.Equal(before, after) {
					s.Recorder.Incident("snapshot", "%s had %v at %d, and after %s it had %v there", name, before, snapshot, empty, after)
				}
			}
			emptied := try(empty)
			fill()
			requireSame(readAt(s.choose(nil), snapshot))
			if now, _ := readAt(s.choose(nil), 0); emptied && slices.ContainsFunc(now, func(token string) bool { return slices.Contains(before, token) }) {
				s.Recorder.Incident("change", "%s had %v, and after %s it has %v", name, before, empty, now)
			}
			after, err := holder.column(ctx, read)
			requireSame(after, err)
			return err
		})
		s.expect(err, read, noSuchTable)
		holder.close()
	}
}
