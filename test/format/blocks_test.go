package format

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// The block is on an upgraded node, and the others are on one of an earlier release.
func TestABlockLosesNoWriteDuringAnUpgrade(t *testing.T) {
	eachRelease(t, []string{testcluster.FormatSix, testcluster.LastRelease}, expectNoWriteLostBeside)
}

func expectNoWriteLostBeside(t *testing.T, release string) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Release: release})
	c.Node(1).Upgrade()
	c.Node(1).Restart()
	c.Node(1).AwaitServing()
	block, other := c.Node(1).Connect(), c.Node(2).Connect()
	const copyRows, retry = "BEGIN; INSERT INTO @_copy SELECT v FROM @; ", pgerr.SerializationFailure
	const insert, volatile = "BEGIN; INSERT INTO @ VALUES (2, 2)", "ALTER TABLE @ ADD w float DEFAULT random()"
	const keptOut = "SET LOCAL lock_timeout = 10; "
	for i, c := range []struct {
		before, others, after string // the others' transactions are separated by "|"
		want                  pgerr.Code
	}{
		{copyRows + "TRUNCATE @", keptOut + "INSERT INTO @ VALUES (2, 2)", "COMMIT", ""},
		{copyRows + "DROP TABLE @", keptOut + "DELETE FROM @", "COMMIT", ""},
		{copyRows + "ALTER TABLE @ DROP v", keptOut + "UPDATE @ SET v = 2", "COMMIT", ""},
		{copyRows, "INSERT INTO @ VALUES (2, 2)", "TRUNCATE @; COMMIT", retry},
		{copyRows, "DELETE FROM @", "DROP TABLE @; COMMIT", retry},
		{copyRows, "UPDATE @ SET v = 2", "ALTER TABLE @ DROP v; COMMIT", retry},
		{copyRows, "TABLE @", "ALTER TABLE @ DROP v; COMMIT", ""},
		{"BEGIN; TABLE @; ALTER TABLE @ ADD w int", "INSERT INTO @ VALUES (2, 2)", "COMMIT", ""},

		{insert, volatile + " | ALTER TABLE @ ALTER w SET DEFAULT 2", "COMMIT", retry},
		{insert, volatile + " | ALTER TABLE @ ALTER w DROP DEFAULT | ALTER TABLE @ ALTER w TYPE text", "COMMIT", retry},
		{insert, volatile + " | CREATE INDEX ON @ (w)", "COMMIT", ""},
		{insert, volatile + " | ALTER TABLE @ ADD UNIQUE (w) | COMMENT ON COLUMN @.w IS 'x'", "COMMIT", ""},
	} {
		in := strings.NewReplacer("@", fmt.Sprint("t", i)).Replace
		other.Do(in("CREATE TABLE @ (id int PRIMARY KEY, v int); CREATE TABLE @_copy (v int)"))
		other.Do(in("INSERT INTO @ VALUES (1, 1)"))
		block.Do(in(c.before))
		for step := range strings.SplitSeq(c.others, "|") {
			if strings.HasPrefix(step, keptOut) {
				other.Fails(pgerr.LockNotAvailable, in(step))
			} else {
				other.Do(in(step))
			}
		}
		if err := block.Try(in(c.after)); testcluster.Code(err) != c.want {
			t.Errorf("%q, then another's %q: %q gave %v, want the code %q", c.before, c.others, c.after, err, c.want)
		}
		block.Do("ROLLBACK")
	}
}
