package backup

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestACopiedDefaultCannotLoseItsSequence(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	block, other := node.Connect(), node.Connect()
	other.Do("CREATE SEQUENCE ids; CREATE TABLE source (id bigint DEFAULT nextval('ids'))")
	block.Do("BEGIN; CREATE TABLE copy (LIKE source INCLUDING ALL)")
	other.Do("ALTER SEQUENCE ids RENAME TO order_ids")
	block.Fails(pgerr.SerializationFailure, "COMMIT")
}
