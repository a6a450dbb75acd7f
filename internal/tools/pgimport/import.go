// Package pgimport copies a running PostgreSQL database into a cluster, and can keep the copy up to date until the switch.
// It is an ordinary client of both.
//
//  1. It makes the tables with their primary keys, from pg_dump (schema.go).
//  2. It copies the rows, and builds the other indexes (copy.go).
//  3. It applies the changes since, from a replication slot (follow.go).
//  4. At the switch it compares both sides at one position, sets the sequences, and adds the foreign keys and triggers,
//     which would have acted on the changes a second time (finish.go). It compares the schemas too (same_schema.go).
//
// Invariants:
//
//   - All that it has done is recorded in a table of the target, so a new run goes on from there.
//   - A table's copy has exactly the transactions before the position that is recorded for it. Tables that were
//     copied by different runs have different positions.
//   - Changes are committed together with the position after them, and only then confirmed to the source.
package pgimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/admin"
	"ledgerline/internal/tools/progress"
	"ledgerline/internal/tools/replay"
)

const (
	stateTable = "public.ledgerline_import"
	retryPause = time.Second
)

// The keys of stateTable, besides the names of the tables that are copied.
const (
	sourceKey  = "source"  // which database it is
	slotKey    = "slot"    // the name of the slot and the publication, if the import follows
	appliedKey = "applied" // a position
)

// Options describe an import.
type Options struct {
	From         string // the source's connection string
	DSNs         []string
	PgDump       string // the program
	Follow       bool   // go on until ctx ends, and do not finish
	ByteOrder    bool   // accept a source that sorts text in another order
	Streams      int    // how many connections write rows at once
	RetryTimeout time.Duration
	Progress     io.Writer
}

// A Summary says what a finished import has compared.
type Summary struct {
	Tables int   `json:"tables"`
	Rows   int64 `json:"rows"`
}

// A run is one try.
type run struct {
	Options
	board          *progress.Board
	source, target *pgx.Conn
	state          map[string]string
	tables         []table
	zone           string // the source's time zone
	advanced       bool   // it has got something done
	// batchLimit, unless it is 0, is how many changes to apply at once. The rows that they replace have been too wide for more.
	batchLimit int
}

// A table is one of the source's.
type table struct {
	OID         uint32
	Name        string // as SQL
	HasIdentity bool   // its updates and deletions can be published and applied
	Rows        int64  // an estimate
	Unlogged    bool
}

const listTables = `SELECT c.oid, pg_catalog.format('%I.%I', nspname, relname),
		relreplident = 'f' OR EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary AND indimmediate AND (relreplident = 'd' OR indisreplident)),
		greatest(reltuples, 0)::int8, relpersistence = 'u'
	FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
	WHERE relkind = 'r' AND nspname !~ '^(pg_|information_schema$)' ORDER BY relpages DESC, c.oid`

// A refusal is an error that trying again would not cure.
type refusal struct{ error }

func refuse(format string, args ...any) error { return refusal{fmt.Errorf(format, args...)} }

func codeOf(err error) pgerr.Code {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return pgerr.Code(failure.Code)
	}
	return ""
}

func isTransient(err error) bool {
	_, refused := errors.AsType[refusal](err)
	// The slot, or a job, of a try before may still be there.
	return !refused && !errors.Is(err, replay.ErrDiverged) && (admin.Transient(err) || codeOf(err) == pgerr.ObjectInUse)
}

// Import begins an import, or goes on with one.
func Import(ctx context.Context, options Options) (Summary, error) {
	board := progress.NewBoard(options.Progress)
	defer board.Close()
	var working time.Time
	for tries, batchLimit := 0, 0; ; tries++ {
		r := &run{Options: options, board: board, batchLimit: batchLimit}
		summary, err := r.try(ctx, options.DSNs[tries%len(options.DSNs)])
		batchLimit = r.batchLimit
		if r.advanced || (r.state != nil || err == errBusy) && working.IsZero() {
			working = time.Now()
		}
		switch {
		case ctx.Err() != nil:
			return summary, context.Cause(ctx)
		case err == nil || !isTransient(err), time.Since(working) > options.RetryTimeout && tries >= len(options.DSNs)-1:
			return summary, err
		}
		fmt.Fprintln(options.Progress, "Trying again after:", err)
		async.Sleep(ctx, retryPause)
	}
}

func connect(ctx context.Context, dsn string) (*pgx.Conn, error) {
	config, err := configure(dsn)
	if err != nil {
		return nil, err
	}
	return pgx.ConnectConfig(ctx, config)
}

// configure has both sides print values alike.
func configure(dsn string) (*pgx.ConnConfig, error) {
	config, err := pgx.ParseConfig(dsn)
	if err != nil {
		return nil, refusal{err}
	}
	maps.Copy(config.RuntimeParams, map[string]string{
		"client_encoding": "UTF8", "timezone": "UTC", "datestyle": "ISO, MDY", "intervalstyle": "postgres", "extra_float_digits": "3", "bytea_output": "hex",
		"statement_timeout": "0", "idle_in_transaction_session_timeout": "0", "row_security": "off",
	})
	return config, nil
}

