package backup

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/admin"
	"ledgerline/internal/tools/backup/place"
)

// A restore may lose a connection during a commit, and may be killed and run again. So it records each
// batch in a table of the cluster. The table is made first and dropped last, so it also marks the
// cluster as half restored, and its name says from which backup.
const markerPrefix = "ledgerline_restore_"

const (
	// A file is always cut into the same batches, which must fit a transaction on the smallest node.
	batchBytes, batchRows = 1 << 20, 8192
	// maxLineBytes is ample for the text of the largest row.
	maxLineBytes = 128 << 20

	restoreStreamsPerNode = 3
	// definitionsAtOnce bounds the tables that are made, and the indexes that are built, at the same time.
	definitionsAtOnce = 4
)

type restore struct {
	*cluster
	*manifest
	files      place.Place
	increments chain
	through    int64  // the timestamp to restore
	outdated   bool   // the definitions are older than that
	marker     string // the table's name
	committed  map[batchID]bool
	rowsLoaded atomic.Int64
	// unrefreshed says why materialized views could not be computed. A view's query may fail on rows that were
	// written after its last refresh, and that must not keep the rest of the backup from being restored.
	unrefreshed error
	// omitted has the statements of the indexes that the rows do not fit, as after a function has been corrected,
	// of the views that this release refuses or that could not be printed, and those that needed either. They must not keep the rest from being restored either.
	omitted   error
	leftOut   bool // defineOne has left out an index
	omittedMu sync.Mutex
}

type batchID struct{ Part, Batch int }

// Restore loads a backup into a cluster that has no tables, or finishes a restore of the same backup there.
func Restore(ctx context.Context, options Options) (Summary, error) {
	var through int64
	links, err := openChain(ctx, options.Dir)
	if err == nil {
		links, through, err = links.upTo(options.At)
	}
	if err == nil {
		err = links.check(ctx)
	}
	if err != nil {
		return Summary{}, fmt.Errorf("%w; nothing has been written", err)
	}
	c, err := open(ctx, options)
	if err != nil {
		return Summary{}, err
	}
	defer c.close()
	r := &restore{cluster: c, manifest: links[0].manifest, files: links[0].files, increments: links[1:], through: through, marker: fmt.Sprint(markerPrefix, through)}
	last, tables := links[len(links)-1], r.beforeRows()
	definitions := last.Definitions // of which those before the rows are the same in all links
	if through < last.Snapshot {
		definitions = withCountersOf(definitions, links[len(links)-2].Definitions)
	}
	r.outdated = last.Cut || through < last.Snapshot
	for i, d := range tables {
		tables[i].Statement = withWideIdentities(withoutSystemTypes(withBpchar(d.Statement)))
	}
	for _, stage := range []func(context.Context) error{
		r.begin,
		func(ctx context.Context) error { return r.define(ctx, tables) },
		r.loadFull,
		r.rollForward,
		r.addChecks,
		func(ctx context.Context) error { return r.define(ctx, definitions[len(tables):]) },
		func(ctx context.Context) error { return r.exec(ctx, "DROP TABLE IF EXISTS "+r.marker) },
	} {
		if err := stage(ctx); err != nil {
			return Summary{}, err
		}
	}
	if r.omitted != nil {
		return Summary{}, fmt.Errorf("all rows are restored, but these statements failed; correct them or the rows, and run them:\n%w", errors.Join(r.omitted, r.unrefreshed))
	}
	if r.unrefreshed != nil {
		return Summary{}, fmt.Errorf("everything is restored, but these materialized views are unpopulated:\n%w", r.unrefreshed)
	}
	summary := links.summary()
	summary.Snapshot, summary.TakenAt = through, last.timeOf(through)
	return summary, nil
}

// loadFull loads the rows of the full backup, unless an earlier run has gone on to change them.
func (r *restore) loadFull(ctx context.Context) error {
	if r.committed[batchID{Part: changesPart}] {
		return nil
	}
	if err := r.loadPastChecks(ctx); err != nil {
		return err
	}
	return r.countRows(ctx)
}

