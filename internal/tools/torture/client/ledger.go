package client

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Each writer of the ledger has rows of its own, so it knows what they must hold whatever ALTER TABLE does.
const (
	ledgerWriters, ledgerKeys = 3, 4
	ledgerGap                 = 20 * time.Millisecond
)

// A ledgerRow is what a writer knows of one row.
type ledgerRow struct {
	id             int
	least, most    int64 // n counts the updates: those that were acknowledged, and those that may have committed
	round          int64
	x              *string  // its last acknowledged value in that round, if it has had one
	alsoPossibleXs []string // from writes with an unknown outcome
}

// keepLedger writes and reads rows through any node, so that successive statements meet different schema versions.
func (s *session) keepLedger(ctx context.Context, writer int) {
	defer s.close()
	rows := make([]ledgerRow, ledgerKeys)
	for i := range rows {
		rows[i].id = writer*ledgerKeys + i + 1
	}
	for _, c := range s.connections {
		c.simple = true // most statements are sent only once
	}
	for s.rest(ctx, upTo(s.random, ledgerGap)) {
		row := &rows[s.random.IntN(len(rows))]
		if round := s.migrations.round.Load(); row.round != round {
			row.round, row.x, row.alsoPossibleXs = round, nil, nil
		}
		switch s.random.IntN(6) {
		case 0:
			s.churn(row)
		case 1, 2:
			s.setX(row)
		default:
			s.count(row)
		}
		s.readLedger(row)
	}
}

// writeLedger sends a write, by itself or in a block that stays open for a moment. It reports
// whether that committed, and whether it may have.
func (s *session) writeLedger(row *ledgerRow, sql string) (committed, possibly bool) {
	c, sql, block := s.choose(nil), s.migrations.inRound(row.round, sql), oneIn(s.random, 3)
	err := s.use(c, shortTimeout, func(ctx context.Context) error {
		if !block {
			return c.run(ctx, sql)
		}
		if err := c.run(ctx, "BEGIN", sql); err != nil {
			return err
		}
		s.rest(ctx, upTo(s.random, ledgerGap))
		return c.run(ctx, "COMMIT")
	})
	s.expect(err, sql, noSuchColumn, nullValue, checkViolation)
	f := failure(err)
	if f == nil {
		return true, true
	}
	// A constraint's name has its column's, and so does the message about a NULL.
	if column := fmt.Sprint("x", row.round); strings.HasPrefix(f.Code, "23") && (strings.Contains(f.Constraint, "_"+column+"_") || strings.Contains(f.Message, strconv.Quote(column))) {
		s.migrations.refused.Store(row.round, f.Code)
	}
	return false, f.Lost() || f.Code == "40003"
}

func (s *session) count(row *ledgerRow) {
	committed, possibly := s.writeLedger(row, fmt.Sprintf("UPDATE $ledger SET n = n + 1, v = n + 1 WHERE id = %d AND k = 0", row.id))
	if committed {
		row.least++
	}
	if possibly {
		row.most++
	}
}

// setX now and then writes a value that a constraint forbids, and then soon replaces it.
func (s *session) setX(row *ledgerRow) {
	values := []string{strconv.FormatInt(s.tokens.Add(1), 10)}
	if oneIn(s.random, 3) {
		values = slices.Insert(values, 0, pick(s.random, "-1", "-1", ""))
	}
	for _, value := range values {
		committed, possibly := s.writeLedger(row, fmt.Sprintf("UPDATE $ledger SET $x = nullif('%s', '')::int WHERE id = %d AND k = 0", value, row.id))
		if committed {
			row.x = &value
		} else if possibly {
			row.alsoPossibleXs = append(row.alsoPossibleXs, value)
		}
	}
}

// churn inserts a further row, or deletes it.
func (s *session) churn(row *ledgerRow) {
	s.writeLedger(row, fmt.Sprintf(pick(s.random, "INSERT INTO $ledger (id) VALUES (%d) ON CONFLICT DO NOTHING", "DELETE FROM $ledger WHERE id = %d"), -row.id))
}

func (s *session) readLedger(row *ledgerRow) {
	columns := "n, v::text"
	if row.x != nil {
		columns += ", $x"
	}
	sql := s.migrations.inRound(row.round, fmt.Sprintf("SELECT %s FROM $ledger WHERE id = %d", columns, row.id))
	rows, err := s.ask(sql)
	s.expect(err, sql, noSuchColumn)
	switch {
	case err != nil:
	case len(rows) != 1 || rows[0][0] != rows[0][1] || number(rows[0][0]) < row.least || number(rows[0][0]) > row.most:
		s.Recorder.Incident("lost-write", "%s gave %v after %d to %d updates", sql, rows, row.least, row.most)
	case row.x != nil && rows[0][2] != *row.x && !slices.Contains(row.alsoPossibleXs, rows[0][2]):
		s.Recorder.Incident("lost-write", "%s gave %v after its x was set to %q", sql, rows, *row.x)
	}
}
