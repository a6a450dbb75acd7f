package change

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestAConvertedRowDoesNotCommitAReplacedDefault(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--lease", "1m"}}).Node(1)
	admin, block := node.Connect(), node.Connect()
	const replace, retry = "ALTER TABLE t ALTER fee SET DEFAULT 2", pgerr.SerializationFailure
	for _, c := range []struct {
		value, to, then string
		want            pgerr.Code
	}{
		{"DEFAULT", "numeric(10,2)", replace, retry},
		{"DEFAULT", "bigint USING fee * 100", replace, retry},
		{"DEFAULT", "bigint USING fee + id", replace, retry},
		{"5", "bigint USING fee * 100", replace, ""},
		{"DEFAULT", "numeric(10,2)", "TABLE t", ""},
		{"DEFAULT", "numeric(10,2) USING fee + id", "TABLE t", ""},
		{"DEFAULT", "char(4)", "TABLE t", ""},
	} {
		admin.Do("DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, fee int DEFAULT 1); INSERT INTO t VALUES (1)")
		block.Do("BEGIN; INSERT INTO t VALUES (2, " + c.value + ")")
		admin.Do("ALTER TABLE t ALTER fee TYPE " + c.to)
		admin.Do(c.then)
		if err := block.Try("COMMIT"); testcluster.Code(err) != c.want {
			t.Errorf("%+v: COMMIT gave %v", c, err)
		}
	}
}
