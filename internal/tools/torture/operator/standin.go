package operator

import (
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/tools/torture/client"
	"ledgerline/internal/tools/torture/nemesis"
)

// A sighting is what the operator last saw of a cluster with a lost node. By that it judges whether a cold start may wait for the node.
type sighting struct {
	others       int       // the active nodes beyond etcd's members
	active, last time.Time // when the lost node was last seen to be active, and when at all
}

func (s *sighting) note(members []client.Member, lost int, now time.Time) {
	s.others, s.last = 0, now
	for _, m := range members {
		if m.State == active && !m.Etcd {
			s.others++
		}
		if m.ID == lost && (m.State == active || s.active.IsZero()) {
			s.active = now
		}
	}
}

// explainsAWait reports whether the lost node may be one of only two others, on the members' disks.
func (s *sighting) explainsAWait() bool {
	const mayHaveLeftSince = 1 // by keepDraining
	return s.others-mayHaveLeftSince <= 2 && s.last.Sub(s.active) < longestOutage
}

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
