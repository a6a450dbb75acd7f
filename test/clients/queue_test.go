//go:build clients

package clients

import "testing"

// DBOS is a job queue. It runs its own migrations, and its workers take jobs with SKIP LOCKED.
func TestDBOS(t *testing.T) {
	t.Parallel()
	_, s := startLedgerline(t, 1)
	if got := s.python("testdata/use_dbos.py"); got != "[0, 1, 4, 9, 16, 25, 36, 49, 64, 81]\n" {
		t.Errorf("the jobs' results are %q", got)
	}
	if got := s.connect().Int("SELECT count(*) FROM dbos.workflow_status JOIN dbos.operation_outputs USING (workflow_uuid) WHERE status = 'SUCCESS'"); got != 10 {
		t.Errorf("%d steps of finished jobs are recorded", got)
	}
}
