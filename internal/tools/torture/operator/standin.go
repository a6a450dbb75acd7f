package operator

import (
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"ledgerline/internal/tools/torture/client"
	"ledgerline/internal/tools/torture/nemesis"
)

// A sighting is what the operator has seen of the nodes. By that it judges whether a cold start may wait for a lost one.
type sighting struct {
	mutex   sync.Mutex
	last    time.Time
	members []client.Member   // as of then
	active  map[int]time.Time // when each node was last seen to be so
	unfit   map[int]time.Time // when it was last seen not to count as another node, or was asked to drain
}

func (s *sighting) note(members []client.Member, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.members, s.last = members, now
	for _, m := range members {
		if m.State == active {
			s.active[m.ID] = now
		}
		if m.State != active || m.Etcd || !m.Live { // one that is down may be declared dead at any moment
			s.unfit[m.ID] = now
		}
	}
}

func (s *sighting) noteDrain(id int, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unfit[id] = now
}

// explainsAWaitFor reports whether the members' disks may list the node, with at most one more beyond the members.
func (s *sighting) explainsAWaitFor(lost int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isRecent := func(at time.Time) bool { return !at.IsZero() && s.last.Sub(at) < longestOutage }
	steady := 0
	for _, m := range s.members {
		if m.ID != lost && !isRecent(s.unfit[m.ID]) {
			steady++
		}
	}
	return isRecent(s.active[lost]) && steady < 2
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
