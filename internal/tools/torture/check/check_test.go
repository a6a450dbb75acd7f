package check

import (
	"slices"
	"testing"
	"time"

	. "ledgerline/internal/tools/torture/history"
)

// In these histories a timestamp is 100 times the real time, in seconds.

func span(call, end float64) Span {
	return Span{Call: time.Duration(call * float64(time.Second)), Return: time.Duration(end * float64(time.Second))}
}

func at(seconds float64) int64 { return int64(seconds * 100) }

// wrote is a statement that was returned a log.
func wrote(kind Kind, key int, token int64, log Log) *Step {
	return &Step{Kind: kind, Keys: []int{key}, Token: token, Answered: true, Rows: []Row{{Key: key, Log: log}}}
}

// saw is a read of the keys 0, 1 and so on.
func saw(snapshot float64, logs ...Log) *Step {
	step := &Step{Kind: Read, Answered: true, Snapshot: at(snapshot)}
	for key, log := range logs {
		step.Keys = append(step.Keys, key)
		if log != "" {
			step.Rows = append(step.Rows, Row{Key: key, Log: log})
		}
	}
	return step
}

// block is a transaction that committed, at the given time if it wrote.
func block(level Level, s Span, commit float64, steps ...*Step) *Transaction {
	for _, step := range steps {
		step.Span = s
	}
	return &Transaction{Span: s, Node: 1, Level: level, Block: true, Steps: steps, Outcome: Committed, Commit: at(commit)}
}

// during is a transaction that takes most of one second.
func during(second float64, steps ...*Step) *Transaction {
	t := block(ReadCommitted, span(second, second+0.9), 0, steps...)
	if steps[0].Kind.Writes() {
		t.Commit = at(second + 0.5)
	}
	return t
}

func failed(t *Transaction, failure Failure) *Transaction {
	t.Outcome, t.Commit, t.Failure = NotWritten, 0, &failure
	if failure.Lost() {
		t.Outcome = Unknown
	}
	return t
}

func unanswered(step *Step) *Step {
	step.Answered, step.Rows = false, nil
	return step
}

func unseen(step *Step) *Step {
	step.Unseen = true
	return unanswered(step)
}

func holding(u int, step *Step) *Step {
	step.Rows[0].U = u
	return step
}

// after returns a history that begins with the rows 0 and 1, both "1,".
func after(transactions ...*Transaction) History {
	first := during(1, wrote(Insert, 0, 1, "1,"), wrote(Insert, 1, 1, "1,"))
	return History{Settled: true, Lease: 2 * time.Second, Transactions: append([]*Transaction{first}, transactions...)}
}

func with(h History, change func(*History)) History {
	change(&h)
	return h
}

func lostUpserts() *Transaction {
	return failed(during(2, unanswered(wrote(Upsert, 0, 2, "")), unanswered(wrote(Upsert, 1, 2, ""))), Failure{})
}

func lostDelete(life int64) *Transaction {
	return failed(during(2, &Step{Kind: Delete, Keys: []int{0}, Token: 9, Life: life}), Failure{Code: "40003"})
}

func writeSkew(level Level) History {
	return after(
		block(level, span(2, 3), 2.5, saw(2, "1,", "1,"), wrote(Update, 0, 2, "1,2,")),
		block(level, span(2, 3), 2.6, saw(2, "1,", "1,"), wrote(Update, 1, 3, "1,3,")))
}

func readSkew(level Level) History {
	early, late := saw(0, "1,"), &Step{Kind: Read, Keys: []int{1}, Answered: true, Rows: []Row{{Key: 1, Log: "1,2,"}}}
	return after(during(2, wrote(Update, 0, 2, "1,2,"), wrote(Update, 1, 2, "1,2,")), block(level, span(2, 3), 0, early, late))
}

func indexed(index Index, listings ...*Listing) History {
	index.Name = "i"
	return History{Indexes: []*Index{&index}, Listings: listings}
}

func refusedBy(create Change) History {
	h := after(failed(during(5, unanswered(wrote(Update, 0, 2, ""))), Failure{Code: "23505", Constraint: "i"}))
	h.Indexes = indexed(Index{Duplicates: Sometimes, Create: create}).Indexes
	return h
}

func cutOff(transactions ...*Transaction) History {
	return with(after(transactions...), func(h *History) { h.Faults = []*Fault{{Span: span(2, 9), Kind: CutEtcd, Nodes: []int{1}}} })
}

