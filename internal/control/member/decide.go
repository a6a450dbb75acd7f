package member

import (
	"cmp"
	"slices"
)

// A position is the last entry of a Raft log. It is zero if there is no log.
type position struct{ Term, Index uint64 }

// A report is what a voter has said of itself, as one of a given roster.
type report struct {
	Members []string
	Self    int // an index into Members
	// The rest is from its status.
	Cluster         uint64
	Running, Leader bool
	Log             position
}

// outranks orders stopped members by their logs, the best first.
func (r report) outranks(other report) bool {
	return cmp.Or(cmp.Compare(r.Log.Term, other.Log.Term), cmp.Compare(r.Log.Index, other.Log.Index), cmp.Compare(other.Self, r.Self)) > 0
}

// A step is what a stopped member does next.
type step int

const (
	wait     step = iota
	found         // start a new cluster
	start         // start on the disk as it is, even if it is empty
	rejoin        // have the leader make way, and start afresh
	stranger      // give up: the disk is of another cluster
)

// decide applies the package's rules to the reports that a stopped member has
// gathered from the others. With trustDisk it does not insist on hearing from
// enough of them.
func decide(self report, others []report, trustDisk bool) step {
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
	// An entry that this member acknowledged is on at least majority-1 others.
	// Any size-majority+1 of the others include one of them.
	heardEnough := heard >= min(size-majority+1, size-1)

	switch {
	case foreign >= majority:
		return stranger
	case slices.ContainsFunc(others, self.followsLeader):
		return rejoin
	case blank && self.Self == 0 && heard == size-1:
		return found
	case self.Cluster == 0 && running == 0:
		return wait // an empty disk learns the cluster's ID from a running member
	case (heardEnough || trustDisk) && running+ahead < majority:
		return start
	}
	return wait
}

func (r report) followsLeader(other report) bool {
	return other.Leader && (r.Cluster == 0 || r.Cluster == other.Cluster)
}
