package security

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestDroppingAUserTwiceDropsNothing(t *testing.T) {
	t.Parallel()
	admin := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	admin.Do("CREATE USER a")
	admin.Fails(pgerr.UndefinedObject, "DROP USER a, a")
	admin.Fails(pgerr.DuplicateObject, "CREATE USER a")
	admin.Do("DROP USER IF EXISTS a, a")
	admin.Do("CREATE USER a")
}
