package workload

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/dustin/go-humanize"
	"github.com/jackc/pgx/v5"

	"ledgerline/internal/tools/workload/orders"
)

// maxReadingClients is the most clients for which each reads its share of the table in the
// audit. With more, the audit compares digests that the shards compute.
const maxReadingClients = 4

// maxFindings keeps a report readable when every share is wrong.
const maxFindings = 5

// useTable keeps the planner from every index.
const useTable = "SET enable_indexscan = off; SET enable_indexonlyscan = off; SET enable_bitmapscan = off"

// beginSnapshot makes readings comparable. The traffic has stopped, but a write
// that was not answered in time may commit at any moment.
const beginSnapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"

// A Finding is the result of a client's audit of its share, with the traffic stopped.
type Finding struct {
	Wrong  string        // a discrepancy
	Digest orders.Digest // what the share must add up to, if it was not read
}

// An AuditSpec says how a client audits its share.
type AuditSpec struct {
	Snapshot string        // at which the coordinator sums the table; if empty, the client reads its share
	Since    time.Duration // by the client's clock, a time before that snapshot was taken
}

// Now reads the client's clock.
func (s *Session) Now(_ struct{}, reading *time.Duration) error {
	*reading = now()
	return nil
}

// Audit checks the client's share against every write that was acknowledged to it.
func (s *Session) Audit(spec AuditSpec, finding *Finding) (err error) {
	s.mu.Lock()
	model := s.model
	s.mu.Unlock()
	switch {
	case model == nil:
		return errNoShare
	case spec.Snapshot != "":
		finding.Digest, err = model.Digest(func(ids []int64) orders.Scan { return s.fetch(spec.Snapshot, ids) }, spec.Since)
	default:
		err = model.Audit(s.scan(model.Share), now())
	}
	if errors.Is(err, orders.ErrWrong) {
		finding.Wrong, err = err.Error(), nil
	}
	return err
}

// auditedIndexes returns those that are readable now.
func (c *coordinator) auditedIndexes(ctx context.Context) (indexes []index, err error) {
	err = c.findIndexes(ctx)
	for _, i := range []index{sellerIndex, promoIndex, variants[Plain], variants[Unique]} {
		if c.has(i) {
			indexes = append(indexes, i)
		}
	}
	return indexes, err
}

// audit checks the table and each index. Whichever checks end are reported.
func (c *coordinator) audit(ctx context.Context) error {
	fmt.Fprintln(c.out, "Auditing the table and its indexes.")
	indexes, err := c.auditedIndexes(ctx)
	if err = errors.Join(err, execute(ctx, c.DSNs, deletePlanted)); err != nil {
		return err
	}
	summed := c.server.nodes != nil && c.Processes > maxReadingClients
	found, errs := make([]string, 1+len(indexes)), make([]error, 1+len(indexes))
	var auditing sync.WaitGroup
	auditing.Go(func() { found[0], errs[0] = c.auditTable(ctx, summed) })
	for n, index := range indexes {
		auditing.Go(func() { found[1+n], errs[1+n] = index.audit(ctx, c.DSNs, summed) })
	}
	auditing.Wait()
	for n := range found {
		if errors.Is(errs[n], orders.ErrWrong) {
			c.result.Errors, errs[n] = append(c.result.Errors, errs[n].Error()), nil
		} else if found[n] != "" {
			c.result.Audited = append(c.result.Audited, found[n])
		}
	}
	return errors.Join(errs...)
}

// connectAt returns a connection that reads at an exported snapshot, or at a new one if that is "".
func connectAt(ctx context.Context, dsns []string, snapshot string) (*pgx.Conn, error) {
	conn, err := connect(ctx, dsns, 0)
	if err != nil {
		return nil, err
	}
	begin := beginSnapshot
	if snapshot != "" {
		begin += "; SET TRANSACTION SNAPSHOT '" + strings.ReplaceAll(snapshot, "'", "''") + "'"
	}
	if _, err := conn.Exec(ctx, begin); err != nil {
		conn.Close(ctx)
		return nil, err
	}
	return conn, nil
}

var wholeRows = orders.DigestSQL(strings.Split(orders.Columns, ", "))

func (c *coordinator) auditTable(ctx context.Context, summed bool) (string, error) {
	since := make(map[*remote]time.Duration)
	var conn *pgx.Conn
	var snapshot string
	var stored orders.Digest
	var err error
	var summing sync.WaitGroup
	if summed {
		call(c.clients, "Now", timeLeft(ctx)/2, same(struct{}{}), func(r *remote, now *time.Duration) { since[r] = *now })
		if conn, err = connectAt(ctx, c.DSNs, ""); err != nil {
			return "", err
		}
		defer conn.Close(ctx)
		if err := conn.QueryRow(ctx, "SELECT pg_export_snapshot()").Scan(&snapshot); err != nil {
			return "", err
		}
		summing.Go(func() { err = conn.QueryRow(ctx, "SELECT "+wholeRows+" FROM orders").Scan(&stored.Rows, &stored.Sum) })
	}
	findings := make(map[*remote]*Finding)
	var expected orders.Digest
	call(c.clients, "Audit", timeLeft(ctx)/2, func(r *remote) any { return AuditSpec{snapshot, since[r]} }, func(r *remote, f *Finding) {
		findings[r] = f
		expected.Add(f.Digest)
	})
	summing.Wait()
	if err == nil && summed && stored != expected {
		err = c.compareShares(ctx, conn, findings)
	}
	var wrongs []error
	for r, f := range findings {
		if f.Wrong != "" {
			wrongs = append(wrongs, fmt.Errorf("%s: %s", r.address, f.Wrong))
		}
	}
	const assertion = "the table holds every acknowledged write, and nothing else"
	switch {
	case len(wrongs) > 0:
		return "", fmt.Errorf("%w in %d of %d shares:\n%w", orders.ErrWrong, len(wrongs), c.Processes, errors.Join(wrongs[:min(len(wrongs), maxFindings)]...))
	case err != nil:
		return "", err
	case len(findings) < c.Processes:
		return fmt.Sprintf("in %d of %d shares, %s", len(findings), c.Processes, assertion), errors.New("some shares could not be audited")
	}
	return assertion, nil
}

