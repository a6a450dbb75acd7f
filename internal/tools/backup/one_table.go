package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// One table is restored beside the traffic in a schema of its own, which nobody else uses. There it has its old name,
// and so do its indexes and sequences, and it is loaded and rolled forward as in any restore. Then one transaction
// renames it, moves it into place, and drops that schema and the marker. So the table appears whole or not at all,
// and no statement of the backup's runs on an object that was there before.

type tableRestore struct {
	*restore
	all                  []definition // of the backup, at the moment to restore
	source, staged, goal tableName
	suffix               string // ends the marker of every restore to this goal
	related              []string
}

// restoreTable is Restore for Options.Table.
func restoreTable(ctx context.Context, options Options, links chain, through int64, definitions []definition) (Summary, error) {
	r := &tableRestore{all: definitions}
	links, err := r.choose(ctx, options, links, through)
	if err != nil {
		return Summary{}, fmt.Errorf("%w; nothing has been written", err)
	}
	c, err := open(ctx, options)
	if err != nil {
		return Summary{}, err
	}
	defer c.close()
	c.Streams = c.streams(1) // to leave room for the traffic
	r.restore = newRestore(c, links, through, r.staged.schema)
	for _, stage := range []func(context.Context) error{r.checkRoom, r.create, r.readMarker, r.loadFull, r.rollForward, r.addPostponed, r.complete, r.readNotes} {
		if err := stage(ctx); err != nil {
			return Summary{}, err
		}
	}
	if err := r.omissions.asError(); err != nil {
		return Summary{}, fmt.Errorf("the table stays %s, since %w\nThen move it, or run: %s", r.staged, err, r.discard())
	}
	if _, err := r.end(ctx, r.publish); err != nil {
		return Summary{}, fmt.Errorf("the table is ready as %s, and the same command will try again to move it: %w", r.staged, err)
	}
	if r.related != nil && r.goal == r.source {
		r.say("The backup also has these statements about the table. They have not been run:\n%s;", strings.Join(r.related, ";\n"))
	} else if r.related != nil {
		r.say("The copy has no foreign keys, triggers, comments or privileges, and belongs to you.")
	}
	summary := links.summaryAt(through)
	summary.Changes, summary.Covers = 0, nil // those are of all tables
	return summary, nil
}

// choose finds the table, and returns the links with only its files, which it has checked.
func (r *tableRestore) choose(ctx context.Context, options Options, links chain, through int64) (_ chain, err error) {
	if r.source, err = inMainPublic.typed(options.Table); err != nil {
		return nil, err
	}
	if r.goal, err = r.source.typed(cmp.Or(options.As, options.Table)); err != nil {
		return nil, err
	}
	switch {
	case r.goal.database != r.source.database:
		return nil, fmt.Errorf("--as cannot take the table out of its database %q", r.source.database)
	case !links[0].Recorded:
		return nil, errors.New("--table needs a backup of a cluster that has format 7; restore this one whole into an empty cluster")
	case !slices.ContainsFunc(r.all, func(d definition) bool { return d.Kind == "table" && listedName(d.Name) == r.source }):
		return nil, fmt.Errorf("the backup has no table %s at that moment; one that has been dropped needs --at", r.source)
	}
	r.suffix = fmt.Sprintf("_%08x", crc32.ChecksumIEEE([]byte(r.goal.String())))
	r.staged = r.source
	r.staged.schema = fmt.Sprintf("%s%d_%04x%s", markerPrefix, through, uint16(crc32.ChecksumIEEE([]byte(r.source.String()))), r.suffix)
	full := *links[0].manifest
	full.Parts = slices.DeleteFunc(slices.Clone(full.Parts), func(p part) bool { return listedName(p.Table) != r.source })
	for i := range full.Parts {
		full.Parts[i].Table = r.staged.String()
	}
	full.Definitions, _ = extract(r.all, r.source, ownedSequences(r.all, r.source), r.staged.schema)
	links = slices.Clone(links)
	links[0].manifest = &full
	return links, links.check(ctx)
}

// names runs a query in a database.
func names(ctx context.Context, conn *pgx.Conn, in tableName, query string, args ...any) (found []string, err error) {
	err = pgx.BeginFunc(ctx, conn, func(pgx.Tx) error {
		if _, err := conn.Exec(ctx, in.enter()); err != nil {
			return err
		}
		rows, _ := conn.Query(ctx, query, append([]any{pgx.QueryExecModeExec}, args...)...)
		found, err = pgx.CollectRows(rows, pgx.RowTo[string])
		return err
	})
	return found, err
}

const inSchema = "SELECT relname::text FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = $1"