// begin claims the cluster, and finds out which batches an earlier run has committed.
func (r *restore) begin(ctx context.Context) error {
	return r.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) error {
		tables, err := collect[named](ctx, conn, "SELECT tablename::text FROM pg_tables")
		if err != nil {
			return err
		}
		if !slices.Contains(tables, named{r.marker}) {
			if err := r.checkEmpty(ctx, conn, tables); err != nil {
				return err
			}
		}
		if _, err := conn.Exec(ctx, "CREATE TABLE IF NOT EXISTS "+r.marker+" (part int, batch int, PRIMARY KEY (part, batch))"); err != nil {
			return err
		}
		batches, err := collect[batchID](ctx, conn, "SELECT part, batch FROM "+r.marker)
		r.committed = map[batchID]bool{}
		for _, id := range batches {
			r.committed[id] = true
		}
		return err
	})
}

type named struct{ Name string }

// checkEmpty also refuses an object that has the name of one in the backup, since define would take it for that one.
func (r *restore) checkEmpty(ctx context.Context, conn *pgx.Conn, tables []named) error {
	if len(tables) > 0 {
		return permanent{fmt.Errorf("the cluster is not empty: it has the table %q; nothing has been written", tables[0].Name)}
	}
	others, err := collect[named](ctx, conn, `SELECT relname::text FROM pg_class WHERE relnamespace = 'public'::regnamespace
		UNION ALL SELECT typname::text FROM pg_type WHERE typtype = 'e'`)
	if err != nil {
		return err
	}
	scopes, err := collect[struct{ Kind, Name string }](ctx, conn, `SELECT 'database', datname::text FROM pg_database WHERE datname <> current_database()
		UNION ALL SELECT 'schema', nspname::text FROM pg_namespace WHERE nspname !~ '^(public$|information_schema$|pg_)'`)
	if len(scopes) > 0 {
		return permanent{fmt.Errorf("the cluster is not empty: it has the %s %q; nothing has been written", scopes[0].Kind, scopes[0].Name)}
	}
	for _, d := range r.Definitions {
		if slices.Contains(objectKinds, d.Kind) && slices.Contains(others, named{d.Name}) {
			return permanent{fmt.Errorf("the cluster is not empty: it has an object named %q, as the backup has; nothing has been written", d.Name)}
		}
	}
	return err
}

// objectKinds are the kinds of definition whose names are of one namespace.
var objectKinds = []string{"type", "sequence", "table", "index", "view", "draft"}

// define runs statements. Tables do not depend on each other, and nor do indexes.
func (r *restore) define(ctx context.Context, definitions []definition) error {
	for len(definitions) > 0 {
		kind := definitions[0].Kind
		end := slices.IndexFunc(definitions, func(d definition) bool { return d.Kind != kind })
		if end < 0 {
			end = len(definitions)
		}
		statements, ctx := errgroup.WithContext(ctx)
		statements.SetLimit(1)
		if kind == "table" || kind == "index" {
			statements.SetLimit(definitionsAtOnce)
		}
		for i, d := range definitions[:end] {
			statements.Go(func() error {
				switch err := r.defineOne(ctx, d); {
				case err == nil || r.omit(d, err), kind == "counter" && (hasCode(err, pgerr.UndefinedTable) || hasCode(err, pgerr.InvalidSchemaName) || hasCode(err, pgerr.InvalidCatalogName)):
				case kind == "refresh" && ctx.Err() == nil:
					r.unrefreshed = errors.Join(r.unrefreshed, fmt.Errorf("%s: %w", d.Name, err))
				default:
					return fmt.Errorf("restoring the %s %q: %w", d.Kind, d.Name, err)
				}
				return nil
			})
			if kind == "index" {
				r.board.Show("indexes", int64(i), int64(end), "building "+d.Name)
			}
		}
		if err := statements.Wait(); err != nil {
			return err
		}
		definitions = definitions[end:]
	}
	return nil
}

