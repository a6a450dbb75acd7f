package replication

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/tools/testcluster"
)

// The schema change has waited for the end of the frozen node's lease, which its own clock has yet to reach.
func TestANodeWhoseClocksAllStoppedIsNotReadyWithoutItsLease(t *testing.T) {
	s := startSleeper(t)
	s.AwaitReady()
	s.SetFault("cut-etcd", true)
	s.freezeUntil(t, "ALTER TABLE t ADD COLUMN IF NOT EXISTS v int")
	if _, err := s.Request(http.MethodGet, "/ready", time.Minute); err == nil || !strings.Contains(err.Error(), http.StatusText(http.StatusServiceUnavailable)) {
		t.Errorf("/ready gives %v, and not 503", err)
	}
	s.SetFault("clock.stopped", false)
	s.SetFault("cut-etcd", false)
	cutOff(s.c, []int{s.ID}, []int{s.ID}, false)
	testcluster.Eventually(t, "the node to be ready again", func() error {
		_, err := s.Request(http.MethodGet, "/ready", time.Minute)
		return err
	})
}
