package change

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/expr"
)

// The migration brings the catalog up to the functions of the cluster version, with ordinary jobs:
//
//  1. It rebuilds each index whose values those may change. Statements still call the former functions,
//     so the old index stays, and no write waits. The new one waits beside it (catalog.Index.SinceRevision).
//     If a client is still building such an index, it waits for that.
//  2. It raises the catalog's revision. From that version on statements call the corrected functions, and read the new indexes.
//  3. It gives each new index the name of the old one, and drops that.
//  4. It validates each CHECK whose values those may change, and marks one that a row violates as NOT VALID.
//     It also rebuilds each index that an earlier release may have spoiled (catalog.Schema.Doubts),
//     or that differs from its table (catalog.Schema.Unproven).
//
// It keeps no record, since what is left to do follows from the catalog. No answer rests on its order either: an index
// that the revision has left behind is invalid (catalog.FormerValues), and is rebuilt like the others.

const (
	migrationRole = "migration"
	// migrationInterval is how often a node looks at its copy of the catalog.
	migrationInterval = 250 * time.Millisecond
	// concurrentRepairs leaves most of the queue of jobs to the clients. Builds on one table share their scan.
	concurrentRepairs = 16
	// An index whose rebuild has failed so often no longer holds the revision back.
	maxHoldingFailures = 3
	// The wait after a repair's failure doubles from migrationInterval, at most so often: to about an hour.
	maxDoublings = 14
)

// A Query runs a statement as the administrator, and returns how many rows that gives.
type Query func(ctx context.Context, statement string) (rows int, _ error)

// Migrate does its part in migrations until ctx ends.
// A node campaigns for the role only while there is work, so this costs etcd nothing outside an upgrade.
func (js *Jobs) Migrate(ctx context.Context, run Query) {
	m := migration{Jobs: js, run: run, failures: map[subject]*failures{}}
	for ; ctx.Err() == nil; async.Sleep(ctx, migrationInterval) {
		if !m.hasWork() {
			continue
		}
		campaign, resign := context.WithCancel(ctx)
		js.Plane.Lead(campaign, migrationRole, func(ctx context.Context, _ control.Term) {
			for ; ctx.Err() == nil; async.Sleep(ctx, migrationInterval) {
				if !m.hasWork() {
					resign()
					return
				}
				if contain.Do(func() { m.step(ctx) }) != nil {
					async.Sleep(ctx, contain.RetryDelay)
				}
			}
		})
		resign()
	}
}

type migration struct {
	*Jobs
	run Query

	schema   *catalog.Schema // the one last examined,
	version  wire.Version    // for this cluster version
	repairs  []repair        // those that it needs
	building bool            // an index that is not readable yet will need one
	failures map[subject]*failures
}

// A subject is an index, or else a table's check.
type subject struct {
	index base.IndexID
	table catalog.TableID
	name  string
}

type repair struct {
	subject
	urgent bool // writes may be waiting for it
	do     func(context.Context) error
}

type failures struct {
	count   int
	retryAt time.Time
	verdict verdict // so that a retry does not read the table again
}

// A verdict is the outcome of comparing an index with its table.
type verdict uint8

const (
	notCompared verdict = iota
	matches
	differs
)

func (m *migration) hasWork() bool {
	if schema, version := m.Leases.Latest(), m.Plane.Version(); schema != m.schema || version != m.version {
		if version != m.version {
			clear(m.failures) // a later version has more ways to succeed
		}
		m.schema, m.version, m.repairs, m.building = schema, version, nil, false
		for _, t := range schema.Tables() {
			m.building = m.building || slices.ContainsFunc(t.Indexes, func(ix *catalog.Index) bool {
				return !ix.State.Reads() && ix.FlawIn(version) == catalog.FormerValues && ix.FlawIn(schema.Revision()) != catalog.FormerValues
			})
			m.findSwaps(t)
		}
		if len(m.repairs) == 0 { // swaps are brief, and their tables take no other repair
			for _, t := range schema.Tables() {
				m.examine(t)
			}
		}
	}
	return len(m.repairs) > 0 || m.schema.Revision() < m.version
}

