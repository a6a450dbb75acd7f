package pgimport

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5"
)

// No DDL is in the source's stream of changes, so an import compares the schemas before it ends. Usually each stage's
// statements are still those that it has run. If they are not, the operator may have made the same change to the copy.
// The two servers print a definition differently, so the source's schema is then loaded into an empty database of the
// cluster, and that is compared with the copy. The last comparison always does so, since DDL may have reached the copy alone.

// mixed stands for the checksum of a stage whose statements have changed between two tries, or may not all have run.
const mixed = "mixed"

// checksumKey is the key in stateTable of the checksum of the statements that a stage has run.
func (s stage) checksumKey() string { return "the checksum of " + string(s) }

func checksum(statements []string) string {
	return fmt.Sprintf("%x", xxhash.Sum64String(strings.Join(statements, "\x00")))
}

// noteStatements comes before a try runs a stage's statements.
func (r *run) noteStatements(ctx context.Context, s stage, statements []string) error {
	sum := checksum(statements)
	if r.state[string(s)] != "" && r.state[s.checksumKey()] != sum {
		sum = mixed
	}
	return r.record(ctx, s.checksumKey(), sum)
}

// compareSchemas fails unless the copy has what the source has now of some stages, which must be all that have run.
func (r *run) compareSchemas(ctx context.Context, stages ...stage) error {
	var script []string
	unchanged, quiet := true, *r
	quiet.Progress = io.Discard // what there is to say of the statements has been said
	for _, s := range stages {
		settings, statements, err := quiet.statementsOf(ctx, s)
		if err != nil {
			return err
		}
		script, unchanged = slices.Concat(script, settings, statements), unchanged && checksum(statements) == r.state[s.checksumKey()]
	}
	var pattern string
	if err := r.target.QueryRow(ctx, "SELECT 'ledgerline_import_' || oid FROM pg_database WHERE datname = pg_catalog.current_database()").Scan(&pattern); err != nil {
		return err
	}
	if _, err := r.target.Exec(ctx, "DROP DATABASE IF EXISTS "+pattern); err != nil { // an earlier try may have left it
		return err
	}
	if unchanged && !slices.Contains(stages, atSwitch) {
		return nil
	}
	want, err := r.printedByTarget(ctx, pattern, script)
	if err != nil {
		return err
	}
	got, err := r.schemaAt(ctx, r.target.Config().ConnString())
	if err != nil {
		return err
	}
	lacking, surplus := without(want, got), slices.DeleteFunc(without(got, want), plainIndex.MatchString)
	if len(lacking) == 0 && (unchanged || len(surplus) == 0) { // unless the source has dropped something, a surplus is the operator's own
		return nil
	}
	return refuse("the source's schema or the copy's has changed since the import began; give the copy these definitions as they are written here and run this again, or begin again in an empty database\n"+
		"Only the source has:\n%s\nOnly the copy has:\n%s", strings.Join(lacking, ";\n"), strings.Join(surplus, ";\n"))
}

// plainIndex matches what a copy may have beyond its source, since it changes no answer and refuses no row.
var plainIndex = regexp.MustCompile(`^CREATE INDEX `)

func without(all, some []string) []string {
	omitted := map[string]bool{}
	for _, text := range some {
		omitted[text] = true
	}
	return slices.DeleteFunc(slices.Clone(all), func(text string) bool { return omitted[text] })
}

// printedByTarget runs a script in a new database of the cluster, and returns its schema.
func (r *run) printedByTarget(ctx context.Context, database string, script []string) (_ []string, err error) {
	if _, err := r.target.Exec(ctx, "CREATE DATABASE "+database); err != nil {
		return nil, err
	}
	defer func() {
		if _, failure := r.target.Exec(ctx, "DROP DATABASE "+database); err == nil {
			err = failure
		}
	}()
	conn, err := r.connectInZone(ctx, r.target.Config().ConnString()) // and so under the lock of the run
	if err != nil {
		return nil, err
	}
	defer hangUp(conn)
	if _, err := conn.Exec(ctx, "SET ledgerline.database = "+pgx.Identifier{database}.Sanitize()); err != nil {
		return nil, err
	}
	for _, statement := range script {
		if strings.HasPrefix(comments.ReplaceAllString(statement, ""), "REFRESH ") { // there are no rows
			continue
		}
		if _, err := conn.Exec(ctx, statement); err != nil {
			return nil, fmt.Errorf("the source's schema has changed since the import began: %w\n%s", err, statement)
		}
	}
	return r.schemaAt(ctx, inDatabase(r.target.Config().ConnString(), database))
}

// schemaAt returns the statements that make a database of the cluster, without the import's own table.
func (r *run) schemaAt(ctx context.Context, dsn string) ([]string, error) {
	texts, _, err := r.dump(ctx, dsn, "--schema-only", "--exclude-table="+stateTable)
	for i := range texts {
		texts[i] = comments.ReplaceAllString(texts[i], "")
	}
	return texts, err
}

// inDatabase returns a connection string for another database, whose name needs no quotes.
func inDatabase(dsn, database string) string {
	address, err := url.Parse(dsn)
	if err != nil || !strings.HasPrefix(address.Scheme, "postgres") {
		return dsn + " dbname=" + database
	}
	address.RawQuery = strings.TrimPrefix(address.RawQuery+"&dbname="+database, "&") // which goes before the path
	return address.String()
}
