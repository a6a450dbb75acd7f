package exec

import (
	"bytes"

	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A segment calls visit with each of some consecutive rows.
type segment func(visit func(row []datum.Datum) error) error

// bySegment runs an operator that reads all its rows before it yields any, such as a sort. If the
// input is sorted by some keys, it runs once for each of their values, and so it streams.
func (x *Execution) bySegment(node plan.Node, keys []*expr.Expr, want demand, start func(segment) (operator, error)) operator {
	if len(keys) == 0 {
		return deferred(func() (operator, error) {
			return start(func(visit func([]datum.Datum) error) error {
				input, err := x.open(node, demand{certain: everything.certain, top: want.top})
				if err != nil {
					return err
				}
				return drain(input, visit)
			})
		})
	}
	return deferred(func() (operator, error) {
		s := &segmenter{x: x, key: keyMaker{exprs: keys}, start: start}
		if want.rows > 0 {
			want.rows++ // it takes one more to see that a segment has ended
		}
		var err error
		if s.input, err = x.open(node, want.expected()); err != nil {
			return nil, err
		}
		return s, s.advance()
	})
}

type segmenter struct {
	x       *Execution
	input   operator
	start   func(segment) (operator, error)
	output  operator      // of the last segment
	ahead   []datum.Datum // the next row of input, or nil at its end
	key     keyMaker      // of ahead
	current []byte        // the key of the last segment
}

func (s *segmenter) advance() (err error) {
	s.ahead, err = s.input.next()
	if s.ahead != nil && err == nil {
		_, err = s.key.make(&s.x.Env, s.ahead)
	}
	return err
}

func (s *segmenter) segment(visit func([]datum.Datum) error) (err error) {
	for s.current = append(s.current[:0], s.key.bytes...); err == nil && s.ahead != nil && bytes.Equal(s.key.bytes, s.current); {
		if err = visit(s.ahead); err == nil {
			err = s.advance()
		}
	}
	return err
}

func (s *segmenter) next() (row []datum.Datum, err error) {
	for err == nil {
		if s.output != nil {
			row, err = s.output.next()
		}
		if row != nil || err != nil || s.ahead == nil {
			break
		}
		s.output, err = s.start(s.segment)
	}
	return row, err
}