// Every connection to the target shares an advisory lock. A run begins only when it can have that alone, so no
// statement of an earlier run is still on its way.
const (
	lockKey  = "(SELECT 1819044969, oid::int FROM pg_database WHERE datname = pg_catalog.current_database()) AS key (a, b)"
	joinRun  = "SELECT pg_catalog.pg_try_advisory_lock_shared(a, b) FROM " + lockKey
	beginRun = "SELECT CASE WHEN pg_catalog.pg_try_advisory_lock(a, b) THEN pg_catalog.pg_try_advisory_lock_shared(a, b) = pg_catalog.pg_advisory_unlock(a, b) ELSE false END FROM " + lockKey
)

// connectToTarget runs joinRun or beginRun.
func connectToTarget(ctx context.Context, dsn, lock string) (*pgx.Conn, error) {
	conn, err := connect(ctx, dsn)
	if err != nil {
		return nil, err
	}
	var locked bool
	if err := conn.QueryRow(ctx, lock).Scan(&locked); !locked {
		hangUp(conn)
		return nil, cmp.Or(err, errBusy)
	}
	return conn, nil
}

var errBusy = errors.New("another run of the import is still connected")

func hangUp(conn *pgx.Conn) { _ = conn.PgConn().Conn().Close() }

func collect[Row any](ctx context.Context, conn *pgx.Conn, query string, args ...any) ([]Row, error) {
	rows, _ := conn.Query(ctx, query, args...)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[Row])
}

func (r *run) try(ctx context.Context, dsn string) (_ Summary, err error) {
	defer func() { err = r.withZoneAdvice(err) }()
	if err := r.connectToSource(ctx); err != nil {
		return Summary{}, err
	}
	defer hangUp(r.source)
	if r.target, err = connectToTarget(ctx, dsn, beginRun); err != nil {
		return Summary{}, err
	}
	defer hangUp(r.target)
	if r.tables, err = collect[table](ctx, r.source, listTables); err != nil {
		return Summary{}, err
	}
	for _, step := range []func(context.Context) error{
		r.checkLargeObjects, r.checkVirtualColumns, r.loadState, r.learnZone, r.once(beforeRows), r.createSlot, r.copyTables, r.once(afterRows),
	} {
		if err := step(ctx); err != nil {
			return Summary{}, err
		}
	}
	if r.Follow {
		_, err := r.follow(ctx, forever)
		return Summary{}, err
	}
	return r.finish(ctx)
}

// loadState claims the target, or finds out what earlier runs have done.
func (r *run) loadState(ctx context.Context) error {
	var source string
	if err := r.source.QueryRow(ctx, "SELECT system_identifier || '/' || pg_catalog.current_database() FROM pg_catalog.pg_control_system()").Scan(&source); err != nil {
		return err
	}
	var begun bool
	var other *string
	if err := r.target.QueryRow(ctx, "SELECT pg_catalog.to_regclass($1) IS NOT NULL, pg_catalog.min(tablename::text) FROM pg_tables WHERE schemaname !~ '^(pg_|information_schema$)'", stateTable).Scan(&begun, &other); err != nil {
		return err
	}
	if !begun && other != nil {
		return refuse("the database is not empty: it has the table %q; nothing has been written", *other)
	}
	if !begun { // a later run, such as the switch, goes on under the first one's consent
		if err := r.checkOrder(ctx); err != nil {
			return err
		}
	}
	if r.Follow {
		if err := r.checkFollowable(ctx); err != nil {
			return err
		}
	}
	if _, err := r.target.Exec(ctx, "CREATE TABLE IF NOT EXISTS "+stateTable+" (key text PRIMARY KEY, value text)"); err != nil {
		return err
	}
	slot := ""
	if r.Follow {
		slot = fmt.Sprintf("ledgerline_import_%x", rand.Uint32())
	}
	const initial = "INSERT INTO " + stateTable + " VALUES ($1, $2), ($3, $4), ($5, $6) ON CONFLICT DO NOTHING"
	if _, err := r.target.Exec(ctx, initial, sourceKey, source, slotKey, slot, appliedKey, position{}.String()); err != nil {
		return err
	}
	pairs, err := collect[struct{ Key, Value string }](ctx, r.target, "TABLE "+stateTable)
	if err != nil {
		return err
	}
	r.state = map[string]string{}
	for _, pair := range pairs {
		r.state[pair.Key] = pair.Value
	}
	switch {
	case r.state[sourceKey] != source:
		return refuse("the database has an unfinished import from another source")
	case r.Follow && r.state[slotKey] == "":
		return refuse("the database has an unfinished import that was begun without --follow")
	case r.Follow && r.state[comparedKey] != "":
		return refuse("the switch has begun, so no more changes can be applied; finish it without --follow, or begin again in an empty database")
	}
	return nil
}

func (r *run) record(ctx context.Context, key, value string) error {
	_, err := r.target.Exec(ctx, "INSERT INTO "+stateTable+" VALUES ($1, $2) ON CONFLICT (key) DO UPDATE SET value = $2", key, value)
	r.state[key], r.advanced = value, r.advanced || err == nil
	return err
}
