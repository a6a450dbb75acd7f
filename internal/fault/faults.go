//go:build faults

package fault

import (
	"encoding/json"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"
)

var (
	points   sync.Map // name to *point
	switches sync.Map // the names that are on
)

func init() {
	for name := range strings.SplitSeq(os.Getenv(Variable), ",") {
		switches.Store(name, true)
	}
}

type point struct {
	mu      sync.Mutex
	state   State
	action  Action
	release chan struct{} // closed and replaced by Pass
}

func pointNamed(name string) *point {
	p, ok := points.Load(name)
	if !ok {
		p, _ = points.LoadOrStore(name, &point{action: Pass, release: make(chan struct{})})
	}
	return p.(*point)
}

// Reach marks a point that a test may count, hold, or stop the process at.
func Reach(point string) { obey(pointNamed(point).hit()) }

// Then is Reach followed by next, for a goroutine that must not be held. If a test
// holds the point, next is left to another.
func Then(point string, next func()) {
	action, release := pointNamed(point).hit()
	if action == Hold || action == HoldNext {
		go func() { <-release; next() }()
		return
	}
	obey(action, release)
	next()
}

func obey(action Action, release <-chan struct{}) {
	switch action {
	case Hold, HoldNext:
		<-release
	case Pause:
		// A signal takes effect a moment after it is sent. Waiting for the
		// one that ends the pause keeps this goroutine on the point.
		resumed := make(chan os.Signal, 1)
		signal.Notify(resumed, syscall.SIGCONT)
		defer signal.Stop(resumed)
		_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP)
		<-resumed
	case Kill:
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
		select {}
	}
}

func (p *point) hit() (Action, <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	action := p.action
	p.state.Hits++
	if action == Hold || action == HoldNext {
		p.state.Held++
	}
	if action != Hold {
		p.action = Pass
	}
	return action, p.release
}

// On reports whether a test has switched the named fault on.
func On(name string) bool {
	_, on := switches.Load(name)
	return on
}

// Register adds the endpoints that steer faults.
func Register(mux *http.ServeMux) {
	mux.HandleFunc("GET /fault/points/{name...}", reportPoint)
	mux.HandleFunc("PUT /fault/points/{name...}", steerPoint)
	mux.HandleFunc("PUT /fault/switches/{name...}", func(_ http.ResponseWriter, r *http.Request) {
		switches.Store(r.PathValue("name"), true)
	})
	mux.HandleFunc("DELETE /fault/switches/{name...}", func(_ http.ResponseWriter, r *http.Request) {
		switches.Delete(r.PathValue("name"))
	})
}

func reportPoint(w http.ResponseWriter, r *http.Request) {
	p := pointNamed(r.PathValue("name"))
	p.mu.Lock()
	state := p.state
	p.mu.Unlock()
	_ = json.NewEncoder(w).Encode(state)
}

func steerPoint(w http.ResponseWriter, r *http.Request) {
	p := pointNamed(r.PathValue("name"))
	p.mu.Lock()
	defer p.mu.Unlock()
	switch action := Action(r.FormValue("do")); action {
	case Pass:
		close(p.release)
		p.action, p.release, p.state.Held = Pass, make(chan struct{}), 0
	case Hold, HoldNext, Pause, Kill:
		// Answer first. Once the lock is free, the process may stop or die.
		w.Header().Set("Content-Length", "0")
		_ = http.NewResponseController(w).Flush()
		p.action = action
	default:
		http.Error(w, "unknown action", http.StatusBadRequest)
	}
}

// Enabled lets a caller skip work, such as building a name, that only a fault needs.
const Enabled = true
