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

// River tells a duplicate by xmax, and elects its leader with make_interval and named arguments.
func TestRiver(t *testing.T) {
	t.Parallel()
	_, s := startLedgerline(t, 1)
	if got := s.run(installed("river/use")); got != "10 10285\n" {
		t.Errorf("the duplicates and the sum of the results are %q", got)
	}
	if got := s.connect().Int("SELECT count(*) FROM river_job WHERE state = 'completed'"); got != 11 {
		t.Errorf("%d jobs are completed", got)
	}
}

// Procrastinate defers its jobs as an array of a composite type.
func TestProcrastinate(t *testing.T) {
	t.Parallel()
	_, s := startLedgerline(t, 1)
	if got := s.python("testdata/use_procrastinate.py"); got != "[0, 1, 4, 9, 16, 25, 36, 49, 64, 81]\n" {
		t.Errorf("the jobs' results are %q", got)
	}
	if got := s.connect().Int("SELECT count(*) FROM procrastinate_jobs WHERE status = 'succeeded'"); got != 10 {
		t.Errorf("%d jobs have succeeded", got)
	}
}
