package exec

import (
	"bytes"
	"slices"

	"ledgerline/internal/resource/admission"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/storage/extsort"
	"ledgerline/internal/value/datum"
)

func (x *Execution) sort(node *plan.Sort, want demand) operator {
	var (
		sorter      = x.newSorter()
		key, value  []byte
		width, held int
	)
	exprs, parts := logical.SortExprs(node.Keys), make([]datum.Datum, len(node.Keys))
	add := func(input []datum.Datum) error {
		if err := x.Env.EvalRow(parts, exprs, input, &held); err != nil {
			return err
		}
		key = key[:0]
		for i, by := range node.Keys {
			key = datum.AppendKey(key, parts[i], by.Order)
		}
		if sorter.isBeyondLimit(key) {
			return nil
		}
		width, value = len(input), datum.AppendValues(value[:0], input)
		return sorter.add(key, value)
	}
	want.top = 0
	if want.atMost {
		want.top = want.rows
	}
	return x.bySegment(node.Input, exprs[:node.Presorted], want, func(rows segment) (operator, error) {
		sorter.close()
		sorter.limit = int(want.top)
		if err := rows(add); err != nil {
			return nil, err
		}
		return sorter.rows(width)
	})
}

const (
	// smallSort is how many bytes a sorter sorts without an external sorter. Most sorts are smaller,
	// and must not each set aside the memory of an external one.
	smallSort = 1 << 20
	// minSortMemory is the least memory that an external sort needs.
	minSortMemory = 512 << 10
	recordBytes   = 48 // of a record's two slice headers
)

type record struct{ key, value []byte }

func (r record) size() int { return len(r.key) + len(r.value) + recordBytes }

// A sorter sorts records by key, stably. If only the first few are wanted, it
// is a top-N sort, and keeps at most twice that many.
type sorter struct {
	x        *Execution
	limit    int    // 0 = all
	cutoff   []byte // the key of the last record wanted so far, once known
	records  []record
	held     int // bytes charged to the execution
	external *extsort.Sorter
	sorted   *extsort.Iterator
}

func (x *Execution) newSorter() *sorter {
	s := &sorter{x: x}
	x.own(s)
	return s
}

func (s *sorter) isBeyondLimit(key []byte) bool {
	return s.cutoff != nil && bytes.Compare(key, s.cutoff) >= 0
}

func (s *sorter) add(key, value []byte) error {
	if size := (record{key, value}).size(); s.external == nil && s.held+size <= smallSort && s.x.Env.Memory.TryGrow(size) {
		both := slices.Concat(key, value)
		s.records, s.held = append(s.records, record{both[:len(key)], both[len(key):]}), s.held+size
		if s.limit > 0 && len(s.records) > 2*s.limit {
			s.prune()
		}
		return nil
	}
	if err := s.goExternal(); err != nil {
		return err
	}
	return s.external.Add(key, value)
}

func (s *sorter) sortRecords() {
	slices.SortStableFunc(s.records, func(a, b record) int { return bytes.Compare(a.key, b.key) })
}

func (s *sorter) prune() {
	s.sortRecords()
	for _, r := range s.records[s.limit:] {
		s.held -= r.size()
		s.x.Env.Memory.Shrink(r.size())
	}
	s.records = slices.Delete(s.records, s.limit, len(s.records))
	s.cutoff = s.records[s.limit-1].key
}

// goExternal hands the records to an external sorter, with as much memory as is available.
func (s *sorter) goExternal() error {
	if s.external != nil {
		return nil
	}
	s.x.Env.Memory.Shrink(s.held)
	for s.held = max(s.x.Workspace.spillThreshold(), minSortMemory); !s.x.Env.Memory.TryGrow(s.held); s.held /= 2 {
		if s.held/2 < minSortMemory {
			s.held = 0
			return s.x.Env.Memory.Exhausted("a sort")
		}
	}
	s.external = extsort.New(extsort.Config{
		Memory: s.held,
		Space:  s.x.Workspace.disk,
		Yield:  func() error { return admission.Yield(s.x.Env.Context) },
	})
	for _, r := range s.records {
		if err := s.external.Add(r.key, r.value); err != nil {
			return err
		}
	}
	s.records = nil
	return nil
}

// finish must be called between the last add and the first next.
func (s *sorter) finish() (err error) {
	if s.external == nil {
		s.sortRecords()
		return nil
	}
	s.sorted, err = s.external.Sort()
	return err
}

// next returns a record that is valid until the next call.
func (s *sorter) next() (r record, ok bool, err error) {
	switch {
	case len(s.records) > 0:
		r, s.records = s.records[0], s.records[1:]
	case s.sorted == nil:
		return r, false, nil
	case s.sorted.Next():
		r = record{s.sorted.Key(), s.sorted.Value()}
	default:
		return r, false, s.sorted.Err()
	}
	err = s.x.checkpoint()
	return r, err == nil, err
}

// rows finishes the sort, and yields the values of its records, which are rows of one width.
func (s *sorter) rows(width int) (operator, error) {
	row := make([]datum.Datum, width)
	return operatorFunc(func() ([]datum.Datum, error) {
		r, ok, err := s.next()
		if !ok {
			return nil, err
		}
		_, err = datum.DecodeValues(r.value, row)
		return row, err
	}), s.finish()
}

// close empties the sorter, which may then be filled again.
func (s *sorter) close() {
	if s.external != nil {
		s.external.Close()
	}
	s.x.Env.Memory.Shrink(s.held)
	*s = sorter{x: s.x}
}