func onNode(id int, t *Transaction) *Transaction {
	t.Node = id
	return t
}

var (
	built             = Change{Span: span(1, 2), Done: true, Status: "done"}
	failedOnDuplicate = Change{Span: span(1, 9), Status: "failed", JobError: "no (SQLSTATE 23505)"}
)

var histories = []struct {
	name    string
	history History
	want    []string // the checks that fail, in alphabetical order
}{
	{"a row's life", after(
		during(2, wrote(Update, 0, 2, "1,2,"), saw(2.1, "1,2,", "1,")), during(3, saw(3, "1,2,", "1,")),
		during(4, wrote(Delete, 0, 3, "1,2,")), during(5, saw(5, "", "1,")),
		during(6, wrote(Upsert, 0, 4, "4,")), during(7, saw(7, "4,", "1,"))), nil},
	{"an acknowledged update is gone", after(during(2, wrote(Update, 0, 2, "1,2,")), during(3, saw(3, "1,"))), []string{"linearizable", "snapshot"}},
	{"an update without RETURNING is there", after(during(2, unseen(wrote(Update, 0, 2, ""))), during(3, saw(3, "1,2,"))), nil},
	{"an update without RETURNING is gone", after(during(2, unseen(wrote(Update, 0, 2, ""))), during(3, saw(3, "1,"))), []string{"atomic"}},
	{"an acknowledged insert is gone", after(during(3, saw(3, ""))), []string{"linearizable", "snapshot"}},
	{"a deleted row is back", after(during(2, wrote(Delete, 0, 2, "1,")), during(3, saw(3, "1,"))), []string{"linearizable", "snapshot"}},
	{"an update is overwritten", after(during(2, wrote(Update, 0, 2, "1,2,")), during(3, wrote(Update, 0, 3, "1,3,"))), []string{"linearizable", "lost-write"}},
	{"a row is deleted twice", after(during(2, wrote(Delete, 0, 2, "1,")), during(2, wrote(Delete, 0, 3, "1,"))), []string{"linearizable", "lost-write"}},
	{"a row is inserted twice", after(during(2, wrote(Insert, 0, 2, "2,"))), []string{"linearizable"}},
	{"a snapshot shows a later commit", after(during(2, wrote(Update, 0, 2, "1,2,")), during(2, saw(2.1, "1,2,"))), []string{"snapshot"}},
	{"a snapshot is older than an acknowledged write", after(during(2, wrote(Update, 1, 2, "1,2,")), during(3, saw(2.1, "1,"))), []string{"real-time"}},
	{"a write is seen before it is sent", after(during(2, saw(0, "1,2,")), during(3, wrote(Update, 0, 2, "1,2,"))), []string{"linearizable", "real-time"}},
	{"nobody wrote it", after(during(2, saw(2, "1,7,"))), []string{"linearizable", "rows"}},
	{"its own write is not seen", after(during(2, wrote(Update, 0, 2, "1,2,"), saw(2.1, "1,"))), []string{"rows"}},

	{"a join of scans changes its order", History{Audits: []*Audit{{ScanPlan: "Seq Scan on x", LaterScanPlan: "Seq Scan on y"}}}, nil},
	{"a join of scans turns to an index", History{Audits: []*Audit{{ScanPlan: "Seq Scan on x", LaterScanPlan: "Seq Scan on x, Index Scan using i"}}}, []string{"index"}},

	{"not written, but there", after(failed(during(2, wrote(Update, 0, 2, "1,2,")), Failure{Code: "57P03"}), during(3, saw(3, "1,2,"))), []string{"not-written"}},
	{"unknown, and nothing", after(lostUpserts(), during(3, saw(3, "1,", "1,"))), nil},
	{"unknown, and all of it, late", after(lostUpserts(), during(3, saw(3, "1,", "1,")), during(4, saw(4, "1,2,", "1,2,"))), nil},
	{"unknown, and half of it", after(lostUpserts(), during(3, saw(3, "1,2,", "1,"))), []string{"atomic"}},
	{"unknown, and half of it for a while", after(lostUpserts(), during(3, saw(3, "1,2,", "1,")), during(4, saw(4, "1,2,", "1,2,"))), []string{"snapshot"}},
	{"an unknown delete explains an absence", after(lostDelete(1), during(3, saw(3, ""))), nil},
	{"but not that of another life", after(lostDelete(5), during(3, saw(3, ""))), []string{"linearizable", "snapshot"}},
	{"nor a return", after(lostDelete(1), during(3, saw(3, "")), during(4, saw(4, "1,"))), []string{"linearizable", "snapshot"}},

	{"write skew, where it is allowed", writeSkew(RepeatableRead), nil},
	{"write skew, where it is not", writeSkew(Serializable), []string{"cycle"}},
	{"read skew, where it is allowed", readSkew(ReadCommitted), nil},
	{"read skew, where it is not", readSkew(RepeatableRead), []string{"cycle"}},
	{"each reads the other", after(
		block(ReadCommitted, span(2, 3), 0, wrote(Update, 0, 2, "1,2,"), saw(0, "1,2,", "1,3,")),
		block(ReadCommitted, span(2, 3), 0, wrote(Update, 1, 3, "1,3,"), saw(0, "1,2,", "1,3,"))), []string{"cycle"}},

	{"a unique value is handed on", after(during(2, holding(7, wrote(Update, 0, 2, "1,2,"))),
		during(3, wrote(Update, 0, 3, "1,2,3,"), holding(7, wrote(Update, 1, 3, "1,3,")))), nil},
	{"a unique value is shared", after(during(2, holding(7, wrote(Update, 0, 2, "1,2,"))),
		during(3, holding(7, wrote(Update, 1, 3, "1,3,"))), during(4, wrote(Update, 0, 4, "1,2,4,"))), []string{"unique"}},
	{"built over duplicates", indexed(Index{Duplicates: Always, Create: built}), []string{"unique"}},
	{"a false duplicate", indexed(Index{Create: failedOnDuplicate}), []string{"unique"}},
	{"refused by a readable index", refusedBy(built), nil},
	{"refused by a build that failed", refusedBy(failedOnDuplicate), []string{"refused"}},
	{"a conflict with nobody", with(after(failed(during(2, unanswered(wrote(Update, 0, 2, ""))), Failure{Code: "40001"})), func(h *History) {
		h.FaultFreeUntil, h.Transactions[1].Private = time.Hour, true
	}), []string{"refused"}},
	{"an internal error", after(failed(during(2, saw(2, "1,")), Failure{Code: "XX000"})), []string{"sqlstate"}},

	{"an index lacks a row", History{Audits: []*Audit{{ScanPlan: "Seq Scan on t", Missing: []string{"1"}}}}, []string{"index"}},
	{"an audit did not scan", History{Audits: []*Audit{{ScanPlan: "Index Scan using i"}}}, []string{"index"}},
	{"a finished index is missing", indexed(Index{Create: built}, &Listing{Span: span(3, 4)}), []string{"change"}},
	{"an index is being dropped", indexed(Index{Create: built, Drop: &Change{Span: span(3, 5), Done: true}}, &Listing{Span: span(3, 4)}), nil},
	{"a dropped index is listed", indexed(Index{Create: built, Drop: &Change{Span: span(3, 5), Done: true}}, &Listing{Span: span(6, 7), Readable: []string{"i"}}), []string{"no-trace"}},
	{"a failed index is listed", indexed(Index{Duplicates: Always, Create: failedOnDuplicate}, &Listing{Span: span(3, 4), Readable: []string{"i"}}), []string{"no-trace"}},
	{"refused, but built", indexed(Index{Create: Change{Failure: &Failure{Code: "57P03"}, Status: "done"}}), []string{"change"}},

	{"three versions", History{LeaseReadings: []*LeaseReading{{Versions: map[int]int64{1: 5, 2: 7}}}}, []string{"two-versions"}},
	{"cut off, within the lease", cutOff(during(3, saw(3, "1,"))), nil},
	{"cut off, after the lease", cutOff(during(5, saw(5, "1,"))), []string{"lease"}},
	{"cut off, and committed after the lease", cutOff(
		block(ReadCommitted, span(3, 7), 6, wrote(Update, 1, 2, "1,2,")), onNode(2, during(5, saw(5, "1,")))), []string{"lease"}},
	{"served between two lease readings without a lease", with(after(block(ReadCommitted, span(3.2, 3.3), 0, saw(3.2, "1,"))), func(h *History) {
		h.LeaseReadings = []*LeaseReading{{Span: span(3, 3.1), Unleased: []int{1}}, {Span: span(3.4, 3.5), Unleased: []int{1}}}
	}), []string{"lease"}},
	{"served under a brief lease that a clean stop gave back", briefLease(true, CleanStop), nil},
	{"served under a brief lease that ended for no reason", briefLease(true, "kill"), []string{"lease"}},
	{"served under a logged lease that a clean stop gave back", leaseLogged(1, 3.3, briefLease(false, CleanStop)), nil},
	{"served under a logged lease that ended for no reason", leaseLogged(1, 3.3, briefLease(false, "kill")), []string{"lease"}},
	{"served under a lease that was granted late", withLeft(200*time.Millisecond, leaseLogged(1, 3.3, briefLease(false, "kill"))), nil},
	{"served under a late lease that the reading before denies", withLeft(600*time.Millisecond, leaseLogged(1, 2.9, briefLease(false, "kill"))), []string{"lease"}},
	{"served under a late lease that the reading after denies", withLeft(600*time.Millisecond, leaseLogged(1, 3.3, briefLease(false, "kill"))), []string{"lease"}},
	{"served after a late lease had ended", withLeft(50*time.Millisecond, leaseLogged(1, 3.3, briefLease(false, "kill"))), []string{"lease"}},
	{"served under a whole lease that ended for no reason", withLeft(time.Hour, leaseLogged(1, 3.3, briefLease(false, "kill"))), []string{"lease"}},
	{"served before the lease was granted", leaseLogged(1, 3.55, briefLease(false, CleanStop)), []string{"lease"}},
	{"served after the logged lease had ended", leaseLogged(1, 2.9, briefLease(false, CleanStop)), []string{"lease"}},
	{"served while another node took a lease", leaseLogged(2, 3.3, briefLease(false, CleanStop)), []string{"lease"}},
	{"served on a new connection without a lease, just before a clean stop", newlyConnected(briefLease(false, CleanStop)), []string{"lease"}},
	{"served on a new connection without a lease", newlyConnected(briefLease(false, "kill")), []string{"lease"}},
	{"served without a lease just before a clean stop", briefLease(false, CleanStop), []string{"lease"}},

	{"refused while another node restarts", restarting(2, refused("57P03")), []string{"restart"}},
	{"a row lock is lost while another node restarts", restarting(2, refused("40001")), []string{"restart"}},
	{"a deadlock while another node restarts", restarting(2, refused("40P01")), nil},
	{"refused by the node that restarts", restarting(1, refused("57P03")), nil},
	{"a build fails while a node restarts", restarting(1, indexed(Index{Create: Change{Span: span(3, 4), Status: "failed", JobError: "SQLSTATE 57P03"}})), []string{"restart"}},
}

