package postings

import (
	"bytes"
	"slices"

	"ledgerline/internal/base"
)

// A Source is a shard's indexes as of one time.
type Source interface {
	// Read visits up to limit keys of an index in [start, end), whether they are live or not. A nil end is open.
	Read(index base.IndexID, start, end []byte, reverse bool, limit int, visit func(key []byte, live bool)) error
}

// Rows is a part of the index that holds a table's rows. An empty bound is open.
type Rows struct {
	Index      base.IndexID
	Start, End []byte
}

// A place is in the order of the walk: at a key, just past it, or at the end.
type place struct {
	key       []byte
	past, end bool
}

// A node walks the rows of a part of a Query.
type node interface {
	// seek returns a place that is not before the given one, with no row of the node between them. It is
	// the same place only if that is a row of the node. Places never go back, and the result is valid until the next call.
	seek(m *Matcher, from place) place
}

// A Matcher finds the rows of a Query.
type Matcher struct {
	// Examined counts the keys that have been read.
	Examined int

	source  Source
	rows    Rows
	reverse bool
	root    node
	at      place
	spare   int // how many more tokens the partial ones may stand for
	err     error
}

// NewMatcher returns a Matcher of those rows of q that lie within some bounds.
func NewMatcher(q *Query, source Source, rows Rows, reverse bool) (*Matcher, error) {
	m := &Matcher{source: source, rows: rows, reverse: reverse, at: place{key: bytes.Clone(rows.Start)}, spare: maxExpansion}
	if reverse {
		m.at = place{key: bytes.Clone(m.end()), past: true}
	}
	m.root = m.compile(q)
	return m, m.err
}

// end is above the key of every row that is wanted. No key begins with 0xFF, which stands for NULL.
func (m *Matcher) end() []byte {
	if len(m.rows.End) == 0 {
		return []byte{0xFF}
	}
	return m.rows.End
}

// Step moves on, and returns the key of a row if it has found one. That is valid until the next call.
func (m *Matcher) Step() (row []byte, err error) {
	next := m.root.seek(m, m.at)
	if m.compare(next, m.at) == 0 && !next.end {
		m.at.past = true
		return m.at.key, m.err
	}
	m.at = place{append(m.at.key[:0], next.key...), next.past, next.end}
	return nil, m.err
}

// Done reports whether there are no more rows.
func (m *Matcher) Done() bool { return m.at.end }

// Resume returns the Start of what is left or, in reverse, its End. It is nil once the Matcher is Done.
func (m *Matcher) Resume() []byte {
	if m.Done() {
		return nil
	} else if m.at.past != m.reverse {
		return append(bytes.Clone(m.at.key), 0)
	}
	return bytes.Clone(m.at.key)
}

func (m *Matcher) compare(a, b place) int {
	if a.end || b.end {
		return compareFlags(a.end, b.end)
	}
	switch order := bytes.Compare(a.key, b.key); {
	case order == 0:
		return compareFlags(a.past, b.past)
	case m.reverse:
		return -order
	default:
		return order
	}
}

func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

func (m *Matcher) compile(q *Query) node {
	if q != nil && q.Partial {
		q = m.expand(q)
	}
	switch {
	case q == nil:
		return &list{index: m.rows.Index}
	case q.isLeaf():
		return &list{index: q.Index, token: q.Token}
	case q.Least == len(q.Parts):
		all := make(intersection, len(q.Parts))
		for i, part := range q.Parts {
			all[i] = m.compile(part)
		}
		return all
	}
	some := &quorum{least: q.Least}
	for _, part := range q.Parts {
		some.members = append(some.members, &member{node: m.compile(part)})
	}
	return some
}

// maxExpansion bounds the tokens that the partial ones of a Query stand for. Each page finds them anew.
const maxExpansion = 1024

// expand returns the union of the tokens that begin with a partial one or, if they are too many, all rows.
// A token ends with its first zero byte.
func (m *Matcher) expand(q *Query) *Query {
	var tokens []*Query
	start, end := q.Token, append(bytes.Clone(q.Token), 0xFF) // a partial token is text, which has no such byte
	for found := true; found && m.err == nil; m.spare-- {
		if m.spare <= 0 {
			return nil
		}
		found = false
		m.Examined++
		m.err = m.source.Read(q.Index, start, end, false, 1, func(key []byte, _ bool) {
			body, _, _ := bytes.Cut(key, []byte{0})
			tokens, start, found = append(tokens, Token(q.Index, slices.Concat(body, []byte{0}))), slices.Concat(body, []byte{1}), true
		})
	}
	return Or(tokens...)
}

