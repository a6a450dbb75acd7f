package exec

import (
	"bytes"
	"cmp"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
	"ledgerline/internal/value/expr"
)

// A windower is the operator of a plan.Window. It keeps one partition at a time, in a buffer that can
// spill. Each row there ends with two more values: the number of its group of peers, and its first ORDER BY value.
type windower struct {
	x      *Execution
	window *logical.Window
	width  int // of the input
	input  operator

	partitionKey, orderKey keyMaker
	ahead                  []datum.Datum // the input's first row that is not in the partition
	rows                   *rowBuffer
	cursors                []*cursor
	current                *cursor
	position               int // of the row that was last yielded

	start, end, peersStart, peersEnd frameEdge
	edges                            []*frameEdge // those of them that the calls depend on
	calls                            []windowCall
	row                              []datum.Datum
	held                             int // bytes reserved for its results
}

// A frameEdge finds the first position of a frame, or the one after its last. It only moves forward.
type frameEdge struct {
	logical.FrameEdge
	unit     logical.FrameUnit
	isEnd    bool
	offset   datum.Datum
	cursor   *cursor
	position int
}

type windowCall struct {
	*logical.WindowCall
	cursor *cursor

	// An aggregate's state covers the positions [from, to), and goes on from there if the next frame only adds to them.
	state    *expr.Accumulator
	from, to int
	charged  int
	result   datum.Datum // also ntile's number of buckets

	sliding [3]slidingAggregate // instead, for each part of a long frame whose start moves
}

func (x *Execution) window(node *plan.Window) (_ operator, err error) {
	window := &node.Definition
	w := &windower{
		x: x, window: window, width: node.Width, rows: x.newRowBuffer(node.Width + 2), row: make([]datum.Datum, node.Width+len(window.Calls)),
		partitionKey: keyMaker{exprs: window.Partition}, orderKey: keyMaker{exprs: logical.SortExprs(window.Order)}, position: -1,
	}
	w.current = w.newCursor()
	w.start = frameEdge{FrameEdge: window.Frame.Start, unit: window.Frame.Unit, cursor: w.newCursor()}
	w.end = frameEdge{FrameEdge: window.Frame.End, unit: window.Frame.Unit, isEnd: true, cursor: w.newCursor()}
	w.peersStart, w.peersEnd = frameEdge{cursor: w.newCursor()}, frameEdge{isEnd: true, cursor: w.newCursor()}
	for i := range window.Calls {
		w.calls = append(w.calls, windowCall{WindowCall: &window.Calls[i], cursor: w.newCursor()})
	}
	w.edges = w.neededEdges()
	if err := cmp.Or(w.start.evalOffset(&x.Env), w.end.evalOffset(&x.Env)); err != nil {
		return nil, err
	}
	if w.input, err = x.open(node.Input, everything); err == nil {
		w.ahead, err = w.input.next()
	}
	return w, err
}

func (w *windower) neededEdges() (edges []*frameEdge) {
	var peers, frame bool
	for _, call := range w.calls {
		switch call.Name {
		case "row_number", "dense_rank", "ntile", "lag", "lead":
		case "rank", "percent_rank", "cume_dist":
			peers = true
		default:
			peers, frame = peers || w.window.Frame.Exclude != logical.NoOthers, true
		}
	}
	if peers {
		edges = append(edges, &w.peersStart, &w.peersEnd)
	}
	if frame {
		edges = append(edges, &w.start, &w.end)
	}
	return edges
}

func (w *windower) newCursor() *cursor {
	c := w.rows.newCursor()
	c.metered, w.cursors = true, append(w.cursors, c) // there may be thousands
	return c
}

func (e *frameEdge) evalOffset(env *expr.Env) (err error) {
	if e.Offset == nil {
		return nil
	}
	if e.offset, err = e.Offset.Eval(env, nil); err != nil {
		return err
	}
	if e.Bound != nil && !e.offset.IsNull() && e.Value.Contains(func(part *expr.Expr) bool { return part.Type.Is(datum.Time) }) {
		e.offset = datum.NewInterval(datetime.Interval{Micros: e.offset.Interval().Micros}) // days and months do not move a time
	}
	zero, err := datum.ParseText(e.Offset.Type.Base(), "0", nil)
	switch {
	case e.offset.IsNull():
		return pgerr.New(pgerr.NullValueNotAllowed, "frame offset must not be null")
	case datum.Compare(e.offset, zero) < 0:
		return pgerr.New(pgerr.InvalidFrameOffset, "frame offset must not be negative")
	case e.Bound != nil && !logical.IsFinite(e.Offset.Type, e.offset):
		return pgerr.Unsupported("a frame offset that is not finite")
	}
	return err
}

