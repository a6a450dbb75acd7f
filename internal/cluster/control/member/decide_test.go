package member

import (
	"fmt"
	"slices"
	"testing"
)

// enough puts reports to the rule in quorum.go.
func enough(self voterReport, others []voterReport) bool {
	heard := discovery{self: status{Address: fmt.Sprint(self.Self)}, newest: status{Cluster: 7}}
	for i := range self.Members {
		heard.newest.Membership.Members = append(heard.newest.Membership.Members, memberInfo{Address: fmt.Sprint(i)})
	}
	for _, r := range others {
		heard.others = append(heard.others, status{Address: fmt.Sprint(r.Self), Cluster: r.Cluster})
	}
	return heard.intersectsEveryQuorum()
}

func TestDecide(t *testing.T) {
	empty := voterReport{}
	stopped := func(index uint64) voterReport { return voterReport{Cluster: 7, Log: position{1, index}} }
	running := voterReport{Cluster: 7, Running: true}
	leader := voterReport{Cluster: 7, Running: true, Leader: true}
	foreign := voterReport{Cluster: 8, Running: true, Leader: true}
	silent := voterReport{Self: -1}

	for name, c := range map[string]struct {
		members []voterReport // the first decides
		trust   bool
		want    startMode
	}{
		"alone and new":                    {[]voterReport{empty}, false, bootstrap},
		"alone again":                      {[]voterReport{stopped(5)}, false, start},
		"all new":                          {[]voterReport{empty, empty, empty}, false, bootstrap},
		"a silent member may have data":    {[]voterReport{empty, empty, empty, empty, silent}, true, wait},
		"empty among stopped members":      {[]voterReport{empty, stopped(5), empty}, false, wait},
		"empty, and needed for a majority": {[]voterReport{empty, running, empty}, false, start},
		"empty, with a leader":             {[]voterReport{empty, leader, silent}, false, rejoin},
		"own disk, with a leader":          {[]voterReport{stopped(9), leader, running}, false, rejoin},
		"the others can elect":             {[]voterReport{stopped(9), running, running}, false, wait},
		"the best of the stopped":          {[]voterReport{stopped(9), running, stopped(5)}, false, start},
		"a better log is to start":         {[]voterReport{stopped(5), running, stopped(9)}, false, wait},
		"the silent one may know more":     {[]voterReport{stopped(5), running, silent}, false, wait},
		"unless the operator knows better": {[]voterReport{stopped(5), running, silent}, true, start},
		"four of five are enough":          {[]voterReport{stopped(5), running, running, stopped(4), silent}, false, start},
		"three of four are not":            {[]voterReport{stopped(5), running, running, silent}, false, wait},
		"a disk of another cluster":        {[]voterReport{stopped(5), foreign, foreign}, false, wrongCluster},
		"a neighbour of another cluster":   {[]voterReport{stopped(5), foreign, stopped(4)}, false, wait},
	} {
		var heard []voterReport
		for i, r := range c.members {
			if r.Self == 0 {
				r.Self, r.Members = i, make([]string, len(c.members))
				heard = append(heard, r)
			}
		}
		if got := decide(heard[0], heard[1:], c.trust || enough(heard[0], heard[1:])); got != c.want {
			t.Errorf("%s: got step %d, want %d", name, got, c.want)
		}
	}
}

// The states of a member in TestTrapOldDiskCannotElectALeaderThatLacksAnEntry.
const (
	holds   = 1 << iota // the entry, or did before its disk was swapped
	runs                // without having restarted
	unheard             // by the others, who may still meet it in an election
	states
)

// The trap: the vote of a member with an old disk elects a leader that lacks an
// acknowledged write. This tries every way in which a majority can hold an
// entry, one of them forget it, and members be stopped, running or unheard.
func TestTrapOldDiskCannotElectALeaderThatLacksAnEntry(t *testing.T) {
	for _, size := range []int{3, 5} {
		for code := range 1 << (3 * size) {
			members := make([]int, size)
			holders := 0
			for i := range members {
				members[i] = code >> (3 * i) % states
				holders += members[i] & holds
			}
			for forgetful, state := range members {
				if holders > size/2 && state == holds {
					if err := electWithout(members, forgetful); err != nil {
						t.Fatal(err)
					}
				}
			}
		}
	}
}

// electWithout starts every member that may, and fails if a majority without
// the entry could then vote.
func electWithout(members []int, forgetful int) error {
	voterReports := make([]voterReport, len(members))
	for i, state := range members {
		voterReports[i] = voterReport{Members: make([]string, len(members)), Self: i, Cluster: 7, Running: state&runs != 0, Log: position{1, 1}}
		if state&holds != 0 && i != forgetful {
			voterReports[i].Log.Index++
		}
	}
	for range members { // each start may change the others' minds
		for i, self := range voterReports {
			others := slices.DeleteFunc(slices.Clone(voterReports), func(r voterReport) bool { return r.Self == i || members[r.Self]&unheard != 0 })
			if !self.Running && members[i]&unheard == 0 && decide(self, others, enough(self, others)) == start {
				voterReports[i].Running = true
			}
		}
	}
	lacking := slices.DeleteFunc(voterReports, func(r voterReport) bool { return !r.Running || r.Log.Index > 1 })
	if len(lacking) > len(members)/2 {
		return fmt.Errorf("states %v: a majority lacks the entry after member %d forgot it", members, forgetful)
	}
	return nil
}
