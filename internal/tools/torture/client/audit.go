package client

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/tools/torture/history"
)

const (
	auditGap = 400 * time.Millisecond
	// maxDifferences bounds the rows that an audit keeps of each kind.
	maxDifferences = 10
)

var (
	forceTable = []string{"SET LOCAL enable_indexscan = off", "SET LOCAL enable_indexonlyscan = off", "SET LOCAL enable_bitmapscan = off"}
	forceIndex = []string{"SET LOCAL enable_seqscan = off"}
	indexPlan  = regexp.MustCompile(`Index (?:Only )?Scan (?:Backward )?using (\w+)`)
)

// audit scans a table and compares it with its indexes, now and in the recent past.
func (s *session) audit(ctx context.Context, t *table) {
	defer s.close()
	for s.rest(ctx, t.pause+upTo(s.random, 2*auditGap)) {
		var asOf int64
		if recent := s.recent.Load(); recent != 0 && oneIn(s.random, 3) {
			asOf = recent - int64(upTo(s.random, time.Second))
		}
		s.scan(s.choose(nil), t, asOf)
		// Any form may be queried, because an index may have become readable without its
		// client being told.
		candidates := []form{pick(s.random, s.forms()...)}
		for _, f := range t.readable.Range {
			candidates = append(candidates, f.(form))
		}
		s.compare(pick(s.random, candidates...).query(s.random, t, false), asOf)
		if s.Ranged {
			s.auditEnds(t, append(candidates, primaryForm), asOf)
		}
	}
}

// reread keeps scanning a table at snapshots so old that a whole split may have happened since.
func (s *session) reread(ctx context.Context, t *table) {
	defer s.close()
	for s.scan(s.choose(nil), t, 0); sleep(ctx, upTo(s.random, 4*time.Second)); s.scan(s.choose(nil), t, 0) {
		if recent := s.recent.Load(); recent != 0 {
			s.scan(s.choose(nil), t, recent-int64(upTo(s.random, time.Second)))
		}
	}
}

// begin opens a transaction at a snapshot, or at its own if asOf is zero, and returns the snapshot.
func (c *connection) begin(ctx context.Context, asOf int64, settings []string) (int64, error) {
	statements := []string{"BEGIN ISOLATION LEVEL REPEATABLE READ"}
	if asOf != 0 {
		statements = append(statements, fmt.Sprintf("SET TRANSACTION SNAPSHOT '%d'", asOf))
	}
	if err := c.run(ctx, strings.Join(append(statements, settings...), "; ")); err != nil {
		return 0, err
	}
	rows, err := c.within(ctx, "SELECT pg_export_snapshot()")
	if err != nil {
		return 0, err
	}
	return number(rows[0][0]), nil
}

// scan records a read of every key of a table, and reports whether it got one.
func (s *session) scan(c *connection, t *table, asOf int64) bool {
	read := selectRows(t, t.keys, fmt.Sprint("id + 0 < ", firstFiller))
	record := &history.Transaction{
		Node: c.id, Level: history.RepeatableRead, Block: true, AsOf: asOf,
		Steps: []*history.Step{read.Step}, Outcome: history.Committed,
	}
	record.Call = s.Recorder.Now()
	err := s.use(c, shortTimeout, func(ctx context.Context) (err error) {
		if read.Snapshot, err = c.begin(ctx, asOf, forceTable); err != nil {
			return err
		}
		return s.step(ctx, c, read)
	})
	record.Return = s.Recorder.Now()
	record.Connected = record.Return
	if err != nil {
		s.expect(err, "a scan")
		return false
	}
	s.Recorder.Add(record)
	if asOf == 0 {
		s.recent.Store(read.Snapshot)
	}
	return true
}

// An answer is the rows of a query, and the plan that gave them.
type answer struct {
	rows []string
	// The plans before and after the query. They differ if an index, or a table's statistics, changed meanwhile.
	plan, planAfter string
}

