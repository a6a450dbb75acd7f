// Package history is the record of a torture run: what clients sent, what they got back, and
// the faults that were injected meanwhile. Package check evaluates it.
//
// Two kinds of time appear. A time.Duration is real time since the run began, on
// the checker's own monotonic clock. An int64 is a timestamp that the database
// reported; zero means that it reported none.
package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
)

// A History is everything that the checks may know about a run.
type History struct {
	Seed            uint64
	Lease           time.Duration  // zero if the cluster is someone else's
	FaultFreeUntil  time.Duration  // no node had a fault before this time
	SplitsOnlyUntil time.Duration  // until then, nothing but index changes and splits went on
	Bounds          Bounds         // zero unless time is simulated
	Settled         bool           // it ended with a reading of every key
	Races           map[string]int // how often each rare race was reached
	Files           int            // SSTs that nodes wrote directly from large commits
	Skipped         []string       // the faults that the binary had no hooks for
	Reached         map[string]int // how often each coverage event occurred
	Wanted          []string       // the coverage events that the run must reach to pass

	Transactions  []*Transaction
	Indexes       []*Index
	Audits        []*Audit
	Listings      []*Listing
	LeaseReadings []*LeaseReading
	LeaseStarts   []*LeaseStart
	Faults        []*Fault
	Incidents     []*Incident
	Experiments   []*Experiment
	ReceiptSyncs  []*ReceiptSync `json:",omitempty"`
}

// Bounds are the longest waits that a cluster may cause. They can be judged only in simulated time,
// where nothing but the network, the disks and the database's own timers take any.
type Bounds struct {
	// Write is for a statement on rows that nobody else writes, while nothing but index changes go on.
	Write time.Duration
	// WriteWithReceipt takes its place if the statement ends with a ReceiptSync of its gateway.
	WriteWithReceipt time.Duration
	// Failover is for a write to every shard through a healthy node, when one other node fails.
	Failover time.Duration
}

// A ReceiptSync is one fsync of the receipts of a node's commits, as a simulated disk saw it.
type ReceiptSync struct {
	Span
	Node     int
	AnswerBy time.Duration // a statement that has waited for it is answered by then
}

// A Span is the real time from a request to its answer.
type Span struct {
	Call, Return time.Duration
}

func (s Span) String() string {
	return fmt.Sprintf("%.4f-%.4fs", s.Call.Seconds(), s.Return.Seconds())
}

// Before reports whether s had ended when the other began.
func (s Span) Before(other Span) bool { return s.Return < other.Call }

// Overlaps reports whether the two have a moment in common.
func (s Span) Overlaps(other Span) bool { return !s.Before(other) && !other.Before(s) }

// Length is the time from the request to its answer.
func (s Span) Length() time.Duration { return s.Return - s.Call }

// A Failure is an error as a client saw it.
type Failure struct {
	Code       string // the SQLSTATE, or "" if the connection was lost
	Message    string
	Constraint string `json:",omitempty"`
}

func (f *Failure) String() string { return fmt.Sprintf("%s %q", f.Code, f.Message) }

// A LeaseReading is the nodes' schema leases, as one query of ledgerline.nodes showed them.
type LeaseReading struct {
	Span
	Versions map[int]int64 // of each node that holds a lease
	Unleased []int         `json:",omitempty"`
}

// A LeaseStart is a moment at which etcd had just granted a lease to a node that had none, by the node's log.
type LeaseStart struct {
	Node int
	At   time.Duration
	Left time.Duration // of the lease, which runs from when it was asked for; 0 if that is not known
}

// A Fault is something done to nodes. Its span is the time for which it was
// certainly in force.
type Fault struct {
	Span
	Kind   string
	Nodes  []int
	Detail string `json:",omitempty"`
	// Outage, for a Failover, is the longest time in which another node could not write to every shard.
	Outage time.Duration `json:",omitempty"`
}

// CutEtcd is the kind of fault during which a node cannot renew its lease.
const CutEtcd = "cut-etcd"

// Freeze is the kind of fault that stops machines together with their clocks.
const Freeze = "freeze"

// KillAll is the kind of fault in which every node is down.
const KillAll = "kill-all"

// CleanStop is the kind of fault that begins when a node has shut itself down.
const CleanStop = "stop"

// Restart is the kind of fault that lasts from a SIGTERM until the node is ready
// again, while nothing else is wrong with any node.
const Restart = "rolling-restart"

// Failover is the kind of fault in which one node is down or out of reach, while nothing else is
// wrong with any node.
const Failover = "failover"

// An Incident is something wrong that needs no other record to show it, such as
// a panic or a job that never ends.
type Incident struct {
	At     time.Duration
	Check  string
	Detail string
}

// A Recorder collects a History from many goroutines.
type Recorder struct {
	began   time.Time
	mutex   sync.Mutex
	history History
}

// NewRecorder starts the clock of a run.
func NewRecorder() *Recorder {
	return &Recorder{began: time.Now(), history: History{Reached: map[string]int{}}}
}

// Now returns the real time since the run began.
func (r *Recorder) Now() time.Duration { return time.Since(r.began) }

// At returns how long after the run's beginning a moment was.
func (r *Recorder) At(moment time.Time) time.Duration { return moment.Sub(r.began) }

// Add records an event, which must be of a type that History lists.
func (r *Recorder) Add(event any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	h := &r.history
	switch event := event.(type) {
	case *Transaction:
		h.Transactions = append(h.Transactions, event)
	case *Index:
		h.Indexes = append(h.Indexes, event)
	case *Audit:
		h.Audits = append(h.Audits, event)
	case *Listing:
		h.Listings = append(h.Listings, event)
	case *LeaseReading:
		h.LeaseReadings = append(h.LeaseReadings, event)
	case *LeaseStart:
		h.LeaseStarts = append(h.LeaseStarts, event)
	case *Fault:
		h.Faults = append(h.Faults, event)
	case *Incident:
		h.Incidents = append(h.Incidents, event)
	case *Experiment:
		h.Experiments = append(h.Experiments, event)
	default:
		panic(fmt.Sprintf("a history holds no %T", event))
	}
}

// Incident records an Incident that was noticed just now.
func (r *Recorder) Incident(check, format string, args ...any) {
	r.Add(&Incident{At: r.Now(), Check: check, Detail: fmt.Sprintf(format, args...)})
}

// Count adds to the count of a coverage event.
func (r *Recorder) Count(what string, times int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if times > 0 {
		r.history.Reached[what] += times
	}
}

// History returns the record, once all who add to it have stopped.
func (r *Recorder) History() *History { return &r.history }

// Save writes the history as compressed JSON.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressed := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(compressed).Encode(h), compressed.Close(), file.Close())
}

// Load reads what Save wrote.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	plain, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	h := new(History)
	return h, json.NewDecoder(plain).Decode(h)
}
