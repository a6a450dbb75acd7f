package exec

import (
	"bytes"
	"encoding/binary"

	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

type group struct {
	values []datum.Datum
	states []expr.Accumulator
}

func (g *group) stateBytes() (n int) {
	for i := range g.states {
		n += g.states[i].Size()
	}
	return n
}

func (g *group) listBytes() (n int) {
	for i := range g.states {
		n += g.states[i].ListBytes()
	}
	return n
}

func (g *group) merge(partials []byte) (err error) {
	for i := range g.states {
		if partials, err = g.states[i].Merge(partials); err != nil {
			return err
		}
	}
	return nil
}

// A grouper gathers groups in a hash table. When that passes its spill threshold, it empties the table
// into a sorter, as the parts of each state, and in the end merges the adjacent parts of each group.
type grouper struct {
	x              *Execution
	node           *plan.Aggregate
	byKey          map[string]*group
	groups         []*group // in the order of arrival
	held           int      // bytes charged to the execution
	spillThreshold int      // how many of those it takes before it spills
	spill          sorter
	spilled        bool
	key            []byte
	row            []datum.Datum
}

func (x *Execution) newGrouper(node *plan.Aggregate) *grouper {
	g := &grouper{x: x, node: node, spill: sorter{x: x}, row: make([]datum.Datum, len(node.Keys)+len(node.Aggregates))}
	x.own(&g.spill)
	return g
}

func (g *grouper) emptyTable() {
	g.x.Env.Memory.Shrink(g.held)
	g.byKey, g.groups, g.held = map[string]*group{}, nil, 0
}

func (g *grouper) group(rows segment) (_ operator, err error) {
	g.emptyTable()
	g.spill.close()
	g.spilled, g.spillThreshold = false, g.x.spillThreshold()
	if len(g.node.Keys) == 0 { // there is one group even if there are no rows
		g.find(nil)
	}
	if g.node.Pushed {
		err = g.gatherPartials(rows)
	} else {
		err = g.gatherRows(rows)
	}
	if err != nil {
		return nil, err
	}
	if g.spilled {
		return g.fromSpill()
	}
	return operatorFunc(func() ([]datum.Datum, error) {
		if len(g.groups) == 0 {
			return nil, nil
		}
		next := g.groups[0]
		g.groups = g.groups[1:]
		return g.result(next)
	}), nil
}

func (g *grouper) gatherRows(rows segment) error {
	env, values, held := &g.x.Env, make([]datum.Datum, len(g.node.Keys)), 0
	defer func() { env.Release(held) }()
	return rows(func(row []datum.Datum) error {
		if err := env.EvalRow(values, g.node.Keys, row, &held); err != nil {
			return err
		}
		group, charged := g.find(values)
		mark := env.Held()
		for i := range group.states {
			if err := group.states[i].Add(env, row); err != nil {
				return err
			}
		}
		env.ReleaseTo(mark)
		return g.charge(group, group.stateBytes()-charged)
	})
}

func (g *grouper) gatherPartials(rows segment) error {
	env := &g.x.Env
	s, err := g.x.newScanner(g.node.Input.(*plan.Scan), 0)
	if err != nil {
		return err
	}
	if s.late != nil {
		return g.gatherRows(rows)
	}
	keys, aggregates := make([]*expr.Expr, len(g.node.Keys)), make([]expr.Aggregate, len(g.node.Aggregates))
	for i, key := range g.node.Keys {
		if keys[i], err = key.Fold(env); err != nil {
			return err
		}
	}
	for i, call := range g.node.Aggregates {
		if aggregates[i], err = call.Map(func(e *expr.Expr) (*expr.Expr, error) { return e.Fold(env) }); err != nil {
			return err
		}
	}
	defer s.countRows(g.x.Statement.Work())
	if s.node != nil {
		defer s.charge(g.x.work())
	}
	return g.x.Statement.Aggregate(env.Context, &s.request, keys, aggregates, func(values []datum.Datum, partials []byte) error {
		group, charged := g.find(values)
		if err := group.merge(partials); err != nil {
			return err
		}
		return g.charge(group, group.stateBytes()-charged)
	})
}

func (g *grouper) newGroup(values []datum.Datum) *group {
	fresh := &group{values: make([]datum.Datum, len(values)), states: make([]expr.Accumulator, len(g.node.Aggregates))}
	for i, value := range values {
		fresh.values[i] = value.Clone()
	}
	for i := range fresh.states {
		fresh.states[i] = *g.node.Aggregates[i].NewAccumulator()
	}
	return fresh
}

// find returns the group with the given values, and how much of its states has
// been charged. For a new group that is negative, so the caller also charges its key.
func (g *grouper) find(values []datum.Datum) (_ *group, charged int) {
	if len(values) == 0 && len(g.groups) == 1 {
		return g.groups[0], g.groups[0].stateBytes()
	}
	g.key = appendKeys(g.key[:0], values)
	if found := g.byKey[string(g.key)]; found != nil {
		return found, found.stateBytes()
	}
	fresh := g.newGroup(values)
	g.byKey[string(g.key)], g.groups = fresh, append(g.groups, fresh)
	size := len(g.key) + 2*mapEntryBytes
	for _, value := range values {
		size += value.Size()
	}
	return fresh, -size
}

// charge accounts for the growth of a group.
func (g *grouper) charge(grown *group, bytes int) error {
	if g.held+bytes <= g.spillThreshold && g.x.Env.Memory.TryGrow(bytes) {
		g.held += bytes
		return nil
	}
	// A list has to be in memory in the end. So one that takes much of it stays, and fails before it has filled the disk.
	const fewGroups = 16
	if grown.listBytes()*fewGroups > g.spillThreshold {
		return g.grow(bytes)
	}
	return g.spillGroups()
}

// spillGroups gives each group a record of its values, and then one for each part of its states.
// The key of a part is that of the group, the number of the state, and the key of the part.
func (g *grouper) spillGroups() error {
	groups := g.groups
	g.emptyTable()
	g.spilled = true
	var value []byte
	for _, group := range groups {
		g.key, value = appendKeys(g.key[:0], group.values), datum.AppendValues(value[:0], group.values)
		for i := range group.states {
			value = group.states[i].AppendPartial(value)
		}
		if err := g.spill.add(g.key, value); err != nil {
			return err
		}
		length := len(g.key)
		for i := range group.states {
			for key, part := range group.states[i].Parts() {
				g.key = append(binary.BigEndian.AppendUint32(g.key[:length], uint32(i)), key...)
				if err := g.spill.add(g.key, part); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (g *grouper) fromSpill() (operator, error) {
	if err := g.spillGroups(); err != nil {
		return nil, err
	}
	if err := g.spill.finish(); err != nil {
		return nil, err
	}
	values := make([]datum.Datum, len(g.node.Keys))
	var merged *group
	merge := func(r record) error {
		if part := r.key[len(g.key):]; len(part) > 0 {
			state := &merged.states[binary.BigEndian.Uint32(part)]
			before := state.Size()
			if err := state.MergePart(part[4:], r.value); err != nil {
				return err
			}
			return g.grow(state.Size() - before)
		}
		partials, err := datum.DecodeValues(r.value, values)
		if err != nil {
			return err
		}
		if merged == nil {
			merged = g.newGroup(values)
		}
		return merged.merge(partials)
	}
	ahead, more, err := g.spill.next()
	return operatorFunc(func() (_ []datum.Datum, err error) {
		g.x.Env.Memory.Shrink(g.held)
		merged, g.held = nil, 0
		// No group's key is a prefix of another's.
		for g.key = append(g.key[:0], ahead.key...); more && bytes.HasPrefix(ahead.key, g.key); {
			if err := merge(ahead); err != nil {
				return nil, err
			}
			if ahead, more, err = g.spill.next(); err != nil {
				return nil, err
			}
		}
		if merged == nil {
			return nil, nil
		}
		return g.result(merged)
	}), err
}

func (g *grouper) grow(bytes int) error {
	err := g.x.Env.Memory.Grow(bytes, "grouping")
	if err == nil {
		g.held += bytes
	}
	return err
}

func (g *grouper) result(group *group) (_ []datum.Datum, err error) {
	results := g.row[copy(g.row, group.values):]
	for i := range group.states {
		if results[i], err = group.states[i].Result(); err != nil {
			return nil, err
		}
	}
	return g.row, g.x.checkpoint()
}
