package child

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/machine"
)

// controlDescriptor is the child's end of a socket over which the parent passes it one socket for
// each connection. The child exits when the parent's end closes.
const controlDescriptor = 3

// An order is one byte on that socket.
type order byte

const (
	connect        order = iota // it comes with the connection's socket, and perhaps a file
	changePriority              // to idle, or back
)

// gcPercent lets the child's heap, which is mostly large buffers, grow fivefold within its limit.
const gcPercent = 400

// The child's memory is taken off the parent's limit in steps of that limit divided by reserveDivisor,
// and is not given back until the child ends. That keeps changes rare. Each stops all of the parent's
// goroutines, for as long as the slowest takes to stop, which is long if its virtual core is not running.
const reserveDivisor = 12

// A Process is the parent's handle on a child.
type Process struct {
	command *exec.Cmd
	step    int64 // see reserveDivisor
	refused error // why its priority cannot be set

	mu       sync.Mutex
	control  *os.File
	sockets  map[*connection]bool // the open ones
	reserved int64                // of the parent's limit on its heap
	killed   bool
	cores    unix.CPUSet // to which it was last confined
	idle     bool        // its priority
}

func socketPair() (near, far *os.File, err error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	// The parent's end goes through Go's poller. The other blocks its thread.
	err = unix.SetNonblock(ends[0], true)
	near, far = os.NewFile(uintptr(ends[0]), "child"), os.NewFile(uintptr(ends[1]), "parent")
	if err != nil {
		return nil, nil, errors.Join(err, near.Close(), far.Close())
	}
	return near, far, nil
}

// Start runs this binary with the given arguments, which must lead it to call Serve.
func Start(arguments []string) (*Process, error) {
	control, far, err := socketPair()
	if err != nil {
		return nil, err
	}
	defer far.Close()
	p := &Process{step: max(1, debug.SetMemoryLimit(-1)/reserveDivisor), control: control, sockets: make(map[*connection]bool)}
	// This names this process's binary even if an upgrade has replaced the file.
	p.command = &exec.Cmd{Path: "/proc/self/exe", Args: arguments, Stderr: os.Stderr, ExtraFiles: []*os.File{far}}
	if err := p.command.Start(); err != nil {
		return nil, errors.Join(err, control.Close())
	}
	p.refused = setPolicy(p.command.Process.Pid, unix.SCHED_BATCH)
	_ = forEachThread(p.command.Process.Pid, lowerPriority) // if it has died, Check will say so
	return p, nil
}

// Confine limits the child to the last of the parent's cores: to the given part of them, rounded
// down, but at least to one. A sandbox may refuse that, and the child then still works.
func (p *Process) Confine(part float64) {
	var cores unix.CPUSet
	if unix.SchedGetaffinity(os.Getpid(), &cores) != nil {
		return
	}
	cores = lastCores(cores, part)
	p.mu.Lock()
	defer p.mu.Unlock()
	if cores != p.cores && !p.killed {
		p.cores = cores
		_ = forEachThread(p.command.Process.Pid, func(thread int) { _ = unix.SchedSetaffinity(thread, &cores) })
	}
}

// SetIdle gives the child's work idle priority, or ordinary priority again. A sandbox may refuse the first.
func (p *Process) SetIdle(idle bool) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if idle == p.idle || p.killed {
		return nil
	} else if p.refused != nil {
		return p.refused
	}
	if err := p.send(changePriority); err != nil {
		return err
	}
	p.idle = idle
	if !idle {
		// A starved thread may take a second or two to get to Thread.Follow. A privileged parent spares it that.
		_ = forEachThread(p.command.Process.Pid, func(thread int) { _ = setPolicy(thread, unix.SCHED_BATCH) })
	}
	return nil
}

func lastCores(cores unix.CPUSet, part float64) unix.CPUSet {
	const roundingError = 1e-6
	keep := max(1, int(min(part, 1)*float64(cores.Count())+roundingError))
	for core := 0; cores.Count() > keep; core++ {
		cores.Clear(core)
	}
	return cores
}

