package history

import "time"

// An Experiment is one index build with a control. Two tables begin alike and get the same
// writes at the same time, through the same nodes. Only one of them, the treated table, gets
// the index. Whatever slows the machine slows both, so any difference between the two is
// caused by the build.
type Experiment struct {
	Span
	Name  string
	Index string // its name

	Treated, Control []TimedWrite
	Stages           []Stage // in which the build was kept from ending

	// Allowed lists the ends that the committed rows permit: Done, or the SQLSTATE
	// with which the job fails.
	Allowed  []string
	Finish   Span   // from when the build was resumed until its end was seen
	Status   string // of its job; "" if it was not seen to end
	JobError string `json:",omitempty"`
	// Unopposed, if set, is how long the same build took to finish at the same time
	// on a third table, which nobody wrote to.
	Unopposed time.Duration `json:",omitempty"`
}

// Done is the status of a job that has made its change.
const Done = "done"

// A Stage is a time for which a build stayed in one condition, such as paused.
type Stage struct {
	Span
	Name string
}

// A TimedWrite is a transaction of an Experiment. Those of one Kind are the same
// statements but for their keys, and no two writers write the same row.
type TimedWrite struct {
	Span
	Node    int
	Kind    string
	Failure *Failure `json:",omitempty"`
	// Copies is how often the index repeats the bytes of a large write, which may
	// take that much longer. It is zero for a small one.
	Copies int `json:",omitempty"`
}

// PlainInsert is the kind of write that adds a few rows, with nothing about them to wait for.
const PlainInsert = "an insert of three rows"
