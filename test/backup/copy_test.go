package backup

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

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

func TestAPreparedCopyToFollowsItsTablesColumns(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	conn, copier := node.Connect(), node.Connect().PgConn()
	conn.Do("CREATE TABLE t (id int, v int); INSERT INTO t VALUES (1, 2)")
	must(copier.Prepare(t.Context(), "p", "COPY t TO STDOUT CSV HEADER", nil))
	for _, test := range []struct{ change, want string }{
		{"ADD w int DEFAULT 3", "id,v,w\n1,2,3\n"},
		{"DROP v", "id,w\n1,3\n"},
		{"RENAME w TO x", "id,x\n1,3\n"},
	} {
		conn.Do("ALTER TABLE t " + test.change)
		copier.Frontend().Send(&pgproto3.Bind{PreparedStatement: "p"})
		copier.Frontend().Send(&pgproto3.Execute{})
		copier.Frontend().Send(&pgproto3.Sync{})
		if err := copier.Frontend().Flush(); err != nil {
			t.Fatal(err)
		}
		got := ""
		for ready := false; !ready; {
			switch m := must(copier.ReceiveMessage(t.Context())).(type) {
			case *pgproto3.CopyData:
				got += string(m.Data)
			case *pgproto3.ErrorResponse:
				got += m.Message
			case *pgproto3.ReadyForQuery:
				ready = true
			}
		}
		if got != test.want {
			t.Errorf("%s: got %q; want %q", test.change, got, test.want)
		}
	}
}
