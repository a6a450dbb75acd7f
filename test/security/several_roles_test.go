package security

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// Only a single job takes effect whole if its statement is cancelled, or its gateway is lost.
func TestAStatementAboutSeveralRolesIsOneJob(t *testing.T) {
	t.Parallel()
	admin := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	admin.Do("CREATE TABLE t (); CREATE USER a; CREATE USER b; CREATE USER c")
	for _, step := range []struct {
		statement string
		grants    int64
	}{
		{"GRANT SELECT ON t TO a, b, c", 3},
		{"REVOKE SELECT ON t FROM a, b", 1},
		{"DROP USER IF EXISTS a, missing, c", 0},
	} {
		admin.Do(step.statement)
		if jobs := admin.Int("SELECT count(*) FROM ledgerline.jobs WHERE statement = $1", step.statement); jobs != 1 {
			t.Errorf("%s took %d jobs", step.statement, jobs)
		}
		if got := admin.Int("SELECT count(*) FROM information_schema.table_privileges WHERE grantee::text IN ('a', 'b', 'c')"); got != step.grants {
			t.Errorf("after %s there are %d grants", step.statement, got)
		}
	}
}

func TestARoleWithConflictingOptionsIsRefused(t *testing.T) {
	t.Parallel()
	admin := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	admin.Fails(pgerr.SyntaxError, "CREATE USER a NOSUPERUSER SUPERUSER")
	admin.Do("CREATE USER a NOSUPERUSER LOGIN PASSWORD 'x'")
	admin.Fails(pgerr.SyntaxError, "ALTER USER a NOLOGIN LOGIN")
}