// defineOne relaxes a rule that is older than the rows, if they violate it. It must have been dropped in between.
func (r *restore) defineOne(ctx context.Context, d definition) error {
	err := r.do(ctx, 0, d.run)
	switch {
	case !r.outdated:
	case d.Kind == "constraint" && hasCode(err, pgerr.ForeignKeyViolation):
		fmt.Fprintf(r.Progress, "The foreign key %q did not hold at that moment, so it is restored as NOT VALID.\n", d.Name)
		d.Statement += " NOT VALID"
		return r.do(ctx, 0, d.run)
	case d.isUnfitIndex(err):
		r.omittedMu.Lock()
		defer r.omittedMu.Unlock()
		fmt.Fprintf(r.Progress, "The index %q did not fit the rows at that moment, so it is left out.\n", d.Name)
		r.leftOut = true
		return nil
	}
	return err
}

func (d definition) isUnfitIndex(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	const dataException = "22"
	return ok && d.Kind == "index" && (hasCode(err, pgerr.UniqueViolation) || strings.HasPrefix(failure.Code, dataException))
}

// omit records a definition that has failed, if the restore can go on without it.
func (r *restore) omit(d definition, err error) bool {
	r.omittedMu.Lock()
	defer r.omittedMu.Unlock()
	unfit := d.isUnfitIndex(err) || d.Kind == "view" && hasCode(err, pgerr.FeatureNotSupported) || d.Kind == "draft" && hasCode(err, pgerr.SyntaxError)
	mistyped := hasCode(err, pgerr.UndefinedFunction) || hasCode(err, pgerr.DatatypeMismatch) // as when a column has become text
	unfit = unfit || d.Kind == "view" && mistyped
	missing := hasCode(err, pgerr.UndefinedTable) || hasCode(err, pgerr.UndefinedObject)
	missing = missing && slices.Contains([]string{"view", "index", "refresh", "grant", "option"}, d.Kind) || hasCode(err, pgerr.InvalidForeignKey)
	orphaned := missing && (r.omitted != nil || r.leftOut)
	if unfit || orphaned {
		r.omitted = errors.Join(r.omitted, fmt.Errorf("%s: %w", d.Statement, err))
	}
	return unfit || orphaned
}

// run takes an object that exists already for the work of an earlier try.
func (d definition) run(ctx context.Context, conn *pgx.Conn) error {
	exists := func(err error) bool {
		return hasCode(err, pgerr.DuplicateTable) || hasCode(err, pgerr.DuplicateObject) || hasCode(err, pgerr.DuplicateDatabase)
	}
	if d.Kind == "view" { // its literals may name a later view, or in an earlier release nothing
		if _, err := conn.Exec(ctx, "SET check_function_bodies = off"); err != nil {
			return err
		}
	}
	err := conn.PgConn().Exec(ctx, d.Statement).Close()
	if call := setvalCall.FindStringSubmatch(d.Statement); call != nil && hasCode(err, pgerr.NumericValueOutOfRange) {
		return conn.PgConn().Exec(ctx, fmt.Sprintf(setvalToLimit, call[1], call[2])).Close()
	}
	if !exists(err) && !hasCode(err, pgerr.ObjectInUse) {
		return err
	}
	// The job of an earlier try may still be running, and may yet be rolled back.
	if err := awaitJobs(ctx, conn); err != nil {
		return err
	}
	switch err := conn.PgConn().Exec(ctx, d.Statement).Close(); {
	case hasCode(err, pgerr.ObjectInUse):
		return errors.New(err.Error()) // not permanent: a node that was slow may have submitted that job only now
	case !exists(err):
		return err
	case d.Kind == "index" && fullName.MatchString(d.Name):
		return conn.QueryRow(ctx, "SELECT rows FROM ledgerline.check_index($1)", d.Name).Scan(nil)
	case d.Kind == "index":
		return conn.QueryRow(ctx, "SELECT 1 FROM pg_indexes WHERE indexname = $1", d.Name).Scan(nil)
	}
	return nil
}

// awaitJobs waits until the schema changes that are under way have ended, in whatever way. It does not wait for a split.
func awaitJobs(ctx context.Context, conn *pgx.Conn) error {
	jobs, err := collect[struct{ ID int64 }](ctx, conn, "SELECT id FROM ledgerline.jobs WHERE finished_at IS NULL AND statement ~ '^(CREATE|ALTER|REFRESH) '")
	for _, job := range jobs {
		if _, err := conn.Exec(ctx, "SELECT ledgerline.wait_job($1)", job.ID); err != nil && admin.Transient(err) {
			return err
		}
	}
	return err
}

