package backup

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/admin"
)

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
				if err := r.defineOne(ctx, d); err != nil {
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

// defineOne makes as much of a definition as the cluster takes, and records the rest as omitted.
func (r *restore) defineOne(ctx context.Context, d definition) error {
	err := r.do(ctx, 0, d.run)
	if !isRefusal(err) && (d.Kind != "refresh" || err == nil || ctx.Err() != nil) { // a view's query can fail in any way
		return err
	}
	instead := func(statement string) error {
		return r.defineOne(ctx, definition{Kind: d.Kind, Name: d.Name, Statement: statement})
	}
	validates := d.Kind == "constraint" && !strings.HasSuffix(d.Statement, notValid)
	switch parts := d.parts(); {
	case d.Kind == "table":
		return r.salvage(ctx, r.tables[quoted(d.Name)])
	case d.Kind == "counter" && (hasCode(err, pgerr.UndefinedTable) || hasCode(err, pgerr.InvalidSchemaName) || hasCode(err, pgerr.InvalidCatalogName)):
	case validates && (hasCode(err, pgerr.CheckViolation) || r.outdated && hasCode(err, pgerr.ForeignKeyViolation)):
		// A function of the check has been corrected since, or the key was dropped before the moment to restore.
		r.say("The rows do not meet this constraint, so it is restored as NOT VALID: %s", d.Statement)
		return instead(d.Statement + notValid)
	case validates && hasCode(err, pgerr.ForeignKeyViolation):
		r.omit(d, err)
		return errors.Join(r.postpone(ctx, d.Name, note("the foreign key %q is NOT VALID", d.Name)), instead(d.Statement+notValid))
	case hasCode(err, pgerr.InvalidParameterValue) && withoutRouting(d.Statement) != d.Statement:
		return errors.Join(r.postpone(ctx, d.Name, note("the route_by of: %s", d.Statement)), instead(withoutRouting(d.Statement)))
	case r.outdated && d.Kind == "index" && inClass(err, dataException, constraintViolation):
		r.say("The index %q did not fit the rows at that moment, so it is left out.", d.Name)
	case len(parts) > 1:
		for _, part := range parts {
			if err := instead(part); err != nil {
				return err
			}
		}
	default:
		r.omit(d, err)
	}
	return nil
}

const notValid = " NOT VALID"

var (
	entering    = regexp.MustCompile(`^(SET LOCAL ([^;'"]|'[^']*'|"[^"]*")+; )*`)
	grantOnMany = regexp.MustCompile(`(?s)^(GRANT [A-Z, ]+ ON )(.+)( TO ` + identifier + `)$`)
)

// parts takes apart a text that is about several objects, so that one that is missing costs the others nothing.
func (d definition) parts() (statements []string) {
	prefix := entering.FindString(d.Statement)
	if grant := grantOnMany.FindStringSubmatch(d.Statement[len(prefix):]); grant != nil {
		for _, object := range splitOutsideQuotes(grant[2], ", ") {
			statements = append(statements, prefix+grant[1]+object+grant[3])
		}
	} else if d.Kind == "option" {
		for _, statement := range splitOutsideQuotes(d.Statement[len(prefix):], ";\n") {
			statements = append(statements, prefix+statement)
		}
	}
	return statements
}

// defineAgain gives another try to the statements that lacked something, which a later one may have made.
func (r *restore) defineAgain(ctx context.Context) error {
	for before := len(r.refused) + 1; len(r.refused) < before; {
		before = len(r.refused)
		var again []definition
		r.refused = slices.DeleteFunc(r.refused, func(f refusal) bool {
			lacked := (inClass(f.err, badName) || hasCode(f.err, pgerr.NotInPrerequisiteState)) && f.Kind != "table" // its rows have had their turn
			if lacked {
				again = append(again, f.definition)
			}
			return lacked
		})
		if err := r.define(ctx, again); err != nil {
			return err
		}
	}
	return nil
}

// run takes an object that exists already for the work of an earlier try.
func (d definition) run(ctx context.Context, conn *pgx.Conn) error {
	exists := func(err error) bool {
		return hasCode(err, pgerr.DuplicateTable) || hasCode(err, pgerr.DuplicateObject) || hasCode(err, pgerr.DuplicateDatabase)
	}
	// A view's literals may name a later view. An earlier release's texts may name nothing, or pass any row for a table's.
	if _, err := conn.Exec(ctx, "SET check_function_bodies = off"); err != nil {
		return err
	}
	prefix := entering.FindString(d.Statement)
	call := setvalCall.FindStringSubmatch(d.Statement[len(prefix):])
	if call != nil {
		d.Statement = prefix + fmt.Sprintf(setval, call[1], call[2], call[3])
	}
	err := conn.PgConn().Exec(ctx, d.Statement).Close()
	if call != nil && hasCode(err, pgerr.NumericValueOutOfRange) {
		return conn.PgConn().Exec(ctx, prefix+fmt.Sprintf(setvalToLimit, call[1], call[2])).Close()
	}
	if !exists(err) && !hasCode(err, pgerr.ObjectInUse) {
		return err
	}
	// The job of an earlier try may still be running, and may yet be rolled back.
	if err := awaitJobs(ctx, conn, schemaChanges); err != nil {
		return err
	}
	switch err := conn.PgConn().Exec(ctx, d.Statement).Close(); {
	case hasCode(err, pgerr.ObjectInUse):
		return errors.New(err.Error()) // not permanent: a node that was slow may have submitted that job only now
	case !exists(err):
		return err
	case d.Kind == "table": // the name that is taken may be that of one of its parts
		return conn.PgConn().Exec(ctx, "SELECT FROM "+quoted(d.Name)+" LIMIT 0").Close()
	case d.Kind == "index" && fullName.MatchString(d.Name):
		return conn.QueryRow(ctx, "SELECT rows FROM ledgerline.check_index($1)", d.Name).Scan(nil)
	case d.Kind == "index":
		return conn.QueryRow(ctx, "SELECT 1 FROM pg_indexes WHERE indexname = $1", d.Name).Scan(nil)
	}
	return nil
}

// schemaChanges matches the statements of all jobs that a restore can begin, and not that of a split.
const schemaChanges = "^(CREATE|ALTER|REFRESH|DROP|TRUNCATE|GRANT|REVOKE|COMMENT|setval$)"

// awaitJobs waits until the jobs that are under way, and whose statements match a pattern, have ended in whatever way.
func awaitJobs(ctx context.Context, conn *pgx.Conn, pattern string) error {
	jobs, err := collect[struct{ ID int64 }](ctx, conn, "SELECT id FROM ledgerline.jobs WHERE finished_at IS NULL AND statement ~ '"+pattern+"'")
	for _, job := range jobs {
		if _, err := conn.Exec(ctx, "SELECT ledgerline.wait_job($1)", job.ID); err != nil && admin.Transient(err) {
			return err
		}
	}
	return err
}