func (w *windower) next() ([]datum.Datum, error) {
	if w.position+1 == w.rows.count {
		if w.ahead == nil {
			return nil, nil
		}
		if err := w.loadPartition(); err != nil {
			return nil, err
		}
	}
	w.position++
	current, err := w.current.at(w.position)
	for _, edge := range w.edges {
		if err == nil {
			err = w.move(edge, current)
		}
	}
	copy(w.row, current[:w.width])
	env := &w.x.Env
	env.Release(w.held)
	mark := env.Held()
	for i := 0; i < len(w.calls) && err == nil; i++ {
		w.row[w.width+i], err = w.compute(&w.calls[i], current)
	}
	w.held = env.Held() - mark
	return w.row, err
}

func (w *windower) loadPartition() (err error) {
	w.rows.close()
	for _, c := range w.cursors {
		c.reset()
	}
	for i := range w.calls {
		call := &w.calls[i]
		call.state, call.sliding[0].tail, call.sliding[1].tail, call.sliding[2].tail = nil, nil, nil, nil
	}
	w.position, w.start.position, w.end.position, w.peersStart.position, w.peersEnd.position = -1, 0, 0, 0, 0
	var partition, peers []byte
	stored, group := make([]datum.Datum, w.width+2), int64(0)
	for w.ahead != nil && err == nil {
		if _, err := w.partitionKey.make(&w.x.Env, w.ahead); err != nil {
			return err
		}
		if w.rows.count > 0 && !bytes.Equal(partition, w.partitionKey.bytes) {
			return nil
		}
		if _, err := w.orderKey.make(&w.x.Env, w.ahead); err != nil {
			return err
		}
		if w.rows.count == 0 || !bytes.Equal(peers, w.orderKey.bytes) {
			partition, peers, group = append(partition[:0], w.partitionKey.bytes...), append(peers[:0], w.orderKey.bytes...), group+1
		}
		copy(stored, w.ahead[:w.width])
		stored[w.width] = datum.NewInt(group)
		if w.start.Bound != nil || w.end.Bound != nil {
			stored[w.width+1] = w.orderKey.values[0]
		}
		if err = w.rows.add(stored); err == nil {
			w.ahead, err = w.input.next()
		}
	}
	return err
}

// move brings an edge to its place for the current row.
func (w *windower) move(e *frameEdge, current []datum.Datum) error {
	count := w.rows.count
	distance := 0
	if e.unit != logical.Range && e.Offset != nil {
		distance = int(min(e.offset.Int(), int64(count)))
		if e.Preceding {
			distance = -distance
		}
	}
	past := 0 // an end lies past the rows that are level with it
	if e.isEnd {
		past = 1
	}
	switch {
	case e.Unbounded:
		e.position = past * count
		return nil
	case e.unit == logical.Rows:
		e.position = min(max(w.position+distance+past, 0), count)
		return nil
	}
	defer w.x.Env.ReleaseTo(w.x.Env.Held())
	place, err := w.placer(e, current, distance)
	for err == nil && e.position < count {
		var row []datum.Datum
		order := 0
		if row, err = e.cursor.at(e.position); err == nil {
			order, err = place(row)
		}
		if order >= past {
			break
		}
		e.position++
	}
	return err
}

// placer returns a function that tells whether a row comes before an edge (-1), at it (0) or after it (1).
func (w *windower) placer(e *frameEdge, current []datum.Datum, groups int) (func(row []datum.Datum) (int, error), error) {
	value := current[w.width+1]
	if e.Bound == nil || value.IsNull() {
		group := current[w.width].Int() + int64(groups)
		return func(row []datum.Datum) (int, error) { return cmp.Compare(row[w.width].Int(), group), nil }, nil
	}
	bound, err := e.Bound.Eval(&w.x.Env, []datum.Datum{value, e.offset})
	order := w.window.Order[0].Order
	return func(row []datum.Datum) (int, error) {
		defer w.x.Env.ReleaseTo(w.x.Env.Held())
		value, err := e.Value.Eval(&w.x.Env, row[w.width+1:])
		switch {
		case value.IsNull() && order.NullsFirst:
			return -1, err
		case value.IsNull():
			return 1, err
		case order.Desc:
			return datum.Compare(bound, value), err
		}
		return datum.Compare(value, bound), err
	}, err
}

// frame returns the positions of the current row's frame, as up to three ranges.
func (w *windower) frame() [3][2]int {
	start, end := w.start.position, max(w.start.position, w.end.position)
	within := func(from, to int) [2]int { return [2]int{min(max(from, start), end), min(max(to, start), end)} }
	self, peers := within(w.position, w.position+1), within(w.peersStart.position, w.peersEnd.position)
	switch w.window.Frame.Exclude {
	case logical.CurrentRow:
		return [3][2]int{{start, self[0]}, {self[1], end}}
	case logical.Group:
		return [3][2]int{{start, peers[0]}, {peers[1], end}}
	case logical.Ties:
		return [3][2]int{{start, peers[0]}, self, {peers[1], end}}
	}
	return [3][2]int{{start, end}}
}