func (m *migration) findSwaps(t *catalog.Table) {
	for _, ix := range t.Indexes {
		if old := t.Index(ix.Replaces); old != nil && m.schema.Superseded(old) {
			j := newJob(swapIndex, fmt.Sprintf("REINDEX INDEX %s -- the swap, for the upgrade", expr.QuoteIdentifier(old.Name)))
			j.Namespace, j.Name, j.Table, j.Index = t.Namespace, old.Name, t.ID, ix.ID
			swap := func(ctx context.Context) error {
				fault.Reach("change.swapping")
				return m.submitAndWait(ctx, j)
			}
			m.repairs = append(m.repairs, repair{subject{index: ix.ID, name: old.Name}, ix.Unique, swap})
		}
	}
}

func (m *migration) examine(t *catalog.Table) {
	for _, ix := range t.Indexes {
		if ix.State.Reads() && !ix.Hidden && !ix.IsPaired() && (ix.FlawIn(m.version).MisplacesRows() || m.schema.Doubts(t, ix)) {
			revision := m.version
			if ix.FlawIn(m.schema.Revision()).MisplacesRows() { // statements need one that suits them first
				revision = m.schema.Revision()
			}
			rebuild := func(ctx context.Context) error { return m.rebuild(ctx, t.Sibling(ix.Name), revision) }
			m.repairs = append(m.repairs, repair{subject{index: ix.ID, name: ix.Name}, ix.Unique, rebuild})
		} else if ix.State.Reads() && !ix.Hidden && !ix.IsPaired() && m.schema.Unproven(t, ix) && m.schema.Invalid(ix) == "" {
			r := repair{subject: subject{index: ix.ID, name: ix.Name}}
			tries := m.failuresOf(r)
			r.do = func(ctx context.Context) error { return m.prove(ctx, t, ix, &tries.verdict) }
			m.repairs = append(m.repairs, r)
		}
	}
	for _, check := range t.Checks {
		if check.State == catalog.Valid && check.Expr.DiffersIn(m.schema.Revision()) {
			validate := func(ctx context.Context) error { return m.validateCheck(ctx, t, check.Name) }
			m.repairs = append(m.repairs, repair{subject{table: t.ID, name: check.Name}, false, validate})
		}
	}
}

// step raises the revision if nothing holds it back, and otherwise tries the repairs that are due.
func (m *migration) step(ctx context.Context) {
	holdsBack := func(r repair) bool { return r.index != 0 && m.failuresOf(r).count < maxHoldingFailures }
	if m.schema.Revision() < m.version && m.building {
		fault.Reach("change.awaiting-build")
	} else if m.schema.Revision() < m.version && !slices.ContainsFunc(m.repairs, holdsBack) {
		fault.Reach("change.revising")
		j := newJob(revise, fmt.Sprint("use the functions of format version ", m.version))
		j.Revision = m.version
		_ = m.submitAndWait(ctx, j) // after an error, the next step tries again
		return
	}
	group := contain.NewGroup()
	group.SetLimit(concurrentRepairs)
	for _, urgent := range []bool{true, false} {
		for _, r := range m.repairs {
			if failed := m.failuresOf(r); r.urgent == urgent && time.Now().After(failed.retryAt) {
				group.Go(func() error { failed.note(r, contain.Run(func() error { return r.do(ctx) })); return nil })
			}
		}
	}
	_ = group.Wait()
}

func (m *migration) failuresOf(r repair) *failures {
	m.failures[r.subject] = cmp.Or(m.failures[r.subject], new(failures))
	return m.failures[r.subject]
}

