package operator

import (
	"os"
	"path"
	"slices"
	"strings"

	"ledgerline/internal/tools/torture/nemesis"
)

// coldStartAwaits reports whether a member of etcd says that only this node holds up its cold start. That is
// the wait for the nodes beyond the members. A wait for another member has other words, and gets no help.
func (s *worker) coldStartAwaits(lost *nemesis.Node) bool {
	const lastLines = 10
	complaint := "most of the other nodes; if they are gone for good, see --trust-disk silent=[" + path.Base(lost.HTTP) + "]"
	return slices.ContainsFunc(s.nemesis.Nodes, func(node *nemesis.Node) bool {
		return node.Running() && strings.Contains(node.LogTail(lastLines), complaint)
	})
}

// standIn does what docs/RECOVERY.md advises when a cold start waits for a node that is lost for good: it starts
// an empty directory at that address. Once the cluster answers, the node is lost again.
func (s *worker) standIn(lost *nemesis.Node) {
	if err := os.RemoveAll(lost.Dir); err != nil {
		s.clients.Recorder.Incident("checker", "the disk of node %d: %v", lost.ID, err)
	}
	lost.Enter()
	nemesis.Await(s.finishing, func() bool {
		_, err := s.Members()
		return err == nil
	})
	s.nemesis.Reserve(s.finishing, lost, true, lost.Leave)
	s.count("stood-in-for-a-lost-node")
}