// Dial opens a connection to the child. If a file is given, the child gets a descriptor of it with the connection.
func (p *Process) Dial(file *os.File) (io.ReadWriteCloser, error) {
	near, far, err := socketPair()
	if err != nil {
		return nil, err
	}
	defer far.Close()
	p.mu.Lock()
	defer p.mu.Unlock()
	if file == nil {
		err = p.send(connect, int(far.Fd()))
	} else {
		err = withDescriptor(file, func(fd int) error { return p.send(connect, int(far.Fd()), fd) })
	}
	if err != nil {
		return nil, errors.Join(err, near.Close())
	}
	socket := &connection{File: near, process: p}
	p.sockets[socket] = true
	return socket, nil
}

// send needs p.mu.
func (p *Process) send(o order, descriptors ...int) error {
	var rights []byte
	if len(descriptors) > 0 {
		rights = unix.UnixRights(descriptors...)
	}
	err := withDescriptor(p.control, func(fd int) error { return unix.Sendmsg(fd, []byte{byte(o)}, rights, nil, unix.MSG_NOSIGNAL) })
	if err != nil && err != unix.EAGAIN { // that one only says that the child is behind
		return errors.Join(ErrGone, err)
	}
	return err
}

// withDescriptor keeps a file open while use runs, and fails if it is closed.
func withDescriptor(file *os.File, use func(fd int) error) (err error) {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) { err = use(int(fd)) }); closed != nil {
		return closed
	}
	return err
}

type connection struct {
	*os.File
	process *Process
}

func (s *connection) Close() error {
	s.process.mu.Lock()
	defer s.process.mu.Unlock()
	delete(s.process.sockets, s)
	return s.File.Close()
}

// Kill ends the child and its connections, and must be called once. It does not wait, because
// a process that is stuck in the kernel may take any time to exit.
func (p *Process) Kill() {
	_ = p.SetIdle(false) // or on busy cores it would keep its memory for long
	_ = p.command.Process.Kill()
	go func() { _ = p.command.Wait() }()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.reserve(0)
	p.killed = true
	_ = p.control.Close()
	for socket := range p.sockets {
		_ = socket.SetDeadline(time.Unix(1, 0))
	}
}

// Check returns how long the child has run, and whether it is alive. It also takes the child's
// memory off the parent's limit, so call it a few times a second.
func (p *Process) Check() (time.Duration, bool) {
	proc, err := procfs.NewProc(p.command.Process.Pid)
	if err != nil {
		return 0, false
	}
	if status, err := proc.NewStatus(); err == nil {
		p.mu.Lock()
		p.reserve(max(p.reserved, (int64(status.RssAnon)/p.step+1)*p.step))
		p.mu.Unlock()
	}
	// Its clock, unlike its ticks, tells a process that gets very little time from one that is stopped.
	const schedulerClock = 2
	var clock unix.Timespec
	stat, err := proc.Stat()
	err = errors.Join(err, unix.ClockGettime(int32(^proc.PID<<3|schedulerClock), &clock))
	return time.Duration(clock.Nano()), err == nil && stat.State != "Z"
}

// reserve needs p.mu.
func (p *Process) reserve(bytes int64) {
	if bytes != p.reserved && !p.killed {
		machine.Current().ReserveHeap(bytes - p.reserved)
		p.reserved = bytes
	}
}

// WantsCPU reports whether some thread of the process is running, waits for a core, or has been stopped.
func (p *Process) WantsCPU() bool {
	threads, _ := procfs.AllThreads(p.command.Process.Pid)
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && (stat.State == "R" || stat.State == "T")
	})
}