// A batch is some rows of a part.
type batch struct {
	batchID
	table string
	keyed bool // the table has a primary key
	data  []byte
	rows  int64
}

// load reads several files at once. The batches of one are committed side by side too, so the speed
// does not depend on how many shards the backup came from.
func (r *restore) load(ctx context.Context) error {
	total, streams := r.summary().Rows, r.streams(restoreStreamsPerNode)
	defer r.board.Remove("restore")
	defer report(func() {
		r.board.Show("restore", r.rowsLoaded.Load(), total, fmt.Sprintf("%s of %s rows", humanize.Comma(r.rowsLoaded.Load()), humanize.Comma(total)))
	})()
	all, ctx := errgroup.WithContext(ctx)
	batches := make(chan batch)
	for range streams {
		all.Go(func() error {
			for b := range batches {
				if err := r.commit(ctx, b); err != nil {
					return fmt.Errorf("restoring the rows of %q: %w", b.table, err)
				}
			}
			return nil
		})
	}
	all.Go(func() error {
		defer close(batches)
		readers, ctx := errgroup.WithContext(ctx)
		readers.SetLimit(streams)
		for i := range r.Parts {
			readers.Go(func() error { return r.cut(ctx, i, batches) })
		}
		return readers.Wait()
	})
	return all.Wait()
}

// cut sends the batches of one part.
func (r *restore) cut(ctx context.Context, index int, to chan<- batch) error {
	p := r.Parts[index]
	file, err := r.files.Open(ctx, p.File)
	if err != nil {
		return err
	}
	defer file.Close()
	text, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer text.Close()
	lines := bufio.NewScanner(text)
	lines.Buffer(nil, maxLineBytes)
	keyed := slices.ContainsFunc(r.Definitions, func(d definition) bool { return d.Name == p.Table && d.HasPrimaryKey })
	for id := (batchID{Part: index}); ; id.Batch++ {
		b := batch{batchID: id, table: p.Table, keyed: keyed}
		for b.rows < batchRows && len(b.data) < batchBytes && lines.Scan() {
			b.data, b.rows = append(append(b.data, lines.Bytes()...), '\n'), b.rows+1
		}
		if lines.Err() != nil {
			return fmt.Errorf("reading %s: %w", r.files.Path(p.File), lines.Err())
		} else if b.rows == 0 {
			return nil
		}
		select {
		case to <- b:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// commit sends a batch until it has committed, or fails with a duplicate key because an earlier try has.
// If that key were someone else's instead, countRows would find the batch missing.
//
// Without a primary key, only the marker can be that duplicate, so it must be in the batch's
// transaction. With one, the COPY goes alone, because it then takes no locks and is much faster.
func (r *restore) commit(ctx context.Context, b batch) error {
	defer r.rowsLoaded.Add(b.rows)
	if r.committed[b.batchID] {
		return nil
	}
	mark := fmt.Sprintf("INSERT INTO %s VALUES (%d, %d)", r.marker, b.Part, b.Batch)
	before, after := "BEGIN; "+mark, "COMMIT"
	if b.keyed {
		before, after = "", mark
	}
	err := r.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) error {
		err := conn.PgConn().Exec(ctx, before).Close()
		if err == nil {
			_, err = conn.PgConn().CopyFrom(ctx, bytes.NewReader(b.data), "COPY "+quoted(b.table)+" FROM STDIN")
		}
		if err == nil {
			err = conn.PgConn().Exec(ctx, after).Close()
		}
		return err
	})
	if hasCode(err, pgerr.UniqueViolation) {
		return nil
	}
	return err
}

func (r *restore) countRows(ctx context.Context) error {
	want := map[string]int64{}
	for _, p := range r.Parts {
		want[p.Table] += p.Rows
	}
	for table, rows := range want {
		var got int64
		if err := r.scan(ctx, "SELECT count(*) FROM "+quoted(table), &got); err != nil {
			return err
		}
		if got != rows {
			return fmt.Errorf("the table %q has %d rows, and the backup has %d: something else writes to it", table, got, rows)
		}
	}
	return nil
}