// checkRoom refuses a restore that could not end, or would do harm.
func (r *tableRestore) checkRoom(ctx context.Context) error {
	for _, check := range []struct {
		in             tableName
		query, problem string
		args           []any
	}{
		{inMainPublic, "SELECT $1::text WHERE $1 NOT IN (SELECT datname FROM pg_database)", "there is no database %q", []any{r.goal.database}},
		{r.goal, "SELECT $1::text WHERE $1 NOT IN (SELECT nspname FROM pg_namespace)", "there is no schema %q", []any{r.goal.schema}},
		{r.goal, inSchema + " AND relname = $2", "%q exists already, so give --as another name", []any{r.goal.schema, r.goal.name}},
		{inMainPublic, inSchema + " AND pg_catalog.starts_with(relname, $2) AND pg_catalog.right(relname, 9) = $3 AND relname <> $4",
			"a restore of another moment or table to that name is unfinished; give --at the timestamp in its name, or drop both the schema and the table %q",
			[]any{"public", markerPrefix, r.suffix, r.marker}},
		{inMainPublic, publishesAll, wouldBePublished, nil},
		{r.goal, publishesAll, wouldBePublished, nil},
	} {
		err := r.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) error {
			var database string
			if err := conn.QueryRow(ctx, "SELECT pg_catalog.current_database()").Scan(&database); err != nil {
				return err
			} else if database != mainDatabase {
				return permanent{fmt.Errorf("connect to database %q, and write the table's database in --table", mainDatabase)}
			}
			found, err := names(ctx, conn, check.in, check.query, check.args...)
			if len(found) > 0 {
				return permanent{fmt.Errorf(check.problem+"; nothing has been written", found[0])}
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

const (
	publishesAll     = "SELECT pubname::text FROM pg_publication WHERE puballtables"
	wouldBePublished = "the publication %q is of all tables, so its subscribers would get rows of tables that they lack; restore into another cluster"
)

// discard returns the statements that remove what the restore has made.
func (r *tableRestore) discard() string {
	return fmt.Sprintf("DROP TABLE IF EXISTS %s, %s; %sDROP SCHEMA %s CASCADE", r.marker, r.postponedTable(), r.staged.enter(), r.staged.schema)
}

// create makes the schema, the table and the marker together, unless an earlier run has. The table's types and functions must be there.
func (r *tableRestore) create(ctx context.Context) error {
	statements := []string{"BEGIN", r.markerDefinition(), r.staged.enter() + "CREATE SCHEMA " + r.staged.schema}
	for _, d := range r.beforeRows() {
		statements = append(statements, d.Statement)
		if d.Kind == "table" {
			r.tables[d.Name] = parseTable(d)
		}
	}
	key := 1 + crc32.ChecksumIEEE([]byte(r.goal.String()))>>2 // 0 is that of a whole restore
	err := r.claim(ctx, int32(key), markerPrefix+"[0-9a-f_]*"+r.suffix+"|^setval$", func(ctx context.Context, conn *pgx.Conn) error {
		if begun, err := r.hasMarker(ctx, conn); begun || err != nil {
			return err
		}
		return conn.PgConn().Exec(ctx, strings.Join(append(statements, "COMMIT"), "; ")).Close()
	})
	if isRefusal(err) {
		return fmt.Errorf("the table cannot be made, and nothing has been written; first make what it lacks: %w", err)
	}
	return err
}

func (r *tableRestore) hasMarker(ctx context.Context, conn *pgx.Conn) (bool, error) {
	found, err := names(ctx, conn, inMainPublic, inSchema+" AND relname = $2", "public", r.marker)
	return len(found) > 0, err
}

// complete adds what comes after the rows. Only now are the names of the columns' own sequences known.
func (r *tableRestore) complete(ctx context.Context) error {
	var pieces []tableName
	err := r.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) error {
		found, err := names(ctx, conn, r.staged, inSchema+" AND relkind IN ('S', 'i')", r.staged.schema)
		for _, name := range found {
			pieces = append(pieces, tableName{r.source.database, r.source.schema, name})
		}
		return err
	})
	if err != nil {
		return err
	}
	var own []definition
	own, r.related = extract(r.all, r.source, pieces, r.staged.schema)
	return r.define(ctx, own[len(r.beforeRows()):])
}

// publish puts the table in its place. Without the marker, an earlier try has.
func (r *tableRestore) publish(ctx context.Context, conn *pgx.Conn) error {
	if pending, err := r.hasMarker(ctx, conn); !pending {
		return err
	}
	pieces, err := names(ctx, conn, r.staged, inSchema+" AND relkind IN ('S', 'i') ORDER BY 1", r.staged.schema)
	if err != nil {
		return err
	}
	taken, err := names(ctx, conn, r.goal, inSchema, r.goal.schema)
	if err != nil {
		return err
	}
	statements := []string{"BEGIN", fmt.Sprintf("DROP TABLE IF EXISTS %s, %s", r.postponedTable(), r.marker)}
	alter := func(name, action string) {
		statements = append(statements, r.staged.enter()+"ALTER TABLE "+r.staged.schema+"."+quote(name)+" "+action)
	}
	taken = append(taken, r.goal.name)
	for _, old := range pieces {
		name := old
		if r.goal.name != r.source.name || slices.Contains(taken, old) {
			name = freeName(r.goal.name+"_"+strings.TrimPrefix(old, r.source.name+"_"), slices.Concat(taken, pieces, []string{r.source.name}))
			alter(old, "RENAME TO "+quote(name))
		}
		taken = append(taken, name)
	}
	if r.goal.name != r.source.name {
		alter(r.source.name, "RENAME TO "+quote(r.goal.name))
	}
	alter(r.goal.name, "SET SCHEMA "+quote(r.goal.schema))
	return conn.PgConn().Exec(ctx, strings.Join(append(statements, "DROP SCHEMA "+r.staged.schema, "COMMIT"), "; ")).Close()
}

const maxNameBytes = 63

// freeName numbers a name until it is not taken.
func freeName(wanted string, taken []string) string {
	for i, number := 1, ""; ; i, number = i+1, fmt.Sprint(i) {
		name := strings.ToValidUTF8(wanted[:min(len(wanted), maxNameBytes-len(number))], "") + number
		if !slices.Contains(taken, name) {
			return name
		}
	}
}
