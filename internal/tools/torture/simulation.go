package torture

import (
	"time"

	"ledgerline/internal/tools/supervisor"
	"ledgerline/internal/tools/torture/history"
	"ledgerline/internal/tools/torture/nemesis"
)

// A Simulation puts a run's nodes on the machines of test/simulation. The clients, the faults and
// the checks are those of any run, with the further faults and bounds that a simulation allows.
type Simulation struct {
	Launcher  supervisor.Launcher
	Machines  nemesis.Machines
	FirstPort int
	Bounds    history.Bounds
	Attach    func(*history.Recorder) // gives the machines the run's recorder, for what only they can see

	Slowdown    int           // see client.Config
	FaultGap    time.Duration // the mean time between the beginnings of two faults
	LongOneIn   int           // see nemesis.Config
	SkipCalm    bool          // the run leaves out its first part, in which index changes go on without faults
	Failovers   int           // how many to time before the faults begin
	Experiments bool          // whether the run ends with them

	// Turnover is for a fleet. Its nodes are replaced one by one, so that it stays small and all of its
	// shards keep moving. The faults come in bursts, and an old disk may predate all those moves.
	Turnover bool
}
