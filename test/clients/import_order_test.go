//go:build clients

package clients

import (
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestAnImportRefusesAnotherOrderOfTextUntilThatIsAccepted(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	postgres := startPostgres(t)
	for _, c := range []struct {
		database, locale string
		refused          bool
	}{
		{"english", "LOCALE_PROVIDER icu ICU_LOCALE 'en'", true},
		{"windows", "ENCODING 'WIN1252'", true},
		{"points", "LOCALE 'C.UTF-8'", false},
	} {
		postgres.connect().Do("CREATE DATABASE " + c.database + " TEMPLATE template0 " + c.locale)
		source := strings.Replace(postgres.dsn, "/ledgerline?", "/"+c.database+"?", 1)
		testcluster.Connect(t, source).Do("CREATE TABLE t (name text); INSERT INTO t VALUES ('a'), ('B')")
		cluster.Node(1).Connect().Do("CREATE DATABASE " + c.database)
		s := server{t: t, dsn: cluster.Node(1).DSNFor("ledgerline", c.database)}
		command := []string{"import", "--from", source, "--pg-dump", postgresBin + "pg_dump", "--dsn", s.dsn}
		if c.refused {
			if output, err := s.command(testcluster.Binary(t), command...).CombinedOutput(); err == nil || !strings.Contains(string(output), "--byte-order") {
				t.Fatalf("the import of %s is not refused for its order: %v\n%s", c.database, err, output)
			}
			wantSame(t, "the number of tables after the refusal", s.connect().Text("SELECT count(*) FROM pg_tables WHERE schemaname = 'public'"), "0")
			command = append(command, "--byte-order")
		}
		s.run(testcluster.Binary(t), command...)
		wantSame(t, "the rows of "+c.database, s.connect().Text("SELECT string_agg(name, '' ORDER BY name) FROM t"), "Ba")
	}
}
