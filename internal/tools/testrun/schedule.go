package main

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// What the race detector multiplies.
const (
	raceCPU     = 4.5
	raceSeconds = 2
)

const (
	lineLength = 4           // processes that wait for a turn. In a longer line, the order of their starts would be lost.
	startTime  = time.Second // for which a new process counts as waiting, unless it says sooner that it does
)

// A run is one process of one test.
type run struct {
	test
	race reason // empty without the race detector
}

func (r run) times(factor float64) float64 {
	if r.race == "" {
		return 1
	}
	return factor
}

func (r run) cpu() float64       { return r.used * r.times(raceCPU) }
func (r run) seconds() float64   { return r.wall * r.times(raceSeconds) }
func (r run) busyCores() float64 { return r.cores * r.times(raceCPU/raceSeconds) }

// pkg names the run's package in the output.
func (r run) pkg() string {
	if r.race == "" {
		return "ledgerline/" + r.dir
	}
	return "ledgerline/" + r.dir + "(race)"
}

// sortLongestFirst counts the serial runs of a package as one long run, since they cannot overlap.
func sortLongestFirst(runs []run) {
	serial := map[string]float64{}
	for _, r := range runs {
		if r.serial {
			serial[r.pkg()] += r.seconds()
		}
	}
	length := func(r run) float64 {
		if r.serial {
			return serial[r.pkg()]
		}
		return r.seconds()
	}
	slices.SortStableFunc(runs, func(a, b run) int { return cmp.Compare(length(b), length(a)) })
}

// schedule executes the runs in their order, and returns when all have ended. As under "go test", no two serial runs
// of a package overlap. The tests take turns by themselves (see package turn), and say through queued when they begin
// and cease to wait. So this need only keep the line from running empty.
func schedule(runs []run, execute func(r run, queued func(bool))) {
	var (
		mu       sync.Mutex
		progress = sync.NewCond(&mu)
		waiting  = map[int]bool{}    // by the order of the starts
		occupied = map[string]bool{} // the packages that have a serial run
		running  sync.WaitGroup
	)
	update := func(change func()) {
		mu.Lock()
		defer mu.Unlock()
		change()
		progress.Signal()
	}
	runs = slices.Clone(runs)
	mu.Lock()
	for started := 0; len(runs) > 0; {
		next := slices.IndexFunc(runs, func(r run) bool { return !r.serial || !occupied[r.pkg()] })
		if next < 0 || len(waiting) >= lineLength {
			progress.Wait()
			continue
		}
		r, id := runs[next], started
		runs, started = slices.Delete(runs, next, next+1), started+1
		waiting[id], occupied[r.pkg()] = false, occupied[r.pkg()] || r.serial
		running.Go(func() {
			// Some tests need no turn, and some first build an old release.
			defer time.AfterFunc(startTime, func() {
				update(func() {
					if saidSo := waiting[id]; !saidSo {
						delete(waiting, id)
					}
				})
			}).Stop()
			execute(r, func(queued bool) {
				update(func() {
					waiting[id] = true
					if !queued {
						delete(waiting, id)
					}
				})
			})
			update(func() {
				delete(waiting, id)
				occupied[r.pkg()] = occupied[r.pkg()] && !r.serial
			})
		})
	}
	mu.Unlock()
	running.Wait()
}
