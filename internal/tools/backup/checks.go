package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/base/pgerr"
)

// An earlier release left a check in its table's definition even if a later one was to correct its function, so
// that the rows no longer meet it. A restore sets such a check aside, and adds it after the rows as NOT VALID.
// Meanwhile its statement is in a table of the cluster, where an interruption cannot lose it.

func (r *restore) checksTable() string { return r.marker + "_checks" }

// loadPastChecks loads the rows, and goes on after each check that it has had to set aside, or column that it has had to make text.
func (r *restore) loadPastChecks(ctx context.Context) error {
	for seen, retyped := map[[2]string]bool{}, map[string]bool{}; ; {
		err := r.load(ctx)
		failure, ok := errors.AsType[*pgconn.PgError](err)
		if !ok {
			return err
		}
		switch retype := retypeZeroBased(failure); {
		case retype != "" && !retyped[retype]:
			retyped[retype] = true
			if err := r.exec(ctx, retype); err != nil {
				return fmt.Errorf("%s: %w", retype, err)
			}
		case !hasCode(err, pgerr.CheckViolation) || seen[[2]string{failure.TableName, failure.ConstraintName}]:
			return err
		default:
			seen[[2]string{failure.TableName, failure.ConstraintName}] = true
			if err := r.setAside(ctx, failure.TableName, failure.ConstraintName); err != nil {
				return fmt.Errorf("setting the check %q aside: %w", failure.ConstraintName, err)
			}
		}
		r.rowsLoaded.Store(0)
		if err := r.begin(ctx); err != nil {
			return err
		}
	}
}

func (r *restore) setAside(ctx context.Context, table, check string) error {
	alter, name := "ALTER TABLE "+quoted(table), pgx.Identifier{check}.Sanitize()
	if err := r.exec(ctx, "CREATE TABLE IF NOT EXISTS "+r.checksTable()+" (name text, statement text)"); err != nil {
		return err
	}
	err := r.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, "INSERT INTO "+r.checksTable()+` SELECT conname, $1 || pg_get_constraintdef(oid) || ' NOT VALID'
			FROM pg_constraint WHERE conrelid = $2::text::regclass AND conname::text = $3`, alter+" ADD CONSTRAINT "+name+" ", quoted(table), check)
		return err
	})
	if err != nil {
		return err
	}
	return r.exec(ctx, alter+" DROP CONSTRAINT IF EXISTS "+name)
}

// addChecks adds those that this run or an earlier one has set aside.
func (r *restore) addChecks(ctx context.Context) error {
	var checks []definition
	err := r.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) (err error) {
		rows, _ := conn.Query(ctx, "SELECT DISTINCT 'constraint' AS kind, name, statement FROM "+r.checksTable())
		checks, err = pgx.CollectRows(rows, pgx.RowToStructByNameLax[definition])
		return err
	})
	if hasCode(err, pgerr.UndefinedTable) {
		return nil
	}
	if err == nil {
		err = r.define(ctx, checks)
	}
	if err != nil {
		return err
	}
	return r.exec(ctx, "DROP TABLE IF EXISTS "+r.checksTable())
}
