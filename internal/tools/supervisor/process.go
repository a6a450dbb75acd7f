package supervisor

import (
	"errors"
	"os"
	"runtime"
	"syscall"
)

// A Launcher starts the processes of nodes. The simulation has one of its own.
type Launcher interface {
	Launch(argv, env []string, log *os.File) (Process, error)
}

// A Process is one that a Launcher has started.
type Process interface {
	PID() int
	// Signal does nothing if the process has ended.
	Signal(syscall.Signal)
	// Wait returns when the process next pauses, or when it ends.
	Wait() (syscall.WaitStatus, error)
}

// kernel launches real processes.
type kernel struct{}

type realProcess struct {
	process *os.Process
	pid     int
	ended   chan struct{}
}

func (kernel) Launch(argv, env []string, log *os.File) (Process, error) {
	p, forked := &realProcess{ended: make(chan struct{})}, make(chan error)
	go func() {
		// The kernel kills the child when the thread that forked it ends, so
		// that thread is kept for as long as the child lives.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread() // otherwise the thread would end, and kill any child that it forked earlier
		var err error
		p.process, err = os.StartProcess(argv[0], argv, &os.ProcAttr{Env: env, Files: []*os.File{nil, log, log}, Sys: DieWithParent()})
		forked <- err
		if err == nil {
			<-p.ended
		}
	}()
	if err := <-forked; err != nil {
		return nil, err
	}
	p.pid = p.process.Pid
	return p, nil
}

func (p *realProcess) PID() int { return p.pid }

func (p *realProcess) Signal(signal syscall.Signal) { _ = p.process.Signal(signal) }

// Wait does not use os.Process.Wait, which misses pauses.
func (p *realProcess) Wait() (status syscall.WaitStatus, err error) {
	for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
		_, err = syscall.Wait4(p.pid, &status, syscall.WUNTRACED, nil)
	}
	if err != nil || !status.Stopped() {
		_ = p.process.Release()
		close(p.ended)
	}
	return status, err
}
