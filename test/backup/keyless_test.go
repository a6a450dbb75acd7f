package backup

import (
	"testing"

	"github.com/jackc/pglogrepl"

	"ledgerline/internal/tools/replay"
	"ledgerline/internal/tools/testcluster"
)

// Very many copies of the other row would not fit a transaction.
func TestAReplayDeletesNoRowThatOnlyRunsTogetherAlike(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	conn, replaying := n.Connect(), must(n.Dial(t.Context()))
	defer replaying.Close(t.Context())
	conn.Do(`CREATE TABLE t (a text, b text); CREATE TABLE deleted (a text, b text);
		INSERT INTO t VALUES ('11', '1'), ('1', '11'), ('x', NULL), (NULL, 'x'), ('x', '');
		CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO deleted VALUES (OLD.a, OLD.b); RETURN NULL; END';
		CREATE TRIGGER note AFTER DELETE ON t FOR EACH ROW EXECUTE FUNCTION note()`)
	batch := replay.Batch{Resolve: func(*pglogrepl.RelationMessage) (*replay.Table, error) {
		return &replay.Table{Name: "t", Columns: []string{"a", "b"}}, nil
	}}
	text := func(value string) *pglogrepl.TupleDataColumn {
		return &pglogrepl.TupleDataColumn{DataType: pglogrepl.TupleDataTypeText, Data: []byte(value)}
	}
	must(0, batch.Add(&pglogrepl.RelationMessage{}))
	for _, row := range [][]*pglogrepl.TupleDataColumn{{text("11"), text("1")}, {text("x"), {DataType: pglogrepl.TupleDataTypeNull}}} {
		must(0, batch.Add(&pglogrepl.DeleteMessage{OldTuple: &pglogrepl.TupleData{Columns: row}}))
	}
	tx := must(replaying.Begin(t.Context()))
	must(0, batch.Apply(t.Context(), replaying))
	must(0, tx.Commit(t.Context()))
	expect(t, conn, "SELECT string_agg(format('%L %L', a, b), ', ' ORDER BY a) FROM deleted", "'11' '1', 'x' NULL")
	expect(t, conn, "SELECT count(*) FROM t", "3")
}