// compareShares finds out which shares make the table's digest differ: a wrong
// one, or only those of clients that were left out. Grouping asks fewer shards at
// once, so this takes longer than the one digest did.
func (c *coordinator) compareShares(ctx context.Context, conn *pgx.Conn, findings map[*remote]*Finding) error {
	type share struct {
		Part int
		orders.Digest
	}
	query := fmt.Sprintf("SELECT seller_id %% %d, %s FROM orders GROUP BY 1", c.Processes, wholeRows)
	rows, _ := conn.Query(ctx, query)
	shares, err := pgx.CollectRows(rows, pgx.RowToStructByPos[share])
	if err != nil {
		return err
	}
	stored := make(map[int]orders.Digest)
	for _, s := range shares {
		stored[s.Part] = s.Digest
		if s.Part < 0 {
			return fmt.Errorf("%w: %d orders are of no seller", orders.ErrWrong, s.Rows)
		}
	}
	for r, f := range findings {
		if got := stored[r.part]; f.Wrong == "" && got != f.Digest {
			f.Wrong = fmt.Sprintf("its share should have %d rows that sum to %d, and has %d that sum to %d", f.Digest.Rows, f.Digest.Sum, got.Rows, got.Sum)
		}
	}
	return nil
}

// audit compares the index with the table by reading both, as any client could.
// It returns a sentence that says what was verified.
func (i index) audit(ctx context.Context, dsns []string, summed bool) (string, error) {
	conn, err := connectAt(ctx, dsns, "")
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	columns := "order_id, " + strings.ReplaceAll(i.columns, " DESC", "")
	if summed {
		columns = orders.DigestSQL(strings.Split(columns, ", "))
	}
	query := "SELECT " + columns + " FROM orders"

	ofTable, ofIndex := reading{conn: conn, summed: summed}, reading{conn: conn, summed: summed}
	if err := ofTable.read(ctx, useTable, query, "Seq Scan on orders"); err != nil {
		return "", err
	}
	for _, condition := range i.covers {
		if err := ofIndex.read(ctx, "RESET ALL; SET enable_seqscan = off", query+" WHERE "+condition, i.name+" "); err != nil {
			return "", err
		}
	}
	if ofIndex != ofTable {
		return "", fmt.Errorf("%w: index %s, with %d rows, differs from the table, with %d", orders.ErrWrong, i.name, ofIndex.Rows, ofTable.Rows)
	}
	return fmt.Sprintf("index %s equals the table, in all %s rows", i.name, humanize.Comma(ofTable.Rows)), nil
}

// A reading is the digest of what some queries return.
type reading struct {
	orders.Digest
	conn   *pgx.Conn
	summed bool // each returns a digest, not its rows
}

// read adds a query's rows, having made sure that its plan is the one wanted.
func (r *reading) read(ctx context.Context, settings, query, wantedInPlan string) error {
	if _, err := r.conn.Exec(ctx, settings); err != nil {
		return err
	}
	rows, _ := r.conn.Query(ctx, "EXPLAIN "+query)
	lines, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	if plan := strings.Join(lines, "\n"); !strings.Contains(plan, wantedInPlan) {
		return fmt.Errorf("the plan of %q lacks %q:\n%s", query, wantedInPlan, plan)
	}
	if r.summed {
		var part orders.Digest
		err := r.conn.QueryRow(ctx, query).Scan(&part.Rows, &part.Sum)
		r.Add(part)
		return err
	}
	var encoded []byte
	return eachRow(r.conn.PgConn().ExecParams(ctx, query, nil, nil, nil, allBinary), func(row [][]byte) error {
		encoded = appendRow(encoded[:0], row)
		r.Add(orders.Digest{Rows: 1, Sum: xxhash.Sum64(encoded)})
		return nil
	})
}

// checkIndexes asks Ledgerline to compare each index with the table, entry by
// entry. That also finds one on the wrong shard, and costs about a build.
func (c *coordinator) checkIndexes(ctx context.Context) error {
	indexes, err := c.auditedIndexes(ctx)
	for i := 0; i < len(indexes) && err == nil; i++ {
		type outcome struct{ Rows, Missing, Extra int64 }
		var o []outcome
		if o, err = collect(ctx, c.DSNs, "SELECT * FROM ledgerline.check_index('"+indexes[i].name+"')", pgx.RowToStructByPos[outcome]); err == nil {
			c.expect(o[0].Missing+o[0].Extra == 0, fmt.Sprintf("check_index finds %s whole: %+v", indexes[i].name, o[0]))
		}
	}
	return err
}
