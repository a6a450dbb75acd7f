//go:build clients

package clients

import (
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestACheckListsEveryObstacleToAnImport(t *testing.T) {
	t.Parallel()
	s, postgres := server{t: t}, startPostgres(t, "--wal_level=logical")
	source := postgres.connect()
	command := []string{"import", "--check", "--follow", "--from", postgres.dsn, "--pg-dump", postgresBin + "pg_dump"}
	source.Do("CREATE TABLE fine (id serial PRIMARY KEY, name text UNIQUE)")
	s.run(testcluster.Binary(t), command...)

	source.Do(`CREATE EXTENSION hstore;
		CREATE TABLE bookings (id int PRIMARY KEY, tags hstore, during tsrange, spot point, n int DEFAULT pg_jit_available()::int,
			twice int GENERATED ALWAYS AS (later * 2) STORED, later int, CONSTRAINT odd CHECK (circle(point(0, 0), n) IS NOT NULL));
		CREATE INDEX sound ON bookings (twice); ALTER TABLE fine ADD FOREIGN KEY (id) REFERENCES bookings;
		CREATE TABLE events (id int) PARTITION BY RANGE (id);
		CREATE UNLOGGED TABLE scratch (n int);
		CREATE RULE quiet AS ON DELETE TO fine DO INSTEAD NOTHING`)
	output, err := s.command(testcluster.Binary(t), command...).CombinedOutput()
	obstacles := []string{`ALTER TABLE public.scratch SET LOGGED`, `ALTER TABLE public.scratch REPLICA IDENTITY FULL`, `CREATE EXTENSION IF NOT EXISTS hstore`,
		`column "tags" of`, `column "during" of`, `column "spot" of`, `column "n" of`, `constraint "odd" of`, `the table "public"."events"`, "CREATE RULE quiet"}
	for _, phrase := range obstacles {
		if err == nil || !strings.Contains(string(output), phrase) {
			t.Errorf("the check does not name %s: %v", phrase, err)
		}
	}
	for _, phrase := range []string{"twice", "FOREIGN KEY", "PRIMARY KEY"} {
		if strings.Contains(string(output), phrase) {
			t.Errorf("the check finds fault with %s", phrase)
		}
	}
	t.Logf("%s", output)
}
