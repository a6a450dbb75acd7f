package replication

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/tools/testcluster"
)

func TestANodeThatIsSlowOrCutOffIsNotReady(t *testing.T) {
	s := startSleeper(t)
	awaitUnready := func(why string) {
		testcluster.Eventually(t, "/ready to fail", func() error {
			if _, err := s.Request(http.MethodGet, "/ready", time.Minute); err == nil || !strings.Contains(err.Error(), why) {
				return fmt.Errorf("it gives %v", err)
			}
			return nil
		})
		s.c.Node(3).AwaitReady()
	}
	s.SetFault("net.judged-slow", true)
	awaitUnready("more slowly than its peers")
	s.SetFault("net.judged-slow", false)
	s.AwaitReady()

	s.SetFault("clock.stopped", true) // or it would lose the time within seconds, and be unready for that reason
	cutOff(s.c, []int{s.ID}, []int{s.ID}, true)
	awaitUnready("cannot reach the time quorum, although")
}
