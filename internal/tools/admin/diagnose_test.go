package admin

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/tools/knownbug"
)

// Nodes a and b wait for each other, as replaced machines do for their replicas, and as restarted ones do across a cut link.
func TestKnownBugStatusHidesAWaitForANodeThatAnswersIt(t *testing.T) {
	for name, waitingFor := range map[string]func(peer string) selfReport{
		"replicas": func(peer string) selfReport { return selfReport{ReplicasAwait: []string{peer}} },
		"etcd":     func(peer string) selfReport { return selfReport{EtcdAwaits: []string{peer}} },
	} {
		problems := func(peers map[string]string) string {
			s := survey{sqlError: errors.New("no node serves"), reachesPeers: true, reports: map[string]selfReport{"c": {Address: "c", Joined: true}}}
			for address, peer := range peers {
				report := waitingFor(peer)
				report.Address, report.Joined, report.NotReady = address, true, "still catching up"
				s.reports[address] = report
			}
			s.judge()
			return fmt.Sprint(s.Problems)
		}
		const wait = "to hear from the node at b"
		if said := problems(map[string]string{"a": "b"}); !strings.Contains(said, wait) {
			t.Fatalf("%s: while b is silent, it says %s", name, said)
		}
		var bug error
		if said := problems(map[string]string{"a": "b", "b": "a"}); !strings.Contains(said, wait) {
			bug = fmt.Errorf("%s: it says only %s", name, said)
		}
		knownbug.Expect(t, bug)
	}
}
