package format

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// A node of the last release makes the changes.
func TestABlockMissesNoDefaultDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Release: testcluster.FormatSix})
	c.Node(1).Upgrade()
	c.Node(1).Restart()
	c.Node(1).AwaitServing()
	block, other := c.Node(1).Connect(), c.Node(2).Connect()
	const (
		insert, retry = "BEGIN; INSERT INTO @ (id) VALUES (2)", pgerr.SerializationFailure
		cameAndWent   = "ALTER TABLE @ ALTER v SET DEFAULT 2 | ALTER TABLE @ ALTER v DROP DEFAULT"
		volatile      = "ALTER TABLE @ ADD w float DEFAULT random() |"
		later         = volatile + "ALTER TABLE @ ALTER w SET DEFAULT random() + 1"
	)
	for i, c := range []struct {
		before, others, after string // the others' transactions are separated by "|"
		want                  pgerr.Code
	}{
		{insert, cameAndWent, "COMMIT", retry},
		{"BEGIN; UPDATE @ SET v = DEFAULT", cameAndWent, "COMMIT", retry},
		{insert, later, "COMMIT", retry},
		{insert, later, "TABLE @", retry},
		{insert, "ALTER TABLE @ ADD w serial | CREATE SEQUENCE @_q | ALTER TABLE @ ALTER w SET DEFAULT nextval('@_q')", "COMMIT", retry},

		{"BEGIN; INSERT INTO @ VALUES (2, 5)", cameAndWent, "COMMIT", ""},
		{"BEGIN; TABLE @", cameAndWent + "|" + later, "INSERT INTO @ (id) VALUES (2); COMMIT", ""},
		{insert, "ALTER TABLE @ ADD a int DEFAULT 1, ADD b timestamp DEFAULT now() | ALTER TABLE @ ALTER a DROP DEFAULT | ALTER TABLE @ ADD c serial", "COMMIT", ""},
		{insert, volatile + "ALTER TABLE @ ALTER w SET NOT NULL | ALTER TABLE @ ALTER v TYPE bigint", "COMMIT", ""},
	} {
		in := strings.NewReplacer("@", fmt.Sprint("t", i)).Replace
		other.Do(in("CREATE TABLE @ (id int PRIMARY KEY, v int)"))
		other.Do(in("INSERT INTO @ VALUES (1, 1)"))
		block.Do(in(c.before))
		for step := range strings.SplitSeq(c.others, "|") {
			other.Do(in(step))
		}
		if err := block.Try(in(c.after)); testcluster.Code(err) != c.want {
			t.Errorf("%q, then another's %q: %q gave %v, want the code %q", c.before, c.others, c.after, err, c.want)
		}
		block.Do("ROLLBACK")
	}
}