// An intersection asks its parts in turn. One that skips rows moves forward, so the rarest comes to be asked first.
type intersection []node

func (parts intersection) seek(m *Matcher, from place) (next place) {
	for i, part := range parts {
		next = part.seek(m, from)
		if m.compare(next, from) != 0 {
			copy(parts[1:], parts[:i])
			parts[0] = part
			return next
		}
	}
	return next // not from, whose key is the caller's
}

// A quorum has the rows that enough of its members have. None can come before the place that so many have reached.
type quorum struct {
	least   int
	members []*member // in the order of their places, once it has started
	started bool
}

type member struct {
	node
	at place
}

func (q *quorum) seek(m *Matcher, from place) place {
	if q.least > len(q.members) {
		return place{end: true}
	}
	behind := 0
	for behind < len(q.members) && (!q.started || m.compare(q.members[behind].at, from) <= 0) {
		behind++
	}
	q.started = true
	for i, moved := range slices.Backward(q.members[:behind]) {
		moved.at = moved.seek(m, from)
		rest := q.members[i+1:]
		passed, _ := slices.BinarySearchFunc(rest, moved.at, func(other *member, at place) int { return m.compare(other.at, at) })
		copy(q.members[i:], rest[:passed])
		q.members[i+passed] = moved
	}
	return q.members[q.least-1].at
}

// A list reads a batch of entries at a time, since a seek costs as much as a few dozen steps.
// Batches grow while their rows are asked for, and shrink while they are skipped.
const (
	minBatch, maxBatch = 4, 512
	maxBatchBytes      = 4 << 10
)

// A list is the posting list of one token.
type list struct {
	index base.IndexID
	token []byte

	keys     []byte // of the batch's live rows, one after another
	ends     []int  // of each of those
	taken    int    // how many have been passed
	last     []byte // the last key of the batch, live or not
	batch    int    // how many entries it was asked for; 0 before the first
	seeks    int    // that the batch has served
	finished bool   // there is no further batch
	bounds   []byte
}

func (l *list) seek(m *Matcher, from place) place {
	if !l.finished && (l.batch == 0 || m.compare(place{key: l.last}, from) < 0) {
		l.read(m, from)
	}
	l.seeks++
	for ; l.taken < len(l.ends)-1; l.taken++ {
		if row := (place{key: l.keys[l.ends[l.taken]:l.ends[l.taken+1]]}); m.compare(row, from) >= 0 {
			return row
		}
	}
	return place{key: l.last, past: true, end: l.finished}
}

// read replaces the batch with the one that begins at a place.
func (l *list) read(m *Matcher, from place) {
	const stepsPerSeek = 8
	if l.seeks > 1 && l.seeks*stepsPerSeek >= l.batch || len(l.ends) == 1 { // the latter if all were deleted
		l.batch *= 2
	} else {
		l.batch /= 2
	}
	l.batch = max(min(l.batch, maxBatch, maxBatchBytes/(len(l.last)+1)), minBatch)

	low, high := from.key, m.end()
	if m.reverse {
		high = m.rows.Start
	}
	l.bounds = append(append(l.bounds[:0], l.token...), low...)
	if from.past != m.reverse {
		l.bounds = append(l.bounds, 0)
	}
	middle := len(l.bounds)
	l.bounds = append(append(l.bounds, l.token...), high...)
	low, high = l.bounds[:middle], l.bounds[middle:]
	if m.reverse {
		low, high = high, low
	}

	l.keys, l.ends, l.taken, l.seeks = l.keys[:0], append(l.ends[:0], 0), 0, 0
	before := m.Examined
	if m.err == nil {
		m.err = m.source.Read(l.index, low, high, m.reverse, l.batch, func(key []byte, live bool) {
			m.Examined++
			l.last = append(l.last[:0], key[len(l.token):]...)
			if live {
				l.keys = append(l.keys, l.last...)
				l.ends = append(l.ends, len(l.keys))
			}
		})
	}
	l.finished = m.Examined-before < l.batch
}
