//go:build faults

package fault

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"

	"ledgerline/internal/base/machine"
)

var (
	// points maps a name to its *point.
	points machine.Local[sync.Map]
	// switches holds the names that are on.
	switches = machine.NewLocal(func(on *sync.Map) {
		for name := range strings.SplitSeq(machine.Current().Getenv(Variable), ",") {
			on.Store(name, true)
		}
	})
)

type point struct {
	mu      sync.Mutex
	state   State
	action  Action
	release chan struct{} // closed and replaced by Pass
}

func pointNamed(name string) *point {
	p, ok := points.Get().Load(name)
	if !ok {
		action := Pass
		if On("hold/" + name) {
			action = Hold
		}
		p, _ = points.Get().LoadOrStore(name, &point{action: action, release: make(chan struct{})})
	}
	return p.(*point)
}

// Reach marks a point that a test may count, hold, or stop the process at.
func Reach(point string) { obey(pointNamed(point).hit()) }

// Then is Reach followed by next, for a goroutine that must not block. If a test holds the point,
// next runs on another goroutine after the release.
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
	case Panic:
		panic("the switch fault.Panic is on")
	case Pause:
		machine.Current().Pause()
	case Kill:
		machine.Current().Kill()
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
	if action != Hold && action != Panic {
		p.action = Pass
	}
	return action, p.release
}

// On reports whether a test has switched the named fault on.
func On(name string) bool {
	_, on := switches.Get().Load(name)
	return on
}

// Register adds the endpoints that steer faults.
func Register(mux *http.ServeMux) {
	mux.HandleFunc("GET /fault/points/{name...}", reportPoint)
	mux.HandleFunc("PUT /fault/points/{name...}", steerPoint)
	mux.HandleFunc("PUT /fault/switches/{name...}", func(_ http.ResponseWriter, r *http.Request) {
		switches.Get().Store(r.PathValue("name"), true)
	})
	mux.HandleFunc("DELETE /fault/switches/{name...}", func(_ http.ResponseWriter, r *http.Request) {
		switches.Get().Delete(r.PathValue("name"))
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
	case Hold, HoldNext, Pause, Kill, Panic:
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

// Switches returns the names of the faults that are on, for a child process to Adopt.
func Switches() (names []string) {
	for name := range switches.Get().Range {
		names = append(names, name.(string))
	}
	return names
}

// Adopt switches the named faults on, and all others off.
func Adopt(names []string) {
	for _, name := range names {
		switches.Get().Store(name, true)
	}
	for name := range switches.Get().Range {
		if !slices.Contains(names, name.(string)) {
			switches.Get().Delete(name)
		}
	}
}
