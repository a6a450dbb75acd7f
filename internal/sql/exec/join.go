package exec

import (
	"bytes"
	"math"

	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A joiner is the operator of a plan.Join. It takes one outer row at a time, and goes through
// the inner rows that may match it. They come from one of three places: a hash table of all
// inner rows, a hash table of those that a probe found for a batch of outer rows, or a probe
// for the one row.
type joiner struct {
	x     *Execution
	node  *plan.Join
	outer operator
	inner *run
	row   []datum.Datum // the outer row, then the inner one

	keys  []joinKey // the node's alternatives
	key   int       // the one that is being searched for
	table *rowIndex
	whole bool     // table has all of Inner
	used  []uint64 // if its unmatched rows are wanted, a bit for each row of table

	batch     *cursor // over the outer rows that table was filled for
	taken     int     // of them
	batchRows int     // the size of the next batch
	want      demand  // on outer
	bound     int     // bytes reserved for the probe's parameters
	spent     float64 // on probes
	budget    float64 // for them

	state     joinState
	matched   bool // the outer row has had a match
	drained   bool // outer has ended
	regrouped bool // outer is in the order of the spilled table
}

type joinKey struct {
	outer, inner keyMaker
	usable       bool // the outer row's has no NULL
}

type joinState uint8

const (
	needsOuter joinState = iota
	searching            // table, for the outer row
	probing              // inner, for the outer row
	exhausted            // the outer row has no more matches
	leftOver             // all outer rows are done, and the inner rows without a match follow
	ended
)

// A keyMaker computes the join keys of one side's rows.
type keyMaker struct {
	exprs  []*expr.Expr
	number byte // tells a join's alternative keys apart in one table
	values []datum.Datum
	held   int
	bytes  []byte
}

// make sets bytes, and reports whether the key can equal another: it has no NULL.
func (k *keyMaker) make(env *expr.Env, row []datum.Datum) (bool, error) {
	if k.values == nil {
		k.values = make([]datum.Datum, len(k.exprs))
	}
	err := env.EvalRow(k.values, k.exprs, row, &k.held)
	k.bytes = appendKeys(append(k.bytes[:0], k.number), k.values)
	return err == nil && !hasNull(k.values), err
}

func (x *Execution) join(node *plan.Join, want demand) (_ operator, err error) {
	j := &joiner{
		x: x, node: node, inner: x.newRun(), row: make([]datum.Datum, node.OuterWidth+node.InnerWidth),
		keys:  make([]joinKey, max(len(node.Keys), 1)),
		table: x.newRowIndex(node.InnerWidth), batch: x.newRowBuffer(node.OuterWidth).newCursor(),
		batchRows: plan.LookupBatch, want: want.expected(), budget: math.Inf(1),
	}
	for i, key := range node.Keys {
		j.keys[i] = joinKey{outer: keyMaker{exprs: key.Outer, number: byte(i)}, inner: keyMaker{exprs: key.Inner, number: byte(i)}}
	}
	if node.Inner != nil {
		j.budget = node.Inner.Estimated().Cost
	}
	// A small batch saves nothing if the probe reads all of Inner, and only filters it by the keys.
	if want.rows > 0 && node.Batched && !node.Once && node.Probe.Estimated().Cost < j.budget {
		j.batchRows = int(min(want.rows, plan.LookupBatch))
	}
	j.outer, err = x.open(node.Outer, j.want)
	if node.Probe != nil && !node.Batched {
		j.outer = x.lookAhead(j.outer, j.want, probe{node.Probe, node.Bindings, j.probeDemand()})
	}
	return j, err
}

func (j *joiner) keepsInner() bool {
	return j.node.Kind == logical.RightJoin || j.node.Kind == logical.FullJoin
}

func (j *joiner) next() (_ []datum.Datum, err error) {
	for found := false; err == nil; {
		switch j.state {
		case needsOuter:
			err = j.advance()
		case searching, probing:
			found, err = j.match()
		case exhausted:
			kind := j.node.Kind
			found = !j.matched && (kind == logical.LeftJoin || kind == logical.FullJoin || kind == logical.AntiJoin)
			clear(j.row[j.node.OuterWidth:])
			j.state = needsOuter
		case leftOver:
			found, err = j.unmatchedInner()
		case ended:
			return nil, nil
		}
		if found {
			return j.row, err
		}
	}
	return nil, err
}

// advance moves on to the next outer row, and starts the search for its matches.
func (j *joiner) advance() error {
	outer, err := j.nextOuter()
	if err != nil {
		return err
	}
	if outer == nil {
		return j.finish()
	}
	copy(j.row, outer[:j.node.OuterWidth])
	j.state, j.matched = exhausted, false
	for i := range j.keys {
		if j.keys[i].usable, err = j.keys[i].outer.make(&j.x.Env, j.row); err != nil {
			return err
		}
	}
	if !j.findKey(0) {
		return nil
	}
	if !j.node.Batched {
		if err := j.buildIfDue(0); err != nil {
			return err
		}
	}
	if j.whole || j.node.Batched {
		j.state = searching
		j.table.seek(j.keys[j.key].outer.bytes)
		return nil
	}
	j.state = probing
	return j.probeRow()
}

// findKey moves to the first usable key from some position on, and reports whether there is one.
func (j *joiner) findKey(from int) bool {
	for j.key = from; j.key < len(j.keys) && !j.keys[j.key].usable; {
		j.key++
	}
	return j.key < len(j.keys)
}

// hasKey reports whether an inner row agrees with the outer one in any of some keys.
func (j *joiner) hasKey(inner []datum.Datum, keys []joinKey) (bool, error) {
	for i := range keys {
		key := &keys[i]
		if ok, err := key.inner.make(&j.x.Env, inner); err != nil || ok && bytes.Equal(key.inner.bytes, key.outer.bytes) {
			return ok, err
		}
	}
	return false, nil
}

func (j *joiner) finish() error {
	j.state = ended
	if !j.keepsInner() {
		j.table.close()
		return nil
	}
	err := j.buildIfDue(0)
	j.state = leftOver
	j.table.seekAll()
	clear(j.row)
	return err
}

func (j *joiner) nextOuter() ([]datum.Datum, error) {
	if j.node.Batched && !j.whole && j.taken == j.batch.buffer.count {
		if err := j.nextBatch(); err != nil {
			return nil, err
		}
	}
	switch {
	case j.taken < j.batch.buffer.count:
		j.taken++
		return j.batch.at(j.taken - 1)
	case j.drained:
		return nil, nil
	case j.whole && !j.regrouped && j.node.AnyOrder && j.want == everything && j.table.isThrashing():
		if err := j.regroupOuter(); err != nil {
			return nil, err
		}
	}
	return j.outer.next()
}

// regroupOuter sorts the remaining outer rows as the spilled table is sorted, so that each of its blocks is read once more.
func (j *joiner) regroupOuter() (err error) {
	j.regrouped = true
	sorter, key := j.x.newSorter(), &j.keys[0].outer
	var place, value []byte
	err = drain(j.outer, func(row []datum.Datum) error {
		if _, err := key.make(&j.x.Env, row); err != nil {
			return err
		}
		place, value = appendPlace(place[:0], hashOf(key.bytes)), datum.AppendValues(value[:0], row[:j.node.OuterWidth])
		return sorter.add(place, value)
	})
	if err == nil {
		j.outer, err = sorter.rows(j.node.OuterWidth)
	}
	return err
}

// match looks at one inner row, and reports whether the join yields a row for it.
func (j *joiner) match() (bool, error) {
	inner, err := j.nextInner()
	if inner == nil || err != nil {
		j.state = exhausted
		return false, err
	}
	copy(j.row[j.node.OuterWidth:], inner)
	if ok, err := j.node.Condition.Keeps(&j.x.Env, j.row); !ok {
		return false, err
	}
	j.matched = true
	if j.used != nil {
		j.used[j.table.found/64] |= 1 << (j.table.found % 64)
	}
	if j.node.Kind == logical.SemiJoin || j.node.Kind == logical.AntiJoin {
		j.state = exhausted
	}
	return j.node.Kind != logical.AntiJoin, nil
}

func (j *joiner) nextInner() ([]datum.Datum, error) {
	for j.state == searching {
		row, err := j.table.next()
		switch {
		case err != nil || row == nil && !j.findKey(j.key+1):
			return nil, err
		case row == nil:
			j.table.seek(j.keys[j.key].outer.bytes)
		default:
			if foundBefore, err := j.hasKey(row, j.keys[:j.key]); !foundBefore {
				return row, err
			}
		}
	}
	defer j.charge(j.x.work())
	for {
		row, err := j.inner.next()
		if row == nil || err != nil {
			return nil, err
		}
		if ok, err := j.hasKey(row, j.keys); ok || err != nil {
			return row, err
		}
	}
}

func (j *joiner) unmatchedInner() (bool, error) {
	inner, err := j.table.next()
	if inner == nil || err != nil {
		j.state = ended
		return false, err
	}
	copy(j.row[j.node.OuterWidth:], inner)
	return j.used[j.table.found/64]&(1<<(j.table.found%64)) == 0, nil
}

// work returns the cost of all that the statement has read so far.
func (x *Execution) work() float64 { return x.Statement.Work().Cost() }

// charge counts the work since an earlier moment as that of probes.
func (j *joiner) charge(since float64) { j.spent += j.x.work() - since }

// buildIfDue hashes all of Inner, unless the probes so far and the next, which is foreseen to cost so much, cost less than that would. If Inner turns
// out to cost far more than the probes have, it is given up, and is tried again when they have caught up.
func (j *joiner) buildIfDue(foreseen float64) error {
	const budgetFactor = 4
	spent := j.spent + foreseen
	if j.whole || j.node.Probe != nil && spent <= j.budget {
		return nil
	}
	limit := math.Inf(1)
	if j.node.Probe != nil {
		limit = j.x.work() + budgetFactor*spent
	}
	j.inner.probeKeys = 0
	whole, err := j.fill(j.node.Inner, limit)
	j.whole, j.budget = whole, 2*budgetFactor*spent
	if ahead, ok := j.outer.(*lookAhead); ok && whole {
		ahead.probes = nil
	}
	if err != nil || !j.keepsInner() {
		return err
	}
	j.used = make([]uint64, j.table.len()/64+1)
	return j.x.Env.Memory.Grow(8*len(j.used), "a join")
}

// fill puts the rows of a node in the table. It stops, and reports false, once the statement's work passes a limit.
func (j *joiner) fill(node plan.Node, limit float64) (whole bool, err error) {
	j.table.close()
	whole = true
	err = j.inner.each(j.x, node, everything, func(row []datum.Datum) (bool, error) {
		for i := range j.keys {
			key := &j.keys[i].inner
			ok, err := key.make(&j.x.Env, row)
			if err == nil && (ok || j.keepsInner()) {
				err = j.table.add(key.bytes, row)
			}
			if err != nil {
				return false, err
			}
		}
		whole = j.x.work() <= limit
		return whole, nil
	})
	if err != nil || !whole {
		j.table.close()
		return false, err
	}
	return true, j.table.finish()
}

// probeStart is the least that a probe counts for. One that reads no table does work that is not counted otherwise.
const probeStart = 1

func (j *joiner) probeRow() error {
	env := &j.x.Env
	env.Release(j.bound)
	mark := env.Held()
	if err := j.x.bind(j.node.Bindings, j.row); err != nil {
		return err
	}
	j.bound = env.Held() - mark
	defer j.charge(j.x.work() - probeStart)
	j.inner.probeKeys = 1
	return j.inner.start(j.x, j.node.Probe, j.probeDemand())
}

func (j *joiner) probeDemand() (want demand) {
	if j.node.Kind == logical.SemiJoin || j.node.Kind == logical.AntiJoin {
		want.rows = 1
	}
	return want
}

// nextBatch reads some outer rows, and fills the table with the inner rows that have their keys.
func (j *joiner) nextBatch() error {
	env := &j.x.Env
	j.batch.buffer.close()
	j.batch.reset()
	j.taken = 0
	if j.node.OuterLocks {
		j.batchRows = int(min(int64(j.batchRows), j.x.lockable(j.want, 0)))
	}
	keys, err := j.readBatch()
	if err != nil || j.batch.buffer.count == 0 {
		return err
	}
	j.batchRows = min(4*j.batchRows, plan.LookupBatch)
	foreseen := j.foresee(keys)
	if err := j.x.hedged.foresee(foreseen); err != nil {
		return err
	}
	if j.node.Once && !j.drained {
		j.whole, err = j.fill(j.node.Inner, math.Inf(1))
		return err
	}
	if err := j.buildIfDue(foreseen); err != nil || j.whole {
		return err
	}
	if len(keys[0]) == 0 {
		j.table.close()
		return nil
	}
	for i, binding := range j.node.Bindings {
		env.Params[binding.Param] = datum.NewArray(keys[i])
	}
	defer j.charge(j.x.work() - probeStart*float64(len(keys[0])))
	j.inner.probeKeys = len(keys[0])
	_, err = j.fill(j.node.Probe, math.Inf(1))
	return err
}

// foresee returns what the common values among the keys of a batch will cost.
func (j *joiner) foresee(keys [][]datum.Datum) (cost float64) {
	if common := j.node.Common; common != nil {
		var key []byte
		for _, value := range keys[common.Binding] {
			key = datum.AppendKey(key[:0], value, datum.Order{})
			cost += common.Costs[string(key)]
		}
	}
	return cost
}

// readBatch returns, for each binding, its value in each distinct key of the batch.
func (j *joiner) readBatch() (keys [][]datum.Datum, err error) {
	env, seen, bytes := &j.x.Env, map[string]bool{}, 0
	key := keyMaker{}
	for _, binding := range j.node.Bindings {
		key.exprs, keys = append(key.exprs, binding.Value), append(keys, nil)
	}
	defer func() { env.Release(key.held) }()
	for !j.drained && j.batch.buffer.count < j.batchRows && bytes < allowance {
		row, err := j.outer.next()
		j.drained = row == nil
		if j.drained || err != nil {
			return keys, err
		}
		if err := j.batch.buffer.add(row); err != nil {
			return nil, err
		}
		ok, err := key.make(env, row)
		if err != nil {
			return nil, err
		}
		if ok && !seen[string(key.bytes)] {
			seen[string(key.bytes)], bytes = true, bytes+len(key.bytes)
			for i, value := range key.values {
				keys[i] = append(keys[i], value.Clone())
			}
		}
	}
	return keys, nil
}