// note counts a repair's outcome, unless that says only that another job, or an outage, was in the way.
func (f *failures) note(r repair, err error) {
	passing := []pgerr.Code{pgerr.ObjectInUse, pgerr.SerializationFailure, pgerr.CompletionUnknown, pgerr.CannotConnectNow}
	if failure, ok := errors.AsType[*pgerr.Error](err); ok && !slices.Contains(passing, failure.Code) {
		f.count++
		wait := migrationInterval << min(f.count, maxDoublings)
		f.retryAt = time.Now().Add(wait)
		slog.Warn("could not bring an index or a check up to the corrected functions", "name", r.name, "error", err, "retry_in", wait)
	}
}

// rebuild builds an index again for a revision. If rows are duplicates by the corrected values, the new index keeps
// them: they were acknowledged, and without an index the table could take no new row.
func (m *migration) rebuild(ctx context.Context, index catalog.Name, revision wire.Version) (err error) {
	fault.Reach("change.rebuilding")
	for _, keepsDuplicates := range []bool{false, true} {
		var id JobID
		statement := fmt.Sprintf("REINDEX INDEX %s -- for the upgrade", m.Leases.Latest().Spelled(index))
		if id, err = m.reindex(ctx, statement, index, revision, keepsDuplicates, func(*pgerr.Error) {}); err == nil {
			err = m.Wait(ctx, id)
		}
		if !pgerr.Is(err, pgerr.UniqueViolation) {
			break
		}
		slog.Warn("a unique index has duplicates by its corrected values: it keeps them, refuses new ones, and is not read until they are removed and it gets a REINDEX",
			"index", index, "list", fmt.Sprintf("SELECT * FROM ledgerline.duplicates(%d)", id))
	}
	return err
}

// prove marks an index as sound if it matches its table, and otherwise rebuilds it.
func (m *migration) prove(ctx context.Context, t *catalog.Table, ix *catalog.Index, found *verdict) error {
	schema, name := m.Leases.Latest(), t.Sibling(ix.Name)
	if *found == notCompared {
		rows, err := m.run(ctx, catalog.Path{}.Entering(schema.HomeOf(t).Database)+
			fmt.Sprintf("SELECT 1 FROM ledgerline.check_index(%s) WHERE missing + extra > 0", expr.QuoteLiteral(schema.Qualified(name))))
		if err != nil {
			return err
		}
		if _, named := m.Leases.Latest().Index(name); named == nil || named.ID != ix.ID {
			return nil // another may have been compared
		}
		*found = matches
		if rows > 0 {
			slog.Warn("an index that an earlier release has stored differs from its table, and is rebuilt", "index", name)
			*found = differs
		}
	}
	if *found == differs {
		return m.rebuild(ctx, name, schema.Revision())
	}
	j := newJob(revise, fmt.Sprintf("note that index %s matches its table", schema.Spelled(name)))
	j.Table, j.Proven = t.ID, ix.ID
	return m.submitAndWait(ctx, j)
}

func (m *migration) validateCheck(ctx context.Context, t *catalog.Table, check string) error {
	schema := m.Leases.Latest()
	statement := catalog.Path{}.Entering(schema.HomeOf(t).Database) +
		fmt.Sprintf("ALTER TABLE %s VALIDATE CONSTRAINT %s", schema.Qualified(t.FullName()), expr.QuoteIdentifier(check))
	_, err := m.run(ctx, statement)
	// A row also disproves a check if that raises an error on it.
	isDisproof := pgerr.Is(err, pgerr.CheckViolation) || err != nil && strings.HasPrefix(string(pgerr.From(err).Code), "22")
	if !isDisproof {
		return err
	}
	slog.Warn("a row violates a check by its corrected values: the check becomes NOT VALID, and holds for new rows", "table", t.Name, "check", check)
	j := newJob(revise, statement+" -- has failed, so it becomes NOT VALID")
	j.Table, j.Name = t.ID, check
	return m.submitAndWait(ctx, j)
}
