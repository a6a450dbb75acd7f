package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/base/pgerr"
)

// Classes of SQLSTATE.
const dataException, constraintViolation, badName, systemError = "22", "23", "42", "58"

func inClass(err error, classes ...string) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && slices.Contains(classes, failure.Code[:2])
}

// isRefusal reports whether an error is about a statement itself. One that is about the cluster or the
// user would hit the next statement too, and so ends a restore in a state from which it can go on.
func isRefusal(err error) bool {
	_, answered := errors.AsType[*pgconn.PgError](err)
	_, atLogin := errors.AsType[*pgconn.ConnectError](err)
	return answered && !atLogin && !isTransient(err) && !inClass(err, systemError) &&
		!hasCode(err, pgerr.InsufficientPrivilege) && !hasCode(err, pgerr.LockNotAvailable) && !hasCode(err, pgerr.SnapshotTooOld)
}

// omissions are what a restore has gone on without.
type omissions struct {
	mu      sync.Mutex
	refused []refusal // each run finds these anew
	noted   []error   // and these are kept in the cluster
}

type refusal struct {
	definition
	err error
}

func (o *omissions) omit(d definition, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.refused = append(o.refused, refusal{d, err})
}

func (o *omissions) asError() error {
	all := o.noted
	for _, f := range o.refused {
		all = append(all, fmt.Errorf("%s: %w", f.Statement, f.err))
	}
	if all == nil {
		return nil
	}
	return fmt.Errorf("everything is restored but the following; correct each statement or its rows, and run it:\n%w", errors.Join(all...))
}

func (r *restore) say(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.Progress, format+"\n", args...)
}

// postponedTable has the statements that must wait for the rows, and notes on what has been left out. They are
// written before the step that needs them, or with it, so an interruption cannot lose them.
func (r *restore) postponedTable() string { return r.marker + "_checks" }

const notePrefix = "-- "

func note(format string, args ...any) string { return notePrefix + fmt.Sprintf(format, args...) }

// postpone records statements and notes about an object. Without any, it only prepares for record.
func (r *restore) postpone(ctx context.Context, name string, statements ...string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.exec(ctx, "CREATE TABLE IF NOT EXISTS "+r.postponedTable()+" (name text, statement text)"); err != nil {
		return err
	}
	return r.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) error { return r.record(ctx, conn, name, statements) })
}

func (r *restore) record(ctx context.Context, conn *pgx.Conn, name string, statements []string) error {
	_, err := conn.Exec(ctx, "INSERT INTO "+r.postponedTable()+" SELECT $1::text, s FROM pg_catalog.unnest($2::text[]) AS s", name, statements)
	return err
}

type entry struct{ Name, Statement string }

// postponed returns what this run or an earlier one has recorded.
func (r *restore) postponed(ctx context.Context) (entries []entry, err error) {
	err = r.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) (err error) {
		entries, err = collect[entry](ctx, conn, "SELECT DISTINCT name, statement FROM "+r.postponedTable()+" ORDER BY 1, 2")
		return err
	})
	if hasCode(err, pgerr.UndefinedTable) {
		return nil, nil
	}
	return entries, err
}

func (r *restore) addPostponed(ctx context.Context) error {
	entries, err := r.postponed(ctx)
	if err != nil {
		return err
	}
	var definitions []definition
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Statement, notePrefix) {
			definitions = append(definitions, definition{Kind: "constraint", Name: entry.Name, Statement: entry.Statement})
		}
	}
	return r.define(ctx, definitions)
}

func (r *restore) readNotes(ctx context.Context) error {
	entries, err := r.postponed(ctx)
	for _, entry := range entries {
		if text, isNote := strings.CutPrefix(entry.Statement, notePrefix); isNote {
			r.noted = append(r.noted, errors.New(text))
		}
	}
	return err
}

// maxNamedRows bounds the notes on one batch.
const maxNamedRows = 10

// leftRows are those that a batch has gone on without.
type leftRows struct {
	file  string
	named []string
	more  int
}

func (l *leftRows) add(table, line string, err error) {
	if len(l.named) == maxNamedRows {
		l.more++
		return
	}
	l.named = append(l.named, note("the row of %s in %s that begins %.80q: %.300v", table, l.file, line, err))
}

func (l *leftRows) notes() []string {
	if l.more > 0 {
		l.named[maxNamedRows-1] += fmt.Sprintf("; and %d rows after it", l.more)
	}
	return l.named
}
