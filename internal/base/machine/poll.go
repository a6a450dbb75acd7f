package machine

import (
	"os"
	"runtime"
	"sync"
)

// selfPipe is opened on first use.
var selfPipe struct {
	sync.Mutex
	in, out *os.File
}

// AwaitPoll implements Processors. It parks on a pipe to which it has just written, so only the poller can
// wake it. A process that is out of descriptors merely yields.
func (Host) AwaitPoll() {
	defer runtime.Gosched()
	p := &selfPipe
	p.Lock()
	defer p.Unlock()
	if p.in == nil {
		p.in, p.out, _ = os.Pipe()
	}
	raw, err := p.in.SyscallConn()
	if err != nil {
		return
	}
	var token [1]byte
	written := 0
	_ = raw.Read(func(uintptr) (done bool) {
		if written > 0 {
			return true
		}
		written, _ = p.out.Write(token[:])
		return written == 0
	})
	_, _ = p.in.Read(token[:written])
}
