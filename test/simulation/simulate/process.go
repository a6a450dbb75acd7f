//go:build simulation

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/machine"
	"ledgerline/internal/node"
	"ledgerline/internal/tools/supervisor"
)

// A process is one run of one node, from its start to its death, and is the machine.Machine that
// the node sees. The checker is a process too, which never ends.
type process struct {
	simulated machine.Simulated
	scheduled runtime.SimProcess
	host      *host
	child     *child
	env       []string
	log       io.Writer

	terminate     context.CancelFunc
	paused, ended bool

	conns map[int]*conn // by their number
}

// maxStatuses is more pauses than can happen before the supervisor next gets a turn.
const maxStatuses = 64

func newProcess(h *host) *process {
	p := &process{host: h, log: os.Stderr, conns: map[int]*conn{}}
	p.simulated.Machine, p.scheduled.Owner = p, p
	return p
}

// current returns the calling goroutine's process. The runtime's own goroutines, such as the one
// that runs finalizers, have none.
func current() *process {
	if scheduled := runtime.SimCurrent(); scheduled != nil {
		p, _ := scheduled.Owner.(*process)
		return p
	}
	return nil
}

// Launch implements supervisor.Launcher.
func (w *world) Launch(argv, env []string, log *os.File) (supervisor.Process, error) {
	config, err := parseFlags(argv[2:])
	if err != nil {
		return nil, err
	}
	h := w.hostAt(config.Listen)
	h.powerOn()
	if w.upgrade && !h.launched {
		env = slices.Clone(env)
		env[slices.IndexFunc(env, func(setting string) bool { return strings.HasPrefix(setting, fault.Variable+"=") })] += ",version.last"
	}
	h.launched = true
	w.processes++
	child := &child{pid: w.processes, statuses: make(chan syscall.WaitStatus, maxStatuses)}
	child.exec(h, config, env, log)
	return child, nil
}

func parseFlags(arguments []string) (node.Config, error) {
	config := node.Config{MoveRate: node.DefaultMoveRate, Memory: 1 << 30}
	flags := pflag.NewFlagSet("start", pflag.ContinueOnError)
	flags.StringVar(&config.Dir, "dir", "", "")
	flags.StringVar(&config.Listen, "listen", "", "")
	flags.StringSliceVar(&config.Join, "join", nil, "")
	flags.IntVar(&config.Shards, "shards", 0, "")
	flags.DurationVar(&config.LeasePeriod, "lease", 0, "")
	flags.DurationVar(&config.Retention, "retention", 0, "")
	flags.DurationVar(&config.DeadAfter, "dead-after", 0, "")
	flags.String("memory", "", "") // the checker always asks for 1GB
	return config, flags.Parse(arguments)
}

// A child is what the supervisor has started. It outlasts a process when the node replaces its
// own, as the command does by exec.
type child struct {
	pid      int
	process  *process
	statuses chan syscall.WaitStatus // each pause, and then the end
}

func (c *child) exec(h *host, config node.Config, env []string, log io.Writer) {
	p := newProcess(h)
	p.child, p.env, p.log = c, env, log
	p.scheduled.Name = fmt.Sprint("node ", h.id)
	p.scheduled.PreemptOneIn = h.world.preemptOneIn
	c.process, h.process = p, p
	ctx, terminate := context.WithCancel(context.Background())
	p.terminate = terminate
	p.scheduled.Go(func() {
		err := node.Run(ctx, config)
		if err != nil {
			fmt.Fprintln(log, "ledgerline:", err)
		}
		p.end(false)
		switch {
		case errors.Is(err, node.ErrRestart) && ctx.Err() == nil:
			c.exec(h, config, env, log)
		case err != nil:
			c.statuses <- 1 << 8 // the exit status 1
		default:
			c.statuses <- 0
		}
	})
}

// PID implements supervisor.Process.
func (c *child) PID() int { return c.pid }

// Wait implements supervisor.Process.
func (c *child) Wait() (syscall.WaitStatus, error) { return <-c.statuses, nil }

// Signal implements supervisor.Process.
func (c *child) Signal(signal syscall.Signal) {
	switch p := c.process; {
	case p.ended:
	case signal == syscall.SIGKILL:
		// One draw decides both, and half of the kills that leave the power on stand for a failed sync.
		draw, powerCutShare := rand.Float64(), p.host.world.powerCutShare
		if draw >= (1+powerCutShare)/2 {
			p.host.failSyncs()
		}
		p.end(draw < powerCutShare)
		c.statuses <- syscall.WaitStatus(signal)
	case signal == syscall.SIGTERM:
		p.terminate()
	case signal == syscall.SIGSTOP && !p.paused:
		p.paused = true
		p.scheduled.Pause()
		c.statuses <- syscall.WaitStatus(signal)<<8 | 0x7f
	case signal == syscall.SIGCONT:
		p.paused = false
		p.scheduled.Resume()
	}
}

// end does what the kernel does when a process ends, or what happens instead if the power fails.
func (p *process) end(powerCut bool) {
	p.ended = true
	p.scheduled.Kill()
	p.scheduled.Name = "a dead process"
	p.closeFiles()
	if powerCut {
		p.host.powerOff()
	}
	p.closeSockets(powerCut)
}

// RawNanoseconds implements machine.Clock.
func (p *process) RawNanoseconds() int64 { return int64(time.Since(p.host.booted)) }

// ReadClocks implements machine.Clock.
func (*process) ReadClocks() machine.Clocks { return machine.Clocks{} }

// SleepPrecisely implements machine.Clock.
func (*process) SleepPrecisely(ctx context.Context, d time.Duration) bool { return async.Sleep(ctx, d) }

// Cores implements machine.Processors. Computing takes no simulated time, so the other signals
// are those of an idle machine.
func (p *process) Cores() int { return p.host.cores }

func (*process) ProcessTime() time.Duration                     { return 0 }
func (*process) CPUQuota() (float64, time.Duration)             { return 0, 0 }
func (*process) CoreSeconds() (taken, idle float64)             { return 0, 0 }
func (*process) Runnable() int                                  { return 0 }
func (*process) SchedulingLatencies() *metrics.Float64Histogram { return new(metrics.Float64Histogram) }
func (*process) AwaitPoll()                                     { runtime.Gosched() }
func (*process) OfferCore()                                     {}
func (*process) Heap() machine.Heap                             { return machine.Heap{} }
func (*process) ReserveHeap(int64)                              {}

// Getenv implements machine.Process.
func (p *process) Getenv(name string) string {
	for _, setting := range p.env {
		if value, found := strings.CutPrefix(setting, name+"="); found {
			return value
		}
	}
	return ""
}

// Pause implements machine.Process.
func (p *process) Pause() {
	p.child.Signal(syscall.SIGSTOP)
	runtime.Gosched()
}

// Kill implements machine.Process.
func (p *process) Kill() {
	p.child.Signal(syscall.SIGKILL)
	select {}
}
