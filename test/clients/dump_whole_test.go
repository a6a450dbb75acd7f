//go:build clients

package clients

import (
	"strings"
	"testing"
)

func TestADumpCarriesAnExpiryThatWaitsForItsKeys(t *testing.T) {
	t.Parallel()
	cluster, ours := startLedgerline(t, 1)
	ours.psql(`CREATE TABLE carts (id int PRIMARY KEY, "Made" date) WITH (ttl_column = 'Made', ttl = '30 days', ttl_interval = '1 second', ttl_paused);
		CREATE TABLE orders (cart int REFERENCES carts, at timestamptz) WITH (ttl_column = at, ttl = '1 year');
		INSERT INTO carts VALUES (1, '2001-01-01'); INSERT INTO orders VALUES (1); ALTER TABLE carts RESET (ttl_paused); CREATE DATABASE copied;`)
	dump := ours.dump()
	postgres, copied := startPostgres(t), server{t: t, dsn: cluster.Node(1).DSNFor("ledgerline", "copied"), env: []string{"PGDATABASE=copied"}}
	for _, to := range []server{postgres, copied} {
		to.psql(dump)
		wantSame(t, "the rows", to.connect().Text("SELECT count(*) FROM carts, orders"), "1")
	}
	wantSame(t, "the options", strings.Join(copied.connect().Rows("SELECT array_to_string(reloptions, ', ') FROM pg_class WHERE reloptions IS NOT NULL ORDER BY relname"), "\n"),
		"ttl_column=Made, ttl=30 days, ttl_interval=00:00:01, ttl_paused=true\nttl_column=at, ttl=1 year, ttl_paused=true")
}

func TestAUsersDumpHasAllThatItIsAskedForOrFails(t *testing.T) {
	t.Parallel()
	cluster, s := startLedgerline(t, 1)
	s.psql("CREATE USER shop; CREATE DATABASE shop OWNER shop")
	s.env = []string{"PGUSER=shop", "PGDATABASE=shop"}
	s.psql("CREATE TABLE orders AS SELECT 1 AS id; CREATE SCHEMA other")
	administrator := cluster.Node(1).ConnectAs("ledgerline", "shop")
	for _, c := range []struct{ hide, show string }{
		{"CREATE TABLE payments ()", "GRANT SELECT ON payments TO shop"},
		{"CREATE VIEW totals AS SELECT 1", "GRANT SELECT ON totals TO shop"},
		{"CREATE FUNCTION fee() RETURNS int RETURN 1; REVOKE EXECUTE ON FUNCTION fee FROM PUBLIC", "GRANT EXECUTE ON FUNCTION fee TO shop"},
	} {
		administrator.Do(c.hide)
		if output, err := s.command(postgresBin + "pg_dump").CombinedOutput(); err == nil || !strings.Contains(string(output), "public.objects hidden from this user") {
			t.Errorf("after %s, the dump gives %v\n%s", c.hide, err, output)
		}
		for _, part := range []string{"--table=orders", "--schema=other", `--exclude-table=*."objects hidden from this user"`} {
			s.dump(part)
		}
		administrator.Do(c.show)
		if name := strings.Fields(c.hide)[2]; !strings.Contains(s.dump(), "public."+name) {
			t.Errorf("the dump lacks %s", name)
		}
	}
}
