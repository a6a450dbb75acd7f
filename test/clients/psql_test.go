//go:build clients

package clients

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func readFile(t *testing.T, name string) string {
	t.Helper()
	text, err := os.ReadFile(name)
	must(t, err)
	return string(text)
}

// TestPsql compares what psql shows of one schema with what it shows of PostgreSQL's copy.
func TestPsql(t *testing.T) {
	t.Parallel()
	_, ours := startLedgerline(t, 1)
	postgres := startPostgres(t)
	for _, s := range []server{ours, postgres} {
		s.psql(readFile(t, "testdata/library.sql"))
	}
	for command := range strings.Lines(readFile(t, "testdata/describe.psql")) {
		wantSame(t, command, ours.psql(command), postgres.psql(command))
	}

	// These show sizes, or facts that are not PostgreSQL's.
	for command, want := range map[string]string{
		`\l`: "ledgerline | ledgerline | UTF8", `\du`: "ledgerline | Superuser", `\d+`: "books", `\di+`: "books_pkey",
	} {
		if got := ours.psql(command); !strings.Contains(got, want) {
			t.Errorf("%s lacks %q:\n%s", command, want, got)
		}
	}

	file := filepath.Join(t.TempDir(), "authors.csv")
	postgres.psql(fmt.Sprintf(`\copy authors TO '%s' csv header`, file))
	ours.psql(fmt.Sprintf("CREATE TABLE copied (id int, name text, born date);\n\\copy copied FROM '%s' csv header", file))
	wantSame(t, `\copy`, ours.psql(`\copy (SELECT * FROM copied ORDER BY id) TO STDOUT csv header`), readFile(t, file))
}
