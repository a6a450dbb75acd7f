package exec

import (
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// maxShortFrame is the most rows of a frame that is aggregated afresh when its start moves. That is no
// slower for so few, and it adds floating-point numbers in the order in which PostgreSQL does.
const maxShortFrame = 64

// A slidingAggregate is the aggregate of a range of a partition, whose two ends only move forward. It reads each row at
// most twice, and needs no inverse of the aggregate, which min and max lack. This is the queue that is made of two stacks.
//
// The range is cut at middle. For each position before that, suffixes has the partial state of the rows from there up to
// middle, the shortest first. tail is the state of the rows from middle up to end.
type slidingAggregate struct {
	middle, end int
	suffixes    *cursor
	tail        *expr.Accumulator
	partial     []byte
}

// slides reports whether a call's frame is worth keeping as sliding aggregates.
func (w *windower) slides(call *windowCall, frame [3][2]int) bool {
	rows := 0
	for _, part := range frame {
		rows += part[1] - part[0]
	}
	onlyGrows := w.window.Frame.Start.Unbounded && w.window.Frame.Exclude == logical.NoOthers
	return rows > maxShortFrame && !onlyGrows && call.Mergeable()
}

// aggregateSliding merges the aggregates of the parts of a frame.
func (w *windower) aggregateSliding(call *windowCall, frame [3][2]int) (datum.Datum, error) {
	total := call.NewAccumulator()
	for i, part := range frame {
		if part[0] == part[1] {
			continue
		}
		if err := call.sliding[i].moveTo(w, call, part[0], part[1]); err != nil {
			return datum.Null, err
		}
		if err := call.sliding[i].mergeInto(total, part[0]); err != nil {
			return datum.Null, err
		}
	}
	return total.Result()
}

func (s *slidingAggregate) moveTo(w *windower, call *windowCall, start, end int) error {
	if s.tail == nil || start > s.middle {
		return s.restart(w, call, start, end)
	}
	for ; s.end < end; s.end++ {
		if err := w.accumulate(call, s.tail, s.end); err != nil {
			return err
		}
	}
	return nil
}

// restart moves middle to the end of the range.
func (s *slidingAggregate) restart(w *windower, call *windowCall, start, end int) error {
	if s.suffixes == nil {
		s.suffixes = w.x.newRowBuffer(0).newCursor()
	}
	s.suffixes.buffer.close()
	s.suffixes.reset()
	s.middle, s.end, s.tail, s.partial = end, end, call.NewAccumulator(), s.partial[:0]
	for position := end - 1; position >= start; position-- {
		state := call.NewAccumulator()
		err := w.accumulate(call, state, position)
		if err == nil && position < end-1 {
			_, err = state.Merge(s.partial)
		}
		if err != nil {
			return err
		}
		s.partial = state.AppendPartial(s.partial[:0])
		if err := s.suffixes.buffer.addRecord(nil, s.partial); err != nil {
			return err
		}
	}
	return nil
}

func (s *slidingAggregate) mergeInto(total *expr.Accumulator, start int) error {
	if start < s.middle {
		_, suffix, err := s.suffixes.record(s.middle - 1 - start)
		if err == nil {
			_, err = total.Merge(suffix)
		}
		if err != nil {
			return err
		}
	}
	s.partial = s.tail.AppendPartial(s.partial[:0])
	_, err := total.Merge(s.partial)
	return err
}
