package backup

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/tools/backup/place"
)

// A restore may lose a connection during a commit, and may be killed and run again. So it records each
// batch in a table of the cluster. The table is made first and dropped last, so it also marks the
// cluster as half restored, and its name says from which backup. The catalog's limits know this prefix.
const markerPrefix = "ledgerline_restore_"

// wholeMarker matches the marker of a restore that is not of one table, and has its timestamp.
var wholeMarker = regexp.MustCompile(`^` + markerPrefix + `(\d+)$`)

const (
	// A file is always cut into the same batches, which must fit a transaction on the smallest node.
	batchBytes, batchRows = 1 << 20, 8192
	// maxLineBytes is the longest text of a row that a node prints.
	maxLineBytes = 1 << 30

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
	outdated   bool   // the moment is no run's, so it may be within the commit of a block with rows and DDL
	marker     string // the table's name
	committed  map[batchID]bool
	rowsLoaded atomic.Int64
	tables     map[string]*table // by their quoted names
	omissions
	repairing sync.RWMutex // a batch is sent under its read lock, and a table is altered under its write lock
}

type batchID struct{ Part, Batch int }

// Restore loads a backup into a cluster that has no tables, or finishes a restore of the same backup there.
// One table can go into any cluster (one_table.go).
func Restore(ctx context.Context, options Options) (Summary, error) {
	var definitions []definition
	links, through, err := linksFor(ctx, options.Dir, options.At)
	if err == nil {
		definitions, err = links.definitionsAt(through)
	}
	switch {
	case err != nil:
	case options.Table != "":
		return restoreTable(ctx, options, links, through, definitions)
	case options.As != "":
		err = errors.New("--as needs --table")
	default:
		err = links.check(ctx)
	}
	if err != nil {
		return Summary{}, fmt.Errorf("%w; nothing has been written", err)
	}
	options.impliesExtensions = !listsExtensions(definitions)
	c, err := open(ctx, options)
	if err != nil {
		return Summary{}, err
	}
	defer c.close()
	if !links[0].Recorded {
		definitions = withOpenSequences(definitions)
	}
	r := newRestore(c, links, through, fmt.Sprint(markerPrefix, through))
	r.Definitions = definitions // whose tables are those of the full backup, and perhaps some more that were still empty
	qualifyShadowedEnums(definitions)
	dropOwnerRights(definitions)
	tables := r.beforeRows()
	for i, d := range tables {
		if d.Kind == "table" {
			tables[i].Statement = withWideIdentities(withoutSystemTypes(withBpchar(d.Statement)))
			r.tables[quoted(d.Name)] = parseTable(tables[i])
		}
	}
	afterRows, ownAttributes := r.sparingOwnUsers(definitions[len(tables):])
	for _, stage := range []func(context.Context) error{
		r.begin,
		r.readMarker,
		r.dropImpliedExtensions,
		func(ctx context.Context) error { return r.define(ctx, tables) },
		r.loadFull,
		r.rollForward,
		r.addPostponed,
		func(ctx context.Context) error { return r.alignExistingRoles(ctx, afterRows) },
		r.alignScopes,
		func(ctx context.Context) error { return r.define(ctx, afterRows) },
		r.defineAgain,
		r.createImpliedExtensions,
		r.readNotes,
		r.compare,
		func(ctx context.Context) error { return r.finish(ctx, ownAttributes) },
	} {
		if err := stage(ctx); err != nil {
			return Summary{}, err
		}
	}
	if err := r.omissions.asError(); err != nil {
		return Summary{}, err
	}
	return links.summaryAt(through), nil
}

func newRestore(c *cluster, links chain, through int64, marker string) *restore {
	return &restore{
		cluster: c, manifest: new(*links[0].manifest), files: links[0].files, increments: links[1:], through: through, marker: marker,
		outdated: links.last().Cut || through < links.last().Snapshot, tables: map[string]*table{},
	}
}

func (c chain) summaryAt(timestamp int64) Summary {
	summary := c.summary()
	summary.Snapshot, summary.TakenAt = timestamp, c.last().timeOf(timestamp)
	return summary
}

// loadFull loads the rows of the full backup, unless an earlier run has gone on to change them.
func (r *restore) loadFull(ctx context.Context) error {
	if r.committed[batchID{Part: changesPart}] {
		return nil
	}
	entries, err := r.postponed(ctx)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if t := r.tables[quoted(entry.Name)]; t != nil {
			t.HasPrimaryKey = false // that may be what it was made without
		}
	}
	if err := r.load(ctx); err != nil {
		return err
	}
	return r.countRows(ctx)
}

// begin claims the cluster.
func (r *restore) begin(ctx context.Context) error {
	return r.claim(ctx, 0, schemaChanges, func(ctx context.Context, conn *pgx.Conn) error {
		tables, err := collect[named](ctx, conn, "SELECT tablename::text FROM pg_tables")
		if err != nil {
			return err
		}
		if !slices.Contains(tables, named{r.marker}) {
			if err := r.checkEmpty(ctx, conn, tables); err != nil {
				return err
			}
		}
		_, err = conn.Exec(ctx, r.markerDefinition())
		return err
	})
}

func (r *restore) markerDefinition() string {
	return "CREATE TABLE IF NOT EXISTS " + r.marker + " (part int, batch int, PRIMARY KEY (part, batch))"
}

// readMarker finds out which batches an earlier run has committed.
func (r *restore) readMarker(ctx context.Context) error {
	return r.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) error {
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
	for _, t := range tables {
		// Its last batch and its definitions are of that moment, so it cannot go on to another.
		if at := wholeMarker.FindStringSubmatch(t.Name); at != nil {
			return permanent{fmt.Errorf("the cluster is not empty: it has an unfinished restore of another moment or backup; "+
				"give --at %s to finish that, or restore into an empty cluster; nothing has been written", at[1])}
		}
	}
	if len(tables) > 0 {
		return permanent{fmt.Errorf("the cluster is not empty: it has the table %q; nothing has been written", tables[0].Name)}
	}
	others, err := collect[named](ctx, conn, `SELECT relname::text FROM pg_class WHERE relnamespace = 'public'::regnamespace
		UNION ALL SELECT typname::text FROM pg_type WHERE typtype = 'e'`)
	if err != nil {
		return err
	}
	routines, err := collect[named](ctx, conn, "SELECT proname::text FROM pg_proc WHERE pronamespace = 'public'::regnamespace")
	if err != nil {
		return err
	}
	scopes, err := collect[struct{ Kind, Name string }](ctx, conn, `SELECT 'database', datname::text FROM pg_database WHERE datname <> pg_catalog.current_database()
		UNION ALL SELECT 'schema', nspname::text FROM pg_namespace WHERE nspname !~ '^(public$|information_schema$|pg_)'`)
	if len(scopes) > 0 {
		return permanent{fmt.Errorf("the cluster is not empty: it has the %s %q; nothing has been written", scopes[0].Kind, scopes[0].Name)}
	}
	for _, d := range r.Definitions {
		if slices.Contains(objectKinds, d.Kind) && slices.Contains(others, named{d.Name}) || d.Kind == "routine" && slices.Contains(routines, named{d.Name}) {
			return permanent{fmt.Errorf("the cluster is not empty: it has an object named %q, as the backup has; nothing has been written", d.Name)}
		}
	}
	return err
}

// objectKinds are the kinds of definition whose names are of one namespace.
var objectKinds = []string{"type", "sequence", "table", "index", "view", "draft"}