// Serve is the child. It calls serve for each connection, on a Thread of its own and with the file that
// Dial was given, and returns when the parent has gone.
// Up to the given number of those threads can run at once, and memory is
// the soft limit on its heap. The caller must be locked to the process's first thread, which cannot end.
func Serve(memory int64, threads int, serve func(*Thread, io.ReadWriteCloser, *os.File)) error {
	// A terminal's signals reach both processes, and the parent decides when this one ends.
	signal.Ignore(unix.SIGINT, unix.SIGTERM)
	// If memory runs out, the kernel should end this process and not the parent.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	debug.SetMemoryLimit(memory)
	debug.SetGCPercent(gcPercent)
	useHugePages(memory)
	// With a thread for each connection, the kernel does all the scheduling.
	runtime.GOMAXPROCS(threads + 1)
	for {
		order, files, err := receive()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		if order == changePriority {
			priorityChanges.Add(1)
			continue
		}
		go onThread(func(t *Thread) {
			defer files[1].Close()
			serve(t, files[0], files[1])
		})
	}
}

// useHugePages asks for huge pages under the first half of a large heap, by growing it once with an object that is
// never touched. Bulk work touches most of its memory only a few times, so a fault for every 4 KB is much of its cost.
func useHugePages(memory int64) {
	const leastBytes, mostBytes = 128 << 20, 1 << 30
	if memory/2 >= leastBytes && !invariant.UnderRaceDetector {
		_ = unix.Madvise(make([]byte, min(memory/2, mostBytes)), unix.MADV_HUGEPAGE)
		debug.FreeOSMemory()
	}
}

// receive returns the parent's next order, or io.EOF when the parent has gone. Files that did not come with it are nil.
func receive() (_ order, files [2]*os.File, _ error) {
	const descriptorBytes = 4
	data, rights := make([]byte, 1), make([]byte, unix.CmsgSpace(len(files)*descriptorBytes))
	n, rightsLength, flags, _, err := unix.Recvmsg(controlDescriptor, data, rights, 0)
	switch {
	case err == unix.EINTR:
		return receive()
	case err != nil:
		return 0, files, err
	case n == 0:
		return 0, files, io.EOF
	case flags&unix.MSG_CTRUNC != 0:
		return 0, files, unix.EMFILE
	}
	messages, err := unix.ParseSocketControlMessage(rights[:rightsLength])
	if len(messages) > 0 {
		var descriptors []int
		descriptors, err = unix.ParseUnixRights(&messages[0])
		for i, descriptor := range descriptors {
			files[i] = os.NewFile(uintptr(descriptor), "parent")
		}
	}
	return order(data[0]), files, err
}

// forEachThread changes a setting of every thread of a process. Later threads inherit it.
func forEachThread(pid int, change func(thread int)) error {
	for done := make(map[int]bool); ; {
		threads, err := procfs.AllThreads(pid)
		threads = slices.DeleteFunc(threads, func(t procfs.Proc) bool { return done[t.PID] })
		if len(threads) == 0 {
			return err
		}
		for _, thread := range threads {
			done[thread.PID] = true
			change(thread.PID)
		}
	}
}

// lowerPriority gives a thread the policy SCHED_BATCH, under which it has its fair share of a core
// but preempts nobody when it wakes. Its disk writes get the lowest ordinary class: not the idle one,
// because the parent's fsync may have to wait for them. A sandbox may refuse either call, and the
// child then still works.
func lowerPriority(thread int) {
	const ioPriorityOfThread, lowestBestEffort = 1, 2<<13 | 7
	_ = setPolicy(thread, unix.SCHED_BATCH)
	_, _, _ = unix.Syscall(unix.SYS_IOPRIO_SET, ioPriorityOfThread, uintptr(thread), lowestBestEffort)
}

func setPolicy(thread int, policy uint32) error {
	inherited, err := unix.SchedGetAttr(thread, 0)
	if err != nil {
		return err
	}
	return unix.SchedSetAttr(thread, &unix.SchedAttr{Policy: policy, Nice: inherited.Nice}, 0)
}
