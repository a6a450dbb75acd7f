//go:build simulation

package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"runtime/debug"
	"strings"
	"time"

	"ledgerline/internal/tools/torture"
)

func main() {
	seed := flag.Uint64("seed", 1, "the seed")
	dir := flag.String("dir", "", "an empty `directory` for the nodes' files and logs, and the history")
	without := flag.String("without", "", "`safeguards` to switch off, with commas between them")
	with := flag.String("with", "", "`variants` and kinds of fault to add to the seed's, with commas between them")
	flag.BoolVar(&runtime.SimPrintTurns, "turns", false, "print each turn of each goroutine")
	stopAfter := flag.Duration("stop-after", 0, "print all stacks at this simulated time, and exit")
	matching := flag.String("matching", "", "run the seed only if its description matches this regular `expression`")
	flag.Parse()
	// The nodes' paths may be in their messages, so they are the same in every run.
	must(0, os.Chdir(*dir))
	coverage := os.Getenv("GOCOVERDIR")
	os.Clearenv()
	os.Setenv("GOCOVERDIR", coverage)
	os.Setenv("PWD", "/proc/self/cwd")
	debug.SetGCPercent(200)
	debug.SetMemoryLimit(3 << 30)

	d := drawDesign(*seed)
	if *with != "" {
		d.add(strings.Split(*with, ","))
	}
	if !regexp.MustCompile(*matching).MatchString(d.String()) {
		fmt.Println("skipped")
		return
	}
	d.Simulation.Bounds = d.bounds()
	w := newWorld(*seed, d.hardware)
	w.upgrade, d.Simulation.Attach = d.upgrade, w.attach
	d.Dir, d.Simulation.Launcher, d.Simulation.Machines = filepath.Join(must(os.Getwd()), "run"), w, w
	if *without != "" {
		d.Switches = append(d.Switches, strings.Split(*without, ",")...)
	}
	began := time.Now()
	if *stopAfter > 0 {
		w.stopAt = began.Add(*stopAfter)
	}
	report, err := torture.Run(context.Background(), d.Config)
	w.record(0, 0, fmt.Append(nil, rand.Uint64())) // which stands for every choice of the scheduler
	heading := fmt.Sprintf("seed %d trace %016x", *seed, w.trace.Sum64())
	if err != nil {
		fmt.Printf("%s FAILED: %v\n  start: %v\n", heading, d, err)
		os.Exit(1)
	}
	result := "passed"
	if len(report.Violations) > 0 {
		result = "FAILED"
	}
	fmt.Printf("%s %s: %d faults, %d schema changes, %d transactions, %.0f s; longest write %v, with a receipt %v, failover %v; %v\n",
		heading, result, report.Faults, report.Changes, report.Transactions, time.Since(began).Seconds(),
		report.Longest.Write.Round(10*time.Microsecond), report.Longest.WriteWithReceipt.Round(10*time.Microsecond),
		report.Longest.Failover.Round(time.Millisecond), d)
	for _, violation := range report.Violations {
		fmt.Println(" ", violation)
	}
	if len(report.Violations) > 0 {
		os.Exit(1)
	}
}
