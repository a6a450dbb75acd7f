package backup

import (
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestACopyToHasTheColumnsThatItsTableGetsBeforeItStarts(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	conn, copier, start := node.Connect(), node.Connect(), node.Point("sql.start")
	conn.Do("CREATE TABLE t (id int, v int); INSERT INTO t VALUES (1, 2)")
	for _, test := range []struct{ change, want string }{
		{"ADD w int DEFAULT 3", "id,v,w\n1,2,3\n"},
		{"DROP v", "id,w\n1,3\n"},
		{"RENAME w TO x", "id,x\n1,3\n"},
	} {
		var got strings.Builder
		copied := make(chan error, 1)
		start.HoldNext()
		go func() {
			_, err := copier.PgConn().CopyTo(t.Context(), &got, "COPY t TO STDOUT CSV HEADER")
			copied <- err
		}()
		start.AwaitHeld()
		conn.Do("ALTER TABLE t " + test.change)
		start.Release()
		if err := <-copied; err != nil || got.String() != test.want {
			t.Errorf("%s: got %q, %v; want %q", test.change, got.String(), err, test.want)
		}
	}
}
