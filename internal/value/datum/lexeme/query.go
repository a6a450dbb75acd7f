package lexeme

import (
	"encoding/binary"
	"strings"

	"ledgerline/internal/base/pgerr"
)

// An Op is the kind of a node of a query. Those of operators are PostgreSQL's numbers.
type Op uint8

// The kinds.
const (
	Term Op = iota
	Not     // has only Right
	And
	Or
	Phrase // Right begins Distance words after Left ends
)

const (
	// MaxNodes bounds a query, and so the stack of any pass over it.
	MaxNodes = 1 << 15
	// MaxDistance is PostgreSQL's.
	MaxDistance = MaxPosition + 1

	termTag, operatorTag = 1, 2
)

// Errors for queries beyond those limits.
var (
	ErrTooLarge = pgerr.New(pgerr.ProgramLimitExceeded, "tsquery is too large")
	ErrDistance = pgerr.New(pgerr.InvalidParameterValue, "distance in phrase operator must be an integer value between zero and %d inclusive", MaxDistance)
)

// A Query is a tree of conditions on a Vector. A nil one is empty, and matches nothing.
type Query struct {
	Op          Op
	Left, Right *Query
	Distance    int

	// These belong to a Term. One without Text stands for a stop word, until Prune removes it.
	Text    string
	Prefix  bool
	Weights uint8 // a bit for each that it accepts, or 0 for all
}

// Join combines two queries, either of which may be empty.
func Join(op Op, left, right *Query, distance int) *Query {
	if left == nil {
		return right
	} else if right == nil {
		return left
	}
	return &Query{Op: op, Left: left, Right: right, Distance: distance}
}

// names reports whether a term stands for a lexeme.
func (q *Query) names(lexeme string) bool {
	return lexeme == q.Text || q.Prefix && strings.HasPrefix(lexeme, q.Text)
}

func (q *Query) accepts(p Position) bool { return q.Weights == 0 || q.Weights&(1<<p.weight()) != 0 }

// walk visits the nodes in the order in which they are stored: each before its right side, and that before its left.
func (q *Query) walk(visit func(*Query)) {
	for ; q != nil; q = q.Left {
		visit(q)
		q.Right.walk(visit)
	}
}

// Len counts the nodes.
func (q *Query) Len() (count int) {
	q.walk(func(*Query) { count++ })
	return count
}

// Encode returns q in PostgreSQL's binary format.
func (q *Query) Encode() (string, error) {
	count, longest := 0, 0
	q.walk(func(node *Query) { count, longest = count+1, max(longest, len(node.Text)) })
	if count > MaxNodes || longest > MaxBytes {
		return "", ErrTooLarge
	}
	out := binary.BigEndian.AppendUint32(nil, uint32(count))
	q.walk(func(node *Query) {
		switch {
		case node.Op == Phrase:
			out = binary.BigEndian.AppendUint16(append(out, operatorTag, byte(Phrase)), uint16(min(node.Distance, MaxDistance)))
		case node.Op != Term:
			out = append(out, operatorTag, byte(node.Op))
		case node.Prefix:
			out = append(append(append(out, termTag, node.Weights, 1), node.Text...), 0)
		default:
			out = append(append(append(out, termTag, node.Weights, 0), node.Text...), 0)
		}
	})
	return string(out), nil
}

// ParseBinaryQuery is the inverse of Encode. The result aliases data.
func ParseBinaryQuery(data string) (*Query, error) {
	r := binaryReader{rest: data}
	count := r.number(countBytes)
	if count > min(MaxNodes, len(data)) {
		return nil, errBinary
	}
	var root *Query
	nodes := make([]Query, count)
	if count > 0 {
		root = r.query(&nodes)
	}
	if r.failed || r.rest != "" || len(nodes) > 0 {
		return nil, errBinary
	}
	return root, nil
}

func (r *binaryReader) query(unused *[]Query) *Query {
	r.failed = r.failed || len(*unused) == 0
	if r.failed {
		return nil
	}
	q := &(*unused)[0]
	*unused = (*unused)[1:]
	tag, detail := r.number(1), r.number(1)
	switch {
	case tag == termTag && detail < 1<<4:
		q.Weights, q.Prefix, q.Text = uint8(detail), r.number(1) != 0, r.lexeme()
	case tag == operatorTag && Not <= Op(detail) && Op(detail) <= Phrase:
		q.Op = Op(detail)
		if q.Op == Phrase {
			q.Distance = r.number(2)
		}
		q.Right = r.query(unused)
		if q.Op != Not {
			q.Left = r.query(unused)
		}
	default:
		r.failed = true
	}
	return q
}

// Prune removes the stop words of a query in place. A phrase keeps room for them.
func (q *Query) Prune() *Query {
	q, _ = q.prune()
	return q
}

// A margin counts the stop words that have been removed at the two ends of a part of a query.
type margin struct{ before, after int }

func (q *Query) prune() (*Query, margin) {
	if q == nil || q.Op == Term && q.Text == "" {
		return nil, margin{}
	}
	var left, right margin
	q.Left, left = q.Left.prune()
	q.Right, right = q.Right.prune()
	gap := left.after + q.Distance + right.before
	switch {
	case q.Op == Term, q.Op == Not && q.Right != nil:
		return q, right
	case q.Op == Not:
		return nil, right
	case q.Left == nil && q.Right == nil && q.Op == Phrase:
		return nil, margin{gap, gap}
	case q.Left == nil && q.Right == nil && left != right:
		return nil, margin{}
	case q.Left == nil && q.Op == Phrase:
		return q.Right, margin{gap, right.after}
	case q.Left == nil:
		return q.Right, right
	case q.Right == nil && q.Op == Phrase:
		return q.Left, margin{left.before, gap}
	case q.Right == nil:
		return q.Left, left
	case q.Op == Phrase:
		q.Distance = gap
		return q, margin{left.before, right.after}
	}
	return q, margin{}
}
