package txn

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/tools/testcluster"
)

// TestSerializableValidatesASearch has another transaction commit between a search of an inverted index and the searcher's own write.
func TestSerializableValidatesASearch(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Nodes[0]
	reader, other := node.Connect(), node.Connect()
	other.Do("CREATE TABLE t (id int PRIMARY KEY, words tsvector, n int); CREATE TABLE log (n int)")
	const drop = "DROP INDEX by_words"
	for _, c := range []struct {
		condition string
		meanwhile []string
		conflicts bool
	}{
		{"words @@ 'new'", []string{"INSERT INTO t VALUES (9, 'new')"}, true},
		{"words @@ 'ne:*'", []string{"INSERT INTO t VALUES (9, 'new')"}, true},
		{"words @@ 'a & c'", []string{"UPDATE t SET words = 'a b c' WHERE id = 1"}, true},
		{"words @@ 'a'", []string{"DELETE FROM t WHERE id = 1"}, true},
		{"words @@ 'a & !b'", []string{"UPDATE t SET words = 'a' WHERE id = 1"}, true},
		{"words @@ 'a' AND n = 1", []string{"UPDATE t SET n = 1 WHERE id = 1"}, true},
		{"words @@ 'a' AND n = 1", []string{"UPDATE t SET n = 1 WHERE id = 2", "INSERT INTO t VALUES (9, 'new', 1)"}, false},
		{"words @@ 'new'", []string{drop, "INSERT INTO t VALUES (9, 'a new')"}, true},
		{"words @@ 'new'", []string{drop, "INSERT INTO t VALUES (9, 'a newer')"}, false},
	} {
		other.Do("DELETE FROM t; INSERT INTO t VALUES (1, 'a b', 0), (2, 'c', 0)")
		other.Do("CREATE INDEX IF NOT EXISTS by_words ON t USING gin (words)")
		reader.Do("BEGIN ISOLATION LEVEL SERIALIZABLE")
		count := reader.Rows("SELECT count(*) FROM t WHERE " + c.condition)[0]
		for _, sql := range c.meanwhile {
			other.Do(sql)
		}
		_, err := reader.Exec(t.Context(), fmt.Sprintf("INSERT INTO log VALUES (%s); COMMIT", count))
		if failure, failed := errors.AsType[*pgconn.PgError](err); (err != nil) != c.conflicts || failed && failure.Code != "40001" {
			t.Errorf("%s, and meanwhile %q: %v", c.condition, c.meanwhile, err)
		}
	}
}
