package pgimport

import (
	"cmp"
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/pgerr"
)

// Both sides print times in UTC. But a check or a materialized view may depend on the zone, so the target
// stores rows and runs the schema's statements in the one that a session of the source has.

// learnZone sets r.zone, unless the target does not know the source's.
func (r *run) learnZone(ctx context.Context) error {
	usual, err := pgx.Connect(ctx, r.From)
	if err != nil {
		return err
	}
	defer usual.Close(ctx)
	zone := usual.PgConn().ParameterStatus("TimeZone")
	_, err = r.target.Exec(ctx, "SELECT pg_catalog.set_config('timezone', $1, true)", zone)
	if code := codeOf(err); code == pgerr.InvalidParameterValue || code == pgerr.FeatureNotSupported {
		fmt.Fprintf(r.Progress, "The source's time zone %q is unknown here, so checks and materialized views are computed in UTC.\n", zone)
		return nil
	}
	r.zone = zone
	return err
}

// withZoneAdvice adds to the failure of a check. The source does not keep the zone in which a row has met it.
func (r *run) withZoneAdvice(err error) error {
	if codeOf(err) != pgerr.CheckViolation {
		return err
	}
	return fmt.Errorf("%w; if the check depends on the time zone, run this again with PGTZ set to the application's, in place of %s", err, cmp.Or(r.zone, "UTC"))
}

// connectInZone returns a further connection to the target, which must print no time.
func (r *run) connectInZone(ctx context.Context, dsn string) (*pgx.Conn, error) {
	conn, err := connectToTarget(ctx, dsn, joinRun)
	if err != nil || r.zone == "" {
		return conn, err
	}
	if _, err := conn.Exec(ctx, "SELECT pg_catalog.set_config('timezone', $1, false)", r.zone); err != nil {
		hangUp(conn)
		return nil, err
	}
	return conn, nil
}
