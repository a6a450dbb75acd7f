package member

import (
	"fmt"
	"slices"
	"testing"
)

func TestDecide(t *testing.T) {
	empty := report{}
	stopped := func(index uint64) report { return report{Cluster: 7, Log: position{1, index}} }
	running := report{Cluster: 7, Running: true}
	leader := report{Cluster: 7, Running: true, Leader: true}
	foreign := report{Cluster: 8, Running: true, Leader: true}
	silent := report{Self: -1}

	for name, c := range map[string]struct {
		members []report // the first decides
		trust   bool
		want    step
	}{
		"alone and new":                    {[]report{empty}, false, found},
		"alone again":                      {[]report{stopped(5)}, false, start},
		"all new":                          {[]report{empty, empty, empty}, false, found},
		"a silent member may have data":    {[]report{empty, empty, empty, empty, silent}, true, wait},
		"empty among stopped members":      {[]report{empty, stopped(5), empty}, false, wait},
		"empty, and needed for a majority": {[]report{empty, running, empty}, false, start},
		"empty, with a leader":             {[]report{empty, leader, silent}, false, rejoin},
		"own disk, with a leader":          {[]report{stopped(9), leader, running}, false, rejoin},
		"the others can elect":             {[]report{stopped(9), running, running}, false, wait},
		"the best of the stopped":          {[]report{stopped(9), running, stopped(5)}, false, start},
		"a better log is to start":         {[]report{stopped(5), running, stopped(9)}, false, wait},
		"the silent one may know more":     {[]report{stopped(5), running, silent}, false, wait},
		"unless the operator knows better": {[]report{stopped(5), running, silent}, true, start},
		"four of five are enough":          {[]report{stopped(5), running, running, stopped(4), silent}, false, start},
		"a disk of another cluster":        {[]report{stopped(5), foreign, foreign}, false, stranger},
		"a neighbour of another cluster":   {[]report{stopped(5), foreign, stopped(4)}, false, wait},
	} {
		var heard []report
		for i, r := range c.members {
			if r.Self == 0 {
				r.Self, r.Members = i, make([]string, len(c.members))
				heard = append(heard, r)
			}
		}
		if got := decide(heard[0], heard[1:], c.trust); got != c.want {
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
	reports := make([]report, len(members))
	for i, state := range members {
		reports[i] = report{Members: make([]string, len(members)), Self: i, Cluster: 7, Running: state&runs != 0, Log: position{1, 1}}
		if state&holds != 0 && i != forgetful {
			reports[i].Log.Index++
		}
	}
	for range members { // each start may change the others' minds
		for i, self := range reports {
			others := slices.DeleteFunc(slices.Clone(reports), func(r report) bool { return r.Self == i || members[r.Self]&unheard != 0 })
			if !self.Running && members[i]&unheard == 0 && decide(self, others, false) == start {
				reports[i].Running = true
			}
		}
	}
	lacking := slices.DeleteFunc(reports, func(r report) bool { return !r.Running || r.Log.Index > 1 })
	if len(lacking) > len(members)/2 {
		return fmt.Errorf("states %v: a majority lacks the entry after member %d forgot it", members, forgetful)
	}
	return nil
}