func (c *connection) answer(ctx context.Context, query string) (a answer, err error) {
	explain := "EXPLAIN (COSTS OFF) " + query // the estimates may change although the plan does not
	var results [3][]string
	for i, sql := range []string{explain, query, explain} {
		rows, err := c.within(ctx, sql)
		if err != nil {
			return a, err
		}
		for _, row := range rows {
			results[i] = append(results[i], strings.Join(row, "|"))
		}
	}
	a.plan, a.rows, a.planAfter = strings.Join(results[0], "\n"), results[1], strings.Join(results[2], "\n")
	return a, nil
}

// compare answers a query through an index on one node and through the table on
// another. Either of them may choose the snapshot.
func (s *session) compare(query string, asOf int64) bool {
	first := s.choose(nil)
	second := s.choose(first)
	if len(s.connections) == 1 {
		defer second.close()
	}
	settings := [][]string{forceTable, forceIndex}
	indexFirst := oneIn(s.random, 2)
	if indexFirst {
		slices.Reverse(settings)
	}
	audit := &history.Audit{Query: query, ScanNode: first.id, IndexNode: second.id}
	var scanned, indexed answer
	var secondErr error
	audit.Call = s.Recorder.Now()
	err := s.use(first, 2*shortTimeout, func(ctx context.Context) (err error) {
		if audit.Snapshot, err = first.begin(ctx, asOf, settings[0]); err != nil {
			return err
		}
		if scanned, err = first.answer(ctx, query); err != nil {
			return err
		}
		secondErr = s.use(second, shortTimeout, func(ctx context.Context) (err error) {
			if _, err = second.begin(ctx, audit.Snapshot, settings[1]); err == nil {
				indexed, err = second.answer(ctx, query)
			}
			return err
		})
		return nil
	})
	audit.Return = s.Recorder.Now()
	if err = cmp.Or(err, secondErr); err != nil {
		s.expect(err, query)
		return false
	}
	if indexFirst {
		scanned, indexed = indexed, scanned
		audit.ScanNode, audit.IndexNode = audit.IndexNode, audit.ScanNode
	}
	if indexed.plan != indexed.planAfter {
		indexed.plan = "" // It is not known which one gave the rows.
	}
	if scanned.plan != scanned.planAfter {
		audit.LaterScanPlan = scanned.planAfter
	}
	if match := indexPlan.FindStringSubmatch(indexed.plan); match != nil {
		audit.Index = match[1]
	}
	if audit.Index != "" && strings.Contains(indexed.plan, "Lookup Join") {
		s.Recorder.Count(JoinAudit, 1)
	}
	if audit.Index != "" && strings.Contains(indexed.plan, " at first") {
		s.Recorder.Count(RangedAudit, 1)
	}
	if strings.Contains(indexed.plan, "Inverted Index") {
		s.Recorder.Count(InvertedAudit, 1)
	}
	if dividesValue(query, indexed.plan) {
		s.Recorder.Count(DividedValue, 1)
	}
	audit.ScanPlan, audit.Rows = scanned.plan, len(scanned.rows)
	audit.Missing, audit.Extra = subtract(scanned.rows, indexed.rows), subtract(indexed.rows, scanned.rows)
	s.Recorder.Add(audit)
	return true
}

// subtract returns the rows of a that b lacks, counting repetitions.
func subtract(a, b []string) (rest []string) {
	counts := map[string]int{}
	for _, row := range b {
		counts[row]++
	}
	for _, row := range a {
		counts[row]--
		if counts[row] < 0 && len(rest) < maxDifferences {
			rest = append(rest, row)
		}
	}
	return rest
}

// checkIndex asks for the database's own audit too. It sees what no query can:
// an index that the planner passes over, and an entry whose row is gone.
func (s *session) checkIndex(name string) {
	rows, err := s.ask("SELECT missing, extra FROM ledgerline.check_index($1)", name)
	s.expect(err, "check_index of "+name)
	if err == nil {
		s.requireWhole(name, rows[0])
	}
}

// requireWhole takes the counts of missing and of extra entries that check_index gave.
func (c *Clients) requireWhole(index string, counts []string) {
	if !slices.Equal(counts, []string{"0", "0"}) {
		c.Recorder.Incident("index", "check_index finds %s entries missing from %s, and %s extra", counts[0], index, counts[1])
	}
}
