package disk

import (
	"errors"
	"net/http"
	"path/filepath"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestTheOnlyCopyIsKeptWhileASecondArrives(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	n := c.Node(1)
	n.Connect().Do("CREATE TABLE t AS SELECT 1 AS id")
	second := c.Add(n)
	n.Argv = append(n.Argv, "--join", second.Address())
	n.Kill()
	n.Start()
	testcluster.Eventually(t, "the node to listen", func() error { // it serves only once the second has started
		reply, err := http.Get(n.HTTP + "/fault/points/replica.send-snapshot")
		if err != nil {
			return err
		}
		return reply.Body.Close()
	})
	sending := n.Point("replica.send-snapshot")
	sending.Hold()
	second.Start()
	sending.AwaitHeld()
	n.Kill()
	sound := n.CopyDisk()
	for _, pattern := range []string{"store/MANIFEST-*", "raft/log/*.log"} {
		n.RestoreDisk(sound)
		corrupt(t, n, pattern, 10, 8)
		n.Start()
		testcluster.Eventually(t, "the node to exit", func() error {
			for _, aside := range []string{"damaged", "raft/log.corrupt"} {
				if found, _ := filepath.Glob(filepath.Join(n.Dir, aside)); found != nil {
					t.Errorf("with %s corrupt, the node has made %s", pattern, aside)
					return nil
				}
			}
			if n.Running() {
				return errors.New("it runs")
			}
			return nil
		})
		n.Kill()
	}
}
