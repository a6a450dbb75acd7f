package format

import (
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestTheLiteralsOfAnEarlierReleasesViewIgnoreTheReadersPath(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Release: formatFive})
	n := c.Node(1)
	n.Connect().Do(`CREATE SEQUENCE ids; CREATE TYPE mood AS ENUM ('ok');
		CREATE VIEW v AS SELECT nextval('ids') AS a, currval('ids') AS b, 'ids'::regclass::text AS c, 'mood'::regtype::oid AS d;
		CREATE MATERIALIZED VIEW m AS SELECT nextval('ids') WITH NO DATA`)
	n.Upgrade()
	n.Restart()
	c.AwaitNewest()
	conn := n.Connect()
	conn.Do("CREATE SCHEMA a; SET search_path = a, public; CREATE SEQUENCE ids START 500; CREATE TYPE mood AS ENUM ('other')")
	if got := conn.Text("SELECT a, b, c, d = 'public.mood'::regtype::oid FROM v"); got != "1|1|public.ids|t" {
		t.Errorf("the view gives %s", got)
	}
	conn.Do("CREATE TEMP SEQUENCE ids START 900")
	conn.Do("REFRESH MATERIALIZED VIEW m")
	conn.Do("ALTER SCHEMA public RENAME TO former")
	if got := conn.Text("SELECT m.*, a FROM former.m, former.v"); got != "2|3" {
		t.Errorf("the materialized view and the view give %s", got)
	}
}
