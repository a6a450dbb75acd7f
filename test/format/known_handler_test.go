package format

import (
	"errors"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// By the corrected values 'é1' is no number, so the index stays invalid.
func TestKnownBugOthersCatchesTheRefusalOfAnInvalidIndex(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Release: testcluster.LastRelease})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, s text); INSERT INTO t VALUES (1, 'é1'), (2, '-2')")
	conn.Do(`CREATE UNIQUE INDEX by_number ON t ((regexp_replace(s, '\W', '', 'g')::int))`)
	upgradeAndHold(t, c, "change.revising", func() {})()
	conn = c.Node(1).Connect()
	await(t, conn, invalidIndexes, "by_number")
	await(t, conn, followsUnicode, "t")

	const update = "UPDATE t SET s = '+2' WHERE id = 2"
	conn.Fails(pgerr.NotInPrerequisiteState, update)
	var bug error
	if _, err := conn.TryRows("DO $$BEGIN " + update + "; EXCEPTION WHEN OTHERS THEN NULL; END$$"); err == nil {
		bug = errors.New("the handler has skipped a write that PostgreSQL would make")
	}
	knownbug.Expect(t, bug)
}