// refused is a write through node 1 that failed.
func refused(code string) History {
	return after(failed(during(3, unanswered(wrote(Update, 1, 2, ""))), Failure{Code: code}))
}

func restarting(node int, h History) History {
	h.Faults = []*Fault{{Span: span(2, 5), Kind: Restart, Nodes: []int{node}}}
	return h
}

// briefLease is an answer between two lease readings that show no lease, followed by a fault.
// If seen is set, a third reading, before the answer, shows a lease.
func briefLease(seen bool, fault string) History {
	h := after(block(ReadCommitted, span(3.4, 3.5), 0, saw(3.4, "1,")))
	h.LeaseReadings = []*LeaseReading{{Span: span(3, 3.1), Unleased: []int{1}}, {Span: span(3.6, 3.7), Unleased: []int{1}}}
	if seen {
		h.LeaseReadings = append(h.LeaseReadings, &LeaseReading{Span: span(3.2, 3.3), Versions: map[int]int64{1: 5}})
	}
	h.Faults = []*Fault{{Span: span(3.8, 5), Kind: fault, Nodes: []int{1}}}
	return h
}

func leaseLogged(node int, at float64, h History) History {
	h.LeaseStarts = []*LeaseStart{{Node: node, At: span(at, at).Call}}
	return h
}

func withLeft(left time.Duration, h History) History {
	h.LeaseStarts[0].Left = left
	return h
}

// newlyConnected has the answer of a briefLease come on a connection that is newer than the first reading.
func newlyConnected(h History) History {
	h.Transactions[len(h.Transactions)-1].Connected = span(3.2, 3.3).Call
	return h
}

func TestHandMadeHistories(t *testing.T) {
	for _, test := range histories {
		t.Run(test.name, func(t *testing.T) {
			violations := All(&test.history)
			var got []string
			for _, violation := range violations {
				got = append(got, violation.Check)
			}
			slices.Sort(got)
			got = slices.Compact(got)
			if !slices.Equal(got, test.want) {
				t.Errorf("failed the checks %v, want %v\n%v", got, test.want, violations)
			}
		})
	}
}
