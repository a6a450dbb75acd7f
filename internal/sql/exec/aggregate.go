package exec

import (
	"bytes"

	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

type group struct {
	values []datum.Datum
	states []*expr.Accumulator
}

func (g *group) stateBytes() (n int) {
	for _, state := range g.states {
		n += state.Size()
	}
	return n
}

func (g *group) merge(partials []byte) (err error) {
	for _, state := range g.states {
		if partials, err = state.Merge(partials); err != nil {
			return err
		}
	}
	return nil
}

// A grouper gathers groups in a hash table. When that passes its spill
// threshold, it empties the table into a sorter as partial states, and in the end
// merges adjacent states with the same key.
type grouper struct {
	x              *Execution
	node           *plan.Aggregate
	byKey          map[string]*group
	groups         []*group // in the order of arrival
	held           int      // bytes charged to the execution
	spillThreshold int      // how many of those it takes before it spills
	spill          *sorter
	key            []byte
	row            []datum.Datum
}

func (x *Execution) aggregate(node *plan.Aggregate) (operator, error) {
	g := &grouper{
		x: x, node: node, byKey: map[string]*group{}, spillThreshold: x.spillThreshold(),
		row: make([]datum.Datum, len(node.Keys)+len(node.Aggregates)),
	}
	if len(node.Keys) == 0 { // there is one group even if there are no rows
		g.find(nil)
	}
	gather := g.gatherRows
	if node.Pushed {
		gather = g.gatherPartials
	}
	if err := gather(); err != nil {
		return nil, err
	}
	if g.spill != nil {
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

func (g *grouper) gatherRows() error {
	env, values, held := &g.x.Env, make([]datum.Datum, len(g.node.Keys)), 0
	return g.x.each(g.node.Input, func(row []datum.Datum) error {
		if err := env.EvalRow(values, g.node.Keys, row, &held); err != nil {
			return err
		}
		group, charged := g.find(values)
		mark := env.Held()
		for _, state := range group.states {
			if err := state.Add(env, row); err != nil {
				return err
			}
		}
		env.ReleaseTo(mark)
		return g.charge(group.stateBytes() - charged)
	})
}

func (g *grouper) gatherPartials() error {
	env := &g.x.Env
	s, err := g.x.newScanner(g.node.Input.(*plan.Scan), 0)
	if err != nil {
		return err
	}
	if s.late != nil {
		return g.gatherRows()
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
	if s.node != nil {
		defer s.charge(g.x.work())
	}
	return g.x.Statement.Aggregate(env.Context, &s.request, keys, aggregates, func(values []datum.Datum, partials []byte) error {
		group, charged := g.find(values)
		if err := group.merge(partials); err != nil {
			return err
		}
		return g.charge(group.stateBytes() - charged)
	})
}

func (g *grouper) newGroup(values []datum.Datum) *group {
	fresh := &group{values: make([]datum.Datum, len(values)), states: make([]*expr.Accumulator, len(g.node.Aggregates))}
	for i, value := range values {
		fresh.values[i] = value.Clone()
	}
	for i := range fresh.states {
		fresh.states[i] = g.node.Aggregates[i].NewAccumulator()
	}
	return fresh
}

// find returns the group with the given values, and how much of its states has
// been charged. For a new group that is negative, so the caller also charges its key.
func (g *grouper) find(values []datum.Datum) (_ *group, charged int) {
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

func (g *grouper) charge(bytes int) error {
	if g.node.Mergeable && g.held+bytes > g.spillThreshold || !g.x.Env.Memory.TryGrow(bytes) {
		if !g.node.Mergeable {
			return g.x.Env.Memory.Exhausted("grouping")
		}
		return g.spillGroups()
	}
	g.held += bytes
	return nil
}

func (g *grouper) spillGroups() error {
	if g.spill == nil {
		g.spill = g.x.newSorter(0)
	}
	g.x.Env.Memory.Shrink(g.held)
	var value []byte
	for _, group := range g.groups {
		g.key, value = appendKeys(g.key[:0], group.values), datum.AppendValues(value[:0], group.values)
		for _, state := range group.states {
			value = state.AppendPartial(value)
		}
		if err := g.spill.add(g.key, value); err != nil {
			return err
		}
	}
	g.byKey, g.groups, g.held = map[string]*group{}, nil, 0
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
	ahead, more, err := g.spill.next()
	return operatorFunc(func() ([]datum.Datum, error) {
		var merged *group
		for g.key = append(g.key[:0], ahead.key...); more && bytes.Equal(ahead.key, g.key); {
			partials, err := datum.DecodeValues(ahead.value, values)
			if err != nil {
				return nil, err
			}
			if merged == nil {
				merged = g.newGroup(values)
			}
			if err := merged.merge(partials); err != nil {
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

func (g *grouper) result(group *group) (_ []datum.Datum, err error) {
	results := g.row[copy(g.row, group.values):]
	for i, state := range group.states {
		if results[i], err = state.Result(); err != nil {
			return nil, err
		}
	}
	return g.row, g.x.checkpoint()
}
