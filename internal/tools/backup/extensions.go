package backup

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/pgerr"
)

// Before format 7 every database had the functions of these extensions, and a routine could be the twin of one. So a
// backup that lists no extension is restored under ledgerline.implied_extensions, and then gets each that has no twin.
var impliedExtensions = []string{"btree_gin", "pg_stat_statements", "pg_trgm", "pgcrypto", `"uuid-ossp"`}

func listsExtensions(definitions []definition) bool {
	return slices.ContainsFunc(definitions, func(d definition) bool { return d.Kind == "extension" })
}

// dropImpliedExtensions makes room for twins in the main database. An earlier try may have made what needs an extension.
func (r *restore) dropImpliedExtensions(ctx context.Context) error {
	return r.forImpliedExtensions(ctx, "DROP EXTENSION IF EXISTS ", pgerr.DependentObjectsStillExist)
}

func (r *restore) createImpliedExtensions(ctx context.Context) error {
	err := r.forImpliedExtensions(ctx, "CREATE EXTENSION IF NOT EXISTS ", pgerr.DuplicateFunction, pgerr.FeatureNotSupported)
	for _, d := range r.Definitions {
		if d.Kind == "database" && err == nil {
			command := "SET LOCAL ledgerline.database = " + pgx.Identifier{d.Name}.Sanitize() + "; CREATE EXTENSION IF NOT EXISTS "
			err = r.forImpliedExtensions(ctx, command, pgerr.DuplicateFunction, pgerr.FeatureNotSupported)
		}
	}
	return err
}

// forImpliedExtensions runs a command with the name of each, and passes over those that it refuses with one of some codes.
func (r *restore) forImpliedExtensions(ctx context.Context, command string, passed ...pgerr.Code) error {
	if !r.impliesExtensions {
		return nil
	}
	for _, name := range impliedExtensions {
		err := r.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) error {
			return conn.PgConn().Exec(ctx, command+name).Close()
		})
		if err != nil && !slices.ContainsFunc(passed, func(code pgerr.Code) bool { return hasCode(err, code) }) {
			return err
		}
	}
	return nil
}
