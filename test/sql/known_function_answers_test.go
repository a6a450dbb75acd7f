package sql

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

func TestKnownBugCornersOfFunctionsDifferFromPostgres(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1).Connect()
	conn.Do(`CREATE TABLE words (word text COLLATE "C", argument text);
		CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS
			$$BEGIN new.argument = (coalesce(TG_ARGV, '{}'))[1]; RETURN new; END$$;
		CREATE TRIGGER g BEFORE INSERT ON words FOR EACH ROW EXECUTE FUNCTION fill(x, y);
		INSERT INTO words VALUES ('É');
		CREATE FUNCTION small(word text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN lower(word); END';
		CREATE TABLE r (b text, c text); CREATE FUNCTION make() RETURNS r RETURN ROW('b', 'c')::r; ALTER TABLE r DROP b, ADD d text;
		CREATE TABLE marks (n int);
		CREATE FUNCTION mark() RETURNS int LANGUAGE sql AS 'INSERT INTO marks VALUES (0) RETURNING n';
		CREATE FUNCTION marked() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM marks';
		CREATE FUNCTION both_at_once() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN mark() + marked(); END'`)
	for _, c := range []struct{ query, postgres string }{
		{"SELECT small(word) FROM words", "É"},
		{"SELECT c FROM make()", "c"},
		{"SELECT argument FROM words", "y"},
		{"SELECT both_at_once()", "0"},
	} {
		rows, bug := conn.TryRows(c.query)
		if got := strings.Join(rows, " "); bug == nil && got != c.postgres {
			bug = fmt.Errorf("%s gives %s, and not %s", c.query, got, c.postgres)
		}
		knownbug.Expect(t, bug)
	}
}
