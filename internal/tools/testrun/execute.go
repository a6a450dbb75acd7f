package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/tier"
)

// execute runs a test, and passes its events to out. Whatever goes wrong fails the test.
func (b *builds) execute(r run, queued func(bool), out *output) measurement {
	race := r.race != ""
	command := exec.Command(filepath.Join(b.dir, "test2json"), "-t", "-p", r.pkg(), b.testBinary(r.dir, race),
		"-test.v=test2json", "-test.paniconexit0", "-test.run=^"+r.name+"$", "-test.timeout="+timeout.String())
	command.Dir, command.Stderr = r.dir, os.Stderr
	command.Env = append(command.Environ(),
		tier.Variable+"=1",
		testcluster.BinaryVariable+"="+b.servers[race],
		testcluster.CoresVariable+"="+fmt.Sprint(r.busyCores()),
		testcluster.TimeoutVariable+"="+(*turnTimeout*time.Duration(r.times(raceSeconds))).String())
	counters := filepath.Join(b.dir, filepath.Base(r.dir)+"."+r.name)
	var err error
	if b.cover {
		command.Env = append(command.Env, "GOCOVERDIR="+counters)
		err = os.Mkdir(counters, 0o700)
		defer os.RemoveAll(counters)
	}
	w := watcher{name: r.name, queued: queued, turns: map[string]time.Time{}}
	err = errors.Join(err, w.watch(command))
	m := w.measurement(command.ProcessState)
	if b.cover && err == nil {
		m.blocks, err = b.reachedBlocks(counters)
	}
	out.add(r, w.events, m.used, err)
	return m
}

// An event is a line of "go test -json".
type event struct {
	Time       time.Time
	Action     string
	Package    string
	Test       string `json:",omitempty"`
	Output     string `json:",omitempty"`
	Key, Value string `json:",omitempty"` // of an attribute
}

// A watcher follows the events of one test's process.
type watcher struct {
	name   string
	queued func(bool)
	events []event

	turns        map[string]time.Time // when the tests that hold a turn got it
	held         time.Duration        // the sum of the turns that have ended
	began, ended time.Time
	parallel     bool
	saidPass     bool // test2json reports a pass also for a test whose process has exited with 0 halfway
}

func (w *watcher) watch(command *exec.Cmd) error {
	stdout, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	for lines := json.NewDecoder(stdout); err == nil; {
		var e event
		if err = lines.Decode(&e); err == nil {
			w.note(e)
		}
	}
	if err == io.EOF {
		err = nil
	}
	_ = stdout.Close()
	err = errors.Join(err, command.Wait())
	if err == nil && (w.ended.IsZero() || !w.saidPass) {
		return errors.New("the test has not run to its end")
	}
	return err
}

func (w *watcher) note(e event) {
	w.events = append(w.events, e)
	switch {
	case e.Action == "run" && e.Test == w.name:
		w.began = e.Time
	case e.Action == "pause" && e.Test == w.name:
		w.parallel = true
	case e.Test == "" && e.Output == "PASS\n":
		w.saidPass = true
	case e.Key == tier.QueuedAttribute:
		w.queued(true)
	case e.Key == tier.TurnAttribute:
		w.queued(false)
		if len(w.turns) == 0 && w.held == 0 {
			w.began = e.Time
		}
		w.turns[e.Test] = e.Time
	case e.Action == "pass" || e.Action == "fail" || e.Action == "skip":
		if since, ok := w.turns[e.Test]; ok {
			w.held += e.Time.Sub(since)
		}
		if e.Test == w.name {
			w.ended = e.Time
		}
	}
}

// measurement takes the CPU time of the process, which includes that of every child that has been waited for.
func (w *watcher) measurement(process *os.ProcessState) (m measurement) {
	m.wall, m.serial = w.ended.Sub(w.began).Seconds(), !w.parallel
	if process != nil {
		m.used = (process.UserTime() + process.SystemTime()).Seconds()
	}
	if w.held > 0 {
		m.cores = m.used / w.held.Seconds()
	}
	return m
}

// An output joins the events of all processes, as if each package had had one.
type output struct {
	mu     sync.Mutex
	lines  *json.Encoder
	passed map[string]bool // by package
}

func newOutput(to io.Writer) *output {
	return &output{lines: json.NewEncoder(to), passed: map[string]bool{}}
}

func (o *output) add(r run, events []event, cpu float64, failure error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	passed, seen := o.passed[r.pkg()]
	o.passed[r.pkg()] = (passed || !seen) && failure == nil
	for _, e := range events {
		if e.Test == "" && e.Action == "output" && failure != nil && !strings.HasPrefix(e.Output, "FAIL") {
			e.Test = r.name // such as a race after the test's end
		}
		if e.Test != "" {
			o.write(e)
		}
	}
	last := event{Time: time.Now(), Action: "output", Package: r.pkg(), Test: r.name, Output: fmt.Sprintf(tier.CPUTimeFormat, cpu)}
	o.write(last)
	if failure != nil {
		load, _ := os.ReadFile("/proc/loadavg")
		last.Output = fmt.Sprintf("testrun: %v; the machine's load was %s\n", failure, strings.TrimSpace(string(load)))
		o.write(last)
		last.Action, last.Output = "fail", ""
		o.write(last)
	}
}

// finish ends each package, and says whether all have passed.
func (o *output) finish() (passed bool) {
	passed = true
	for _, pkg := range slices.Sorted(maps.Keys(o.passed)) {
		action, line := "pass", "ok  \t"
		if !o.passed[pkg] {
			action, line, passed = "fail", "FAIL\t", false
		}
		o.write(event{Time: time.Now(), Action: "output", Package: pkg, Output: line + pkg + "\n"})
		o.write(event{Time: time.Now(), Action: action, Package: pkg})
	}
	return passed
}

// write need not report an error, since a closed standard output ends the process.
func (o *output) write(e event) { _ = o.lines.Encode(e) }
