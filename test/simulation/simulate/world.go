//go:build simulation

package main

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"ledgerline/internal/base/machine"
	"ledgerline/internal/storage/disk"
	"ledgerline/internal/tools/torture/history"
)

// firstPort is the port of the first node. Nothing listens on it in the real world.
const firstPort = 7001

// A world is all the machines of a simulation, and the network between them. Only one goroutine
// runs at a time, and none is preempted in this package, so nothing here takes a lock for its data.
type world struct {
	hardware
	hosts     []*host // by node ID; the checker's is the first
	processes int
	conns     int
	trace     *xxhash.Digest
	recorder  *history.Recorder
	upgrade   bool      // each machine's first process supports only the previous format version
	stopAt    time.Time // when to print all stacks, and exit
}

// hardware is what a seed decides about the machines.
type hardware struct {
	delay         time.Duration // the most that a message takes; the least is a quarter of it
	sync          time.Duration // likewise for an fsync
	socketBytes   int           // how much a connection holds before its writer blocks
	powerCutShare float64       // of the kills
	preemptOneIn  uint32        // see runtime.SimProcess
}

// A host is one machine.
type host struct {
	world    *world
	id       int
	cores    int
	booted   time.Time // when its raw clock read zero
	launched bool
	off      bool
	process  *process // the latest

	listener *listener
	links    map[int]*link // to other hosts, by their IDs
	orphans  []*conn       // the other ends of the connections that a power cut took
	unsynced []*inode
}

// newWorld replaces the network, the disks and the sources of randomness of the whole program.
// The caller becomes the checker's process.
func newWorld(seed uint64, h hardware) *world {
	runtime.SimSeed(seed)
	w := &world{hardware: h, trace: xxhash.New(), stopAt: never}
	checker := newProcess(w.host(0))
	checker.host.process = checker
	runtime.SimCurrent().Owner = checker

	machine.Current = func() *machine.Simulated { return &current().simulated }
	net.SimDial = func(ctx context.Context, address string) (net.Conn, error) { return current().Dial(ctx, address) }
	os.SimFiles, syscall.SimSync = fileHooks{}, syncFile
	disk.FS = unlockedFS{disk.FS}
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	cryptorand.Reader = rand.NewChaCha8(key)
	log.SetOutput(processLog{})
	log.SetFlags(log.Ltime | log.Lmicroseconds | log.LUTC)
	return w
}

func (w *world) attach(r *history.Recorder) { w.recorder = r }

// processLog writes to the log of the caller's process.
type processLog struct{}

func (processLog) Write(line []byte) (int, error) { return current().log.Write(line) }

func (w *world) host(id int) *host {
	for len(w.hosts) <= id {
		h := &host{world: w, id: len(w.hosts), cores: 1 << rand.N(4), links: map[int]*link{}}
		h.booted = time.Now().Add(-time.Second - rand.N(time.Hour))
		w.hosts = append(w.hosts, h)
	}
	return w.hosts[id]
}

func (w *world) hostAt(address string) *host {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil || resolved.Port < firstPort {
		panic("no simulated machine has the address " + address)
	}
	return w.host(resolved.Port - firstPort + 1)
}

// powerOn restarts the machine's raw clock at some other reading, if the power was off.
func (h *host) powerOn() {
	if h.off {
		h.off, h.booted = false, time.Now().Add(-time.Second-rand.N(time.Hour))
		h.resetOrphans()
	}
}

func (h *host) powerOff() {
	h.off = true
	h.loseUnsynced()
}

// record adds an event to the trace, together with its time.
func (w *world) record(from, to int, data []byte) {
	if time.Now().After(w.stopAt) {
		debug.SetTraceback("all")
		panic("stopped as asked")
	}
	var header [16]byte
	binary.LittleEndian.PutUint64(header[:], uint64(time.Now().UnixNano()))
	binary.LittleEndian.PutUint64(header[8:], uint64(from)<<32|uint64(to))
	w.trace.Write(header[:])
	w.trace.Write(data)
}

// upTo returns a duration from a quarter of d to d.
func upTo(d time.Duration) time.Duration { return d/4 + rand.N(d-d/4) }

// StopClocks implements nemesis.Machines. The node is paused, so the raw clock need only be set back before it wakes.
// Go's timers, on which no rule rests, go on: those that fall due meanwhile fire at once.
func (w *world) StopClocks(id int) (restart func()) {
	h, stopped := w.host(id), time.Now()
	frozen := h.process
	return func() {
		if h.process == frozen { // else the machine has been restarted
			h.booted = h.booted.Add(time.Since(stopped))
		}
	}
}

// Stall implements nemesis.Machines.
func (w *world) Stall(id int, longest time.Duration) (end func()) {
	const oneIn = 200
	p := &w.host(id).process.scheduled
	p.StallOneIn, p.StallNanoseconds = oneIn, uint32(longest)
	return func() { p.StallOneIn = 0 }
}
