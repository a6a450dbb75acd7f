package member

import (
	"cmp"
	"slices"
)

// A position is the last entry of a Raft log. It is zero if there is no log.
type position struct{ Term, Index uint64 }

func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// A voterReport is a voter's status, together with its place among the voters of a membership.
type voterReport struct {
	Members []string
	Self    int // an index into Members
	// The rest is from its status.
	Cluster         uint64
	Running, Leader bool
	Log             position
}

// outranks orders stopped members by their logs, the best first.
func (r voterReport) outranks(other voterReport) bool {
	return cmp.Or(r.Log.compare(other.Log), cmp.Compare(other.Self, r.Self)) > 0
}

// A startMode is what a stopped member does next.
type startMode int

const (
	wait         startMode = iota
	bootstrap              // start a new cluster
	start                  // start on the disk as it is, even if it is empty
	rejoin                 // have the leader transfer its leadership, and start with an empty disk
	wrongCluster           // give up: the disk is of another cluster
)

// decide applies rules 1 to 3 of the package comment to the reports that a stopped member has
// gathered. heardEnough says whether they come from a recovery quorum.
func decide(self voterReport, others []voterReport, heardEnough bool) startMode {
	size := len(self.Members)
	majority := size/2 + 1
	var foreign, running, ahead int
	blank := self.Cluster == 0
	for _, r := range others {
		switch {
		case r.Cluster != 0 && self.Cluster != 0 && r.Cluster != self.Cluster:
			foreign++
		case r.Running:
			running++
		case r.outranks(self):
			ahead++
		}
		blank = blank && r.Cluster == 0 && !r.Running
	}
	heard := len(others) - foreign

	switch {
	case foreign >= majority:
		return wrongCluster
	case slices.ContainsFunc(others, self.followsLeader):
		return rejoin
	case blank && self.Self == 0 && heard == size-1:
		return bootstrap
	case self.Cluster == 0 && running == 0:
		return wait // an empty disk learns the cluster's ID from a running member
	case heardEnough && running+ahead < majority:
		return start
	}
	return wait
}

func (r voterReport) followsLeader(other voterReport) bool {
	return other.Leader && (r.Cluster == 0 || r.Cluster == other.Cluster)
}