func (w *windower) compute(call *windowCall, current []datum.Datum) (datum.Datum, error) {
	count := float64(w.rows.count)
	switch call.Name {
	case "row_number":
		return datum.NewInt(int64(w.position + 1)), nil
	case "rank":
		return datum.NewInt(int64(w.peersStart.position + 1)), nil
	case "dense_rank":
		return current[w.width], nil
	case "percent_rank":
		return datum.NewFloat(float64(w.peersStart.position) / max(count-1, 1)), nil
	case "cume_dist":
		return datum.NewFloat(float64(w.peersEnd.position) / count), nil
	case "ntile":
		return w.ntile(call, current)
	case "lag", "lead":
		return w.neighbour(call, current)
	case "first_value", "last_value", "nth_value":
		return w.nthValue(call, current)
	}
	return w.aggregate(call)
}

func (w *windower) ntile(call *windowCall, current []datum.Datum) (_ datum.Datum, err error) {
	if w.position == 0 || call.result.IsNull() { // the buckets begin at the first row whose argument is not NULL
		call.from = w.position
		call.result, err = call.Args[0].Eval(&w.x.Env, current)
	}
	switch {
	case err != nil || call.result.IsNull():
		return datum.Null, err
	case call.result.Int() <= 0:
		return datum.Null, pgerr.New(pgerr.InvalidArgumentForNtile, "argument of ntile must be greater than zero")
	}
	// The first few buckets have one row more than the others.
	buckets, position := int(call.result.Int()), w.position-call.from
	size, larger := w.rows.count/buckets, w.rows.count%buckets
	bucket := position / (size + 1)
	if bucket >= larger {
		bucket = larger + (position-larger*(size+1))/size
	}
	return datum.NewInt(int64(bucket + 1)), nil
}

func (w *windower) neighbour(call *windowCall, current []datum.Datum) (_ datum.Datum, err error) {
	offset := datum.NewInt(1)
	if len(call.Args) > 1 {
		offset, err = call.Args[1].Eval(&w.x.Env, current)
		if err != nil || offset.IsNull() {
			return datum.Null, err
		}
	}
	position := w.position + int(offset.Int())
	if call.Name == "lag" {
		position = w.position - int(offset.Int())
	}
	switch {
	case position >= 0 && position < w.rows.count:
		return w.valueAt(call, position)
	case len(call.Args) > 2:
		return call.Args[2].Eval(&w.x.Env, current)
	}
	return datum.Null, nil
}

func (w *windower) valueAt(call *windowCall, position int) (datum.Datum, error) {
	row, err := call.cursor.at(position)
	if err != nil {
		return datum.Null, err
	}
	return call.Args[0].Eval(&w.x.Env, row)
}

func (w *windower) nthValue(call *windowCall, current []datum.Datum) (datum.Datum, error) {
	frame, n := w.frame(), 1
	switch call.Name {
	case "last_value":
		n = max(1, frame[0][1]-frame[0][0]+frame[1][1]-frame[1][0]+frame[2][1]-frame[2][0])
	case "nth_value":
		nth, err := call.Args[1].Eval(&w.x.Env, current)
		if err != nil || nth.IsNull() {
			return datum.Null, err
		}
		n = int(nth.Int())
		if n <= 0 {
			return datum.Null, pgerr.New(pgerr.InvalidArgumentForNthValue, "argument of nth_value must be greater than zero")
		}
	}
	for _, part := range frame {
		if n <= part[1]-part[0] {
			return w.valueAt(call, part[0]+n-1)
		}
		n -= part[1] - part[0]
	}
	return datum.Null, nil
}

// aggregate computes an aggregate over the frame.
func (w *windower) aggregate(call *windowCall) (_ datum.Datum, err error) {
	frame := w.frame()
	switch {
	case w.slides(call, frame):
		return w.aggregateSliding(call, frame)
	case call.state == nil || w.window.Frame.Exclude != logical.NoOthers || frame[0][0] != call.from:
		call.state, call.from = call.NewAccumulator(), frame[0][0]
	case frame[0][1] == call.to:
		return call.result, nil
	default:
		frame[0][0] = call.to
	}
	call.to = frame[0][1]
	for _, part := range frame {
		for position := part[0]; position < part[1]; position++ {
			if err := w.accumulate(call, call.state, position); err != nil {
				return datum.Null, err
			}
		}
	}
	if call.result, err = call.state.Result(); err == nil {
		err = w.x.Env.Step(call.charged)
	}
	return call.result, err
}

func (w *windower) accumulate(call *windowCall, state *expr.Accumulator, position int) error {
	env := &w.x.Env
	defer env.ReleaseTo(env.Held())
	row, err := call.cursor.at(position)
	if err == nil {
		err = state.Add(env, row)
	}
	if growth := state.Size() - call.charged; growth > 0 && err == nil {
		call.charged, err = call.charged+growth, env.Memory.Grow(growth, "a window function")
	}
	return err
}
