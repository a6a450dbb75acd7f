package history

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A Level is an isolation level, as SQL spells it.
type Level string

// The isolation levels.
const (
	ReadCommitted  Level = "READ COMMITTED"
	RepeatableRead Level = "REPEATABLE READ"
	Serializable   Level = "SERIALIZABLE"
)

// An Outcome is what a client was told about its writes.
type Outcome string

// The outcomes.
const (
	Committed  Outcome = "committed"
	NotWritten Outcome = "not written"
	Unknown    Outcome = "unknown"
)

// A Transaction is a block, or one statement in autocommit. It writes each key
// at most once, apart from steps that it undoes.
type Transaction struct {
	Span
	Node      int           // zero if the node's id is not known
	Connected time.Duration `json:",omitempty"` // when its connection was open, at the latest
	Level     Level
	Block     bool  `json:",omitempty"`
	Private   bool  `json:",omitempty"` // no other client writes its keys, or its unique values
	AsOf      int64 `json:",omitempty"` // the snapshot that it asked for
	Steps     []*Step
	Outcome   Outcome
	Commit    int64    `json:",omitempty"`
	Failure   *Failure `json:",omitempty"`
}

func (t *Transaction) String() string {
	var steps []string
	for _, step := range t.Steps {
		steps = append(steps, step.String())
	}
	outcome := string(t.Outcome)
	if t.Commit != 0 {
		outcome += fmt.Sprint(" at ", t.Commit)
	}
	if t.Failure != nil {
		outcome += ": " + t.Failure.String()
	}
	return fmt.Sprintf("[%v node %d %s: %s; %s]", t.Span, t.Node, t.Level, strings.Join(steps, ", "), outcome)
}

// Writes reports whether any of its statements tried to change a row.
func (t *Transaction) Writes() bool {
	return slices.ContainsFunc(t.Steps, func(step *Step) bool { return step.Kind.Writes() })
}

// A Kind is what a statement does to each of its keys.
type Kind string

// The kinds of statement. Those that write add their token to the row's Log.
const (
	Read         Kind = "read"
	Touch        Kind = "touch"  // locks the row, or updates it to what it was
	Insert       Kind = "insert" // fails if the row exists; COPY is one
	InsertIgnore Kind = "offer"  // inserts, or on conflict does nothing
	Upsert       Kind = "upsert"
	Update       Kind = "update"
	Delete       Kind = "delete"
)

// Writes reports whether statements of this kind change rows.
func (k Kind) Writes() bool { return k != Read && k != Touch }

// A Step is one statement.
type Step struct {
	Span
	Kind     Kind
	Keys     []int
	Token    int64 `json:",omitempty"` // no other step has it
	Life     int64 `json:",omitempty"` // if set, a Delete affects only the row whose Log begins with this token
	Undone   bool  `json:",omitempty"` // by ROLLBACK TO SAVEPOINT
	Answered bool
	Unseen   bool  `json:",omitempty"` // in place of an answer with rows, it was told only that it updated its key
	Snapshot int64 `json:",omitempty"`
	Rows     []Row `json:",omitempty"` // as read, as written, or as they were when deleted
}

func (s *Step) String() string {
	const maxKeys = 4
	text := fmt.Sprint(s.Kind, " ", s.Keys)
	if len(s.Keys) > maxKeys {
		text = fmt.Sprint(s.Kind, " ", len(s.Keys), " keys")
	}
	if s.Token != 0 {
		text += fmt.Sprint(" #", s.Token)
	}
	if s.Snapshot != 0 {
		text += fmt.Sprint(" at ", s.Snapshot)
	}
	return text
}

// A Row is one version of a row. Keys are unique across the tables.
type Row struct {
	Key     int
	Log     Log
	Payload string `json:",omitempty"` // the columns that only indexes care about
	U       int    `json:",omitempty"` // under a permanent unique index; zero is NULL
	W       int    `json:",omitempty"` // under a unique index now and then; zero is NULL
}

// A Log is the tokens of all writes to a row since it was inserted, each followed by a comma.
// As in Elle's list-append workload, one read thus shows the order of all those writes. The
// empty Log stands for no row.
type Log string

// Entry returns the Log that holds one token.
func Entry(token int64) Log { return Log(strconv.FormatInt(token, 10) + ",") }

// Tokens returns the log's tokens. What is not a number comes out as zero,
// which no step has.
func (l Log) Tokens() []int64 {
	var tokens []int64
	for field := range strings.FieldsFuncSeq(string(l), func(r rune) bool { return r == ',' }) {
		token, _ := strconv.ParseInt(field, 10, 64)
		tokens = append(tokens, token)
	}
	return tokens
}

// Life returns the token that inserted the row, or zero if there is no row. It identifies the
// row's life: the time from one insert of its key to the next delete.
func (l Log) Life() int64 {
	first, _, _ := strings.Cut(string(l), ",")
	token, _ := strconv.ParseInt(first, 10, 64)
	return token
}

// Last returns the token of the newest write, or zero if there is no row.
func (l Log) Last() int64 {
	entries := strings.TrimSuffix(string(l), ",")
	return Log(entries[strings.LastIndex(entries, ",")+1:]).Life()
}

// NotWritten reports whether the documents say that this error wrote nothing.
func (f *Failure) NotWritten() bool {
	switch f.Code {
	case "23505", "40001", "40P01", "57P03", "72000":
		return true
	}
	return strings.HasPrefix(f.Code, "53") || strings.HasPrefix(f.Code, "54")
}

// Lost reports whether the error says that the outcome is not known.
func (f *Failure) Lost() bool {
	const shuttingDown = "57P01" // as PostgreSQL says when it closes a connection
	return f.Code == "" || f.Code == shuttingDown || f.Code == "40003"
}

// Check names the check that an undocumented error fails.
func (f *Failure) Check() string {
	if f.Code == "XX002" { // The database itself found an index wrong.
		return "index"
	}
	return "sqlstate"
}

// Documented reports whether a well-formed statement may get this error.
func (f *Failure) Documented() bool { return f.NotWritten() || f.Lost() }
