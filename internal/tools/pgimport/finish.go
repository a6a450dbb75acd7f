package pgimport

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

// comparedKey is in stateTable once both sides have been found equal, with their number of rows. No change is applied after that.
const comparedKey = "compared"

// finish makes the target ready for the application, and removes what the import has left on both sides.
func (r *run) finish(ctx context.Context) (Summary, error) {
	compare := r.catchUpAndCompare
	if r.state[comparedKey] != "" {
		compare = r.compareAgain
	} else if err := r.compareSchemas(ctx, beforeRows, afterRows); err != nil { // while the import can still follow
		return Summary{}, err
	}
	rows, err := compare(ctx)
	if err == nil {
		err = r.record(ctx, comparedKey, fmt.Sprint(rows))
	}
	if err != nil {
		return Summary{}, err
	}
	if err := r.once(atSwitch)(ctx); err != nil {
		return Summary{}, err
	}
	if err := r.compareSchemas(ctx, beforeRows, afterRows, atSwitch); err != nil {
		return Summary{}, err
	}
	statements, err := collect[struct{ Text string }](ctx, r.source, `SELECT pg_catalog.format('SELECT pg_catalog.format(''SELECT pg_catalog.setval(%%L, %%s, %%L)'', %L, last_value, is_called) FROM %1$s', pg_catalog.format('%I.%I', schemaname, sequencename))
		FROM pg_sequences WHERE schemaname !~ '^pg_'`)
	for i := 0; err == nil && i < len(statements); i++ {
		var setval string
		if err = r.source.QueryRow(ctx, statements[i].Text).Scan(&setval); err == nil {
			_, err = r.target.Exec(ctx, setval)
		}
	}
	if slot := r.state[slotKey]; err == nil && slot != "" {
		_, err = r.source.Exec(ctx, fmt.Sprintf("SELECT pg_catalog.pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = '%s'; DROP PUBLICATION IF EXISTS %[1]s", slot))
	}
	if err == nil {
		_, err = r.target.Exec(ctx, "DROP TABLE "+stateTable)
	}
	return Summary{Tables: len(r.tables), Rows: rows}, err
}

// compareAgain is for a switch that has failed or been interrupted. The source may have had writes since.
func (r *run) compareAgain(ctx context.Context) (rows int64, err error) {
	if _, err = r.beginSnapshot(ctx); err == nil {
		rows, err = r.compare(ctx)
	}
	if _, differs := errors.AsType[refusal](err); differs {
		return 0, refuse("one side has changed since the switch began, and the copy's foreign keys and triggers would act on any change; begin again in an empty database: %w", err)
	}
	return rows, err
}

func (r *run) catchUpAndCompare(ctx context.Context) (rows int64, err error) {
	if r.state[slotKey] == "" {
		return r.compare(ctx)
	}
	if _, err := r.catchUp(ctx); err != nil {
		return 0, err
	}
	if rows, err = r.compare(ctx); err != nil {
		return 0, err
	}
	changes, err := r.catchUp(ctx)
	if err == nil && changes > 0 {
		return 0, refuse("both sides were equal, but the source has had %d changes since: stop its writes, and run this again", changes)
	}
	if err == nil {
		_, err = r.source.Exec(ctx, "COMMIT")
	}
	return rows, err
}

// catchUp opens a snapshot at the source, and brings the target to it.
func (r *run) catchUp(ctx context.Context) (changes int64, err error) {
	at, err := r.beginSnapshot(ctx)
	if err != nil {
		return 0, err
	}
	return r.follow(ctx, at)
}

// A digest stands for a table's rows, in any order.
type digest struct {
	rows int64
	sum  uint64
}

// compare reads every table on both sides, and then ends the source's snapshot.
func (r *run) compare(ctx context.Context) (rows int64, err error) {
	defer r.board.Remove("compare")
	for done, t := range r.tables {
		r.board.Show("compare", int64(done), int64(len(r.tables)), "comparing "+t.Name)
		columns, err := r.columnsOf(ctx, t.OID)
		if err != nil {
			return 0, err
		}
		count, err := r.compareTable(ctx, t, columns)
		if err != nil {
			return 0, err
		}
		rows += count
	}
	_, err = r.source.Exec(ctx, "COMMIT")
	return rows, err
}

// compareTable reads through a query, since the COPY of a table leaves out its generated columns.
func (r *run) compareTable(ctx context.Context, t table, columns []column) (rows int64, err error) {
	var digests [2]digest
	var reads errgroup.Group
	respell := respeller(columns)
	for i, conn := range []*pgx.Conn{r.source, r.target} {
		reads.Go(func() error {
			return readRows(ctx, conn, "(SELECT * FROM "+t.Name+")", func(line []byte) {
				digests[i] = digest{digests[i].rows + 1, digests[i].sum + xxhash.Sum64(respell(line))}
			})
		})
	}
	if err := reads.Wait(); err != nil {
		return 0, fmt.Errorf("comparing %s: %w", t.Name, err)
	}
	if digests[0] == digests[1] {
		return digests[0].rows, nil
	}
	causes := "its columns have changed, or something else writes to the copy"
	for _, c := range columns {
		if c.Generated && digests[0].rows == digests[1].rows {
			causes = fmt.Sprintf("the generated column %q has other values here, or %s", c.Name, causes)
		}
	}
	return 0, refuse("the copy of %s, with %d rows, differs from the source's %d: %s", t.Name, digests[1].rows, digests[0].rows, causes)
}

// compareGenerated compares a table that has just been copied, if the cluster has computed some of its columns.
// A difference would otherwise show only at the switch, when the application has been stopped.
func (r *run) compareGenerated(ctx context.Context, t table) error {
	columns, err := r.columnsOf(ctx, t.OID)
	if err == nil && slices.ContainsFunc(columns, func(c column) bool { return c.Generated }) {
		_, err = r.compareTable(ctx, t, columns)
	}
	return err
}
