package pgimport

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"
)

// This file has what depends on the source's release, and what pg_dump's schema does not show.

// connectToSource also lifts the limits that only some releases have. The connections for replication inherit that.
func (r *run) connectToSource(ctx context.Context) error {
	config, err := configure(r.From)
	if err != nil {
		return err
	}
	config.RuntimeParams["search_path"] = "pg_catalog" // or a user's function or operator could run in a query, as the superuser
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer hangUp(conn)
	limits, err := collect[struct{ Name string }](ctx, conn, "SELECT name FROM pg_settings WHERE name IN ('transaction_timeout', 'idle_session_timeout')")
	if err != nil {
		return err
	}
	for _, limit := range limits {
		config.RuntimeParams[limit.Name] = "0"
	}
	r.source, err = pgx.ConnectConfig(ctx, config)
	return err
}

// checkLargeObjects looks for itself, since pg_dump has them among the rows from release 17 on.
func (r *run) checkLargeObjects(ctx context.Context) error {
	var count int64
	if err := r.source.QueryRow(ctx, "SELECT pg_catalog.count(*) FROM pg_largeobject_metadata").Scan(&count); err != nil || count == 0 {
		return err
	}
	return refuse("the source has large objects (%d), which Ledgerline lacks; move their contents into bytea columns, and remove them with lo_unlink", count)
}

// checkVirtualColumns comes before pg_dump's script is parsed, since the parser does not know them.
func (r *run) checkVirtualColumns(ctx context.Context) error {
	var names []string
	const query = "SELECT array(SELECT pg_catalog.format('%s.%I', attrelid::regclass, attname) FROM pg_attribute WHERE attgenerated = 'v' AND NOT attisdropped ORDER BY 1)"
	if err := r.source.QueryRow(ctx, query).Scan(&names); err != nil || len(names) == 0 {
		return err
	}
	return refuse("virtual generated columns are not supported; make these STORED: %s", strings.Join(names, ", "))
}

// publicationOptions has the generated columns published from release 18 on, although the copy computes its own.
// That release refuses the updates and deletions of a table whose replica identity has a column that is not published.
func (r *run) publicationOptions(ctx context.Context) (options string, err error) {
	const query = "SELECT CASE WHEN pg_catalog.current_setting('server_version_num')::int >= 180000 THEN ' WITH (publish_generated_columns = stored)' ELSE '' END"
	err = r.source.QueryRow(ctx, query).Scan(&options)
	return options, err
}
