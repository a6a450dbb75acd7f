package format

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// By the corrected values 'é1' is no number, so the index stays invalid.
func TestOthersCatchesNoRefusalOfAnInvalidIndex(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Release: formatFive})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, s text); INSERT INTO t VALUES (1, 'é1'), (2, '-2')")
	conn.Do(`CREATE UNIQUE INDEX by_number ON t ((regexp_replace(s, '\W', '', 'g')::int))`)
	guarded := func(statement, condition string) string {
		return "DO $$BEGIN " + statement + "; EXCEPTION WHEN " + condition + " THEN NULL; END$$"
	}
	upgradeAndHold(c, "change.revising")()
	conn = c.Node(1).Connect()
	await(t, conn, invalidIndexes, "by_number")
	await(t, conn, followsUnicode, "t")

	const update = "UPDATE t SET s = '+2' WHERE id = 2"
	conn.Fails(pgerr.NotInPrerequisiteState, guarded(update, "OTHERS"))
	conn.Do(guarded(update, "object_not_in_prerequisite_state"))
}
