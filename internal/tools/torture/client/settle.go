package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"time"
)

// Settle makes the final checks, once the faults and the clients have stopped: every job must
// end, and every node must answer for every table. Then it drops the indexes, so that whatever
// is left of them is a leak. It stops at the first thing that does not happen, and reports
// whether all did. The absent nodes are those that never joined, or were removed and stopped.
func (c *Clients) Settle(ctx context.Context, absent []int) bool {
	s := c.newSession(rand.New(rand.NewPCG(c.Seed, 0)))
	defer s.close()
	s.connections = slices.DeleteFunc(s.connections, func(conn *connection) bool { return slices.Contains(absent, conn.id) })
	settled := c.Eventually(ctx, "a job does not end", s.jobsEnded)
	if c.MoreSQL {
		settled = settled && c.Eventually(ctx, "the indexes cannot be listed", s.noSpareIndexes)
	}
	if c.Migrations {
		settled = settled && c.Eventually(ctx, "the altered table cannot be checked", s.settleMigrations)
	}
	if c.Locks {
		settled = settled && c.Eventually(ctx, "a counter stays locked", s.settleCounters)
	}
	if c.TableLocks {
		settled = settled && c.Eventually(ctx, "a table stays locked", s.settlePostOffice)
	}
	if c.ForeignKeys {
		settled = settled && c.Eventually(ctx, "the tables with foreign keys cannot be read", s.auditFamily)
	}
	for _, t := range c.allTables() {
		for _, conn := range s.connections {
			settled = settled && c.Eventually(ctx, "a node does not come back", func() error {
				if !s.scan(conn, t, 0) || !s.list(conn, true) {
					return fmt.Errorf("%s does not answer for %s", conn.dsn, t.name)
				}
				return nil
			})
		}
	}
	for _, t := range c.allTables() {
		settled = settled && c.Eventually(ctx, "a row stays locked", func() error { return s.lockAll(t) }) &&
			c.Eventually(ctx, "an index cannot be dropped", func() error { return s.dropIndexes(t) })
	}
	return settled
}

// Eventually waits for something that must happen on a healthy cluster, and
// records an incident if it does not.
func (c *Clients) Eventually(ctx context.Context, otherwise string, condition func() error) bool {
	for deadline := time.Now().Add(c.WaitTimeout); ; {
		err := condition()
		if err == nil || !sleep(ctx, retryGap) {
			return err == nil
		}
		if time.Now().After(deadline) {
			c.Recorder.Incident("settles", "%s: %v", otherwise, err)
			return false
		}
	}
}

func (s *session) jobsEnded() error {
	jobs, err := s.ask("SELECT id, status, statement, index_state, waiting_for FROM ledgerline.jobs WHERE status IN ('running', 'paused')")
	for _, job := range jobs {
		if job[1] == "paused" { // by a request that was thought lost
			s.steerJob("resume_job($1)", number(job[0]))
		}
		err = errors.Join(err, errors.New(strings.Join(job, " | ")))
	}
	return err
}

func (s *session) lockAll(t *table) error {
	if t.skewed {
		return s.lockSkewed(t)
	}
	// Under the race detector Pebble takes a stack trace for each file that a lookup opens. To lock
	// all rows of the large table then takes longer than one statement may, even if none is held.
	parts := []string{""}
	if t.large && underRaceDetector() {
		parts = nil
		for part := range largeTableParts {
			parts = append(parts, fmt.Sprintf(" WHERE abs(id) %% %d = %d", largeTableParts, part))
		}
	}
	filler := 0
	for _, where := range parts {
		rows, err := s.ask(fmt.Sprintf("SELECT id FROM %s%s FOR UPDATE NOWAIT", t.name, where))
		if err != nil {
			return err
		}
		for _, row := range rows {
			if number(row[0]) >= firstFiller {
				filler++
			}
		}
	}
	s.requireFiller(t, filler)
	return nil
}

func underRaceDetector() bool {
	build, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func (s *session) requireFiller(t *table, found int) {
	if found != t.filler {
		s.Recorder.Incident("lost-write", "%s has %d of its %d first rows", t.name, found, t.filler)
	}
}

func (s *session) dropIndexes(t *table) error {
	rows, err := s.ask("SELECT indexname FROM pg_indexes WHERE tablename = $1", t.name)
	for _, row := range rows {
		name := row[0]
		s.checkIndex(name)
		if number(strings.TrimPrefix(name, t.name+"_")) != 0 { // not a constraint's
			_, dropErr := s.ask("DROP INDEX IF EXISTS " + name)
			err = errors.Join(err, dropErr)
		}
	}
	return err
}
