package logical

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// Grouping sets are one ordinary grouping, so their input is read once and their groups can spill. Each row is repeated
// for each set, with the set's number as one more key, and with NULL for the keys that the set lacks:
//
//	GROUP BY ROLLUP (a, b)   is   GROUP BY CASE WHEN n < 3 THEN a END, CASE WHEN n = 1 THEN b END, n   for n = 1, 2, 3
//
// An empty set has a group even without rows. A full join with the numbers of the empty sets adds those.

// These are PostgreSQL's limits.
const maxGroupingSets, maxCubeItems, maxGroupingArguments = 4096, 12, 31

// A groupingSet has positions in clauses.groupBy.
type groupingSet []int

// A groupingCall is a call of GROUPING.
type groupingCall struct {
	args []*expr.Expr
	id   int
}

var errTooManySets = pgerr.New(pgerr.StatementTooComplex, "too many grouping sets present (maximum %d)", maxGroupingSets)

func (b *Builder) resolveGroups(c *clauses, s *pg.SelectStmt) error {
	if len(s.GroupClause) == 0 {
		return nil
	}
	c.groupingSets = []groupingSet{nil}
	for _, item := range s.GroupClause {
		sets, err := b.groupingSetsOf(c, item)
		if err != nil {
			return err
		} else if len(c.groupingSets)*len(sets) > maxGroupingSets {
			return errTooManySets
		} else if err := b.binder.Meter.Step(len(c.groupingSets) * len(sets) * len(c.groupBy)); err != nil {
			return err
		}
		c.groupingSets = product(c.groupingSets, sets)
	}
	if s.GroupDistinct {
		slices.SortFunc(c.groupingSets, slices.Compare)
		c.groupingSets = slices.CompactFunc(c.groupingSets, slices.Equal)
	}
	for position, key := range c.groupBy {
		if !c.inEverySet(position) && len(key.Columns()) == 0 { // nothing would tell it from an equal constant in the select list
			return pgerr.Unsupported("a constant in a grouping set")
		}
	}
	return nil
}

// product returns the union of each set of one list with each of another, in order and without repetitions.
func product(left, right []groupingSet) (sets []groupingSet) {
	for _, l := range left {
		for _, r := range right {
			sets = append(sets, slices.Compact(slices.Sorted(slices.Values(slices.Concat(l, r)))))
		}
	}
	return sets
}

// groupingSetsOf returns those that an item of GROUP BY stands for.
func (b *Builder) groupingSetsOf(c *clauses, item *pg.Node) (sets []groupingSet, _ error) {
	list := item.GetGroupingSet()
	if list == nil {
		set, err := b.addGroupKeys(c, item)
		return []groupingSet{set}, err
	}
	b.binder.NeedsLiterals = true // a + 1 may be a key beside a, and is then not computed from that
	if err := b.binder.CheckUpgraded("a grouping set"); err != nil {
		return nil, err
	} else if list.Kind == pg.GroupingSetKind_GROUPING_SET_CUBE && len(list.Content) > maxCubeItems {
		return nil, pgerr.New(pgerr.TooManyColumns, "CUBE is limited to %d elements", maxCubeItems)
	}
	if list.Kind != pg.GroupingSetKind_GROUPING_SET_SETS {
		sets = []groupingSet{nil}
	}
	for _, item := range list.Content {
		inner, err := b.groupingSetsOf(c, item)
		if err != nil {
			return nil, err
		}
		switch list.Kind {
		case pg.GroupingSetKind_GROUPING_SET_ROLLUP:
			inner = product(sets[len(sets)-1:], inner)
		case pg.GroupingSetKind_GROUPING_SET_CUBE:
			inner = product(sets, inner)
		}
		sets = append(sets, inner...)
		if len(sets) > maxGroupingSets {
			return nil, errTooManySets
		}
	}
	return sets, nil
}

// addGroupKeys takes one expression, or a list in parentheses.
func (b *Builder) addGroupKeys(c *clauses, item *pg.Node) (set groupingSet, _ error) {
	items := []*pg.Node{item}
	if row := item.GetRowExpr(); row.GetRowFormat() == pg.CoercionForm_COERCE_IMPLICIT_CAST { // (a, b), but not ROW(a, b)
		items = row.Args
	}
	for _, item := range items {
		key, err := b.groupKey(c, item)
		if err != nil {
			return nil, err
		}
		if err := b.binder.Meter.Step(len(c.groupBy) * bind.CompareWork); err != nil {
			return nil, err
		}
		position := slices.IndexFunc(c.groupBy, key.Equal)
		if position < 0 {
			position, c.groupBy = len(c.groupBy), append(c.groupBy, key)
		}
		set = append(set, position)
		if position == bind.MaxTargets {
			return nil, bind.ErrTooManyTargets
		}
	}
	return set, nil
}

// has takes a key beyond those of GROUP BY, which depends on a primary key, to be in every set.
func (c *clauses) has(set groupingSet, position int) bool {
	_, found := slices.BinarySearch(set, position)
	return found || position >= len(c.groupBy)
}

func (c *clauses) inEverySet(position int) bool {
	return every(c.groupingSets, func(set groupingSet) bool { return c.has(set, position) })
}

// Grouping implements bind.Queries.
func (b *Builder) Grouping(n *pg.GroupingFunc, scope bind.Scope, clause bind.Clause) (_ *expr.Expr, err error) {
	switch {
	case !clause.Aggregates:
		return nil, pgerr.New(pgerr.GroupingError, "grouping operations are not allowed in %s", clause.Name)
	case len(n.Args) > maxGroupingArguments:
		return nil, pgerr.New(pgerr.TooManyArguments, "GROUPING must have fewer than %d arguments", maxGroupingArguments+1)
	}
	b.binder.NeedsLiterals = true
	call, c := groupingCall{args: make([]*expr.Expr, len(n.Args))}, b.clauses
	for i, arg := range n.Args {
		if call.args[i], err = b.binder.Expr(arg, scope, bind.Clause{Name: "GROUPING"}); err != nil {
			return nil, err
		}
	}
	if slices.ContainsFunc(ColumnsOf(call.args), func(id int) bool { return b.binder.Columns[id].Level != b.binder.Level }) {
		return nil, pgerr.Unsupported("GROUPING of an outer query's column")
	}
	for _, other := range c.groupings {
		if slices.EqualFunc(other.args, call.args, (*expr.Expr).Equal) {
			return b.column(other.id), nil
		}
	}
	call.id = b.binder.NewColumn("", "grouping", datum.Int4.Type())
	c.groupings = append(c.groupings, call)
	if len(c.groupings) > bind.MaxTargets {
		return nil, bind.ErrTooManyTargets
	}
	return b.column(call.id), b.binder.CheckUpgraded("GROUPING")
}

func integer(value int) *expr.Expr {
	return expr.NewConst(datum.NewInt(int64(value)), datum.Int4.Type())
}

// bySet returns the expression that picks the value of a set, by its number.
func (c *clauses) bySet(number *expr.Expr, kind datum.Kind, value func(groupingSet) datum.Datum) *expr.Expr {
	var values []datum.Datum
	for _, set := range c.groupingSets {
		values = append(values, value(set))
	}
	e := expr.NewCall(expr.Builtins(expr.Subscript)[0], expr.NewConst(datum.NewArray(values), kind.ArrayType()), number)
	e.Type = kind.Type()
	return e
}

// overSets turns a grouping by all of a query's keys into one by each of its sets, and computes its calls of GROUPING.
func (b *Builder) overSets(c *clauses, groups *Aggregate) (node Node, err error) {
	node, number := groups, integer(1)
	if len(c.groupingSets) > 1 {
		if err := b.binder.Meter.Reserve(2 * len(c.groupingSets) * (len(groups.Keys) + len(c.groupings))); err != nil {
			return nil, err
		}
		if number, err = b.repeatForSets(c, groups); err != nil {
			return nil, err
		}
		node, number = b.withEmptyGroups(c, groups, number)
	}
	calls := &Extend{Input: node}
	for _, call := range c.groupings {
		var positions []int
		for _, arg := range call.args {
			positions = append(positions, slices.IndexFunc(c.groupBy, arg.Equal))
		}
		if slices.Contains(positions, -1) {
			return nil, pgerr.New(pgerr.GroupingError, "arguments to GROUPING must be grouping expressions of the associated query level")
		}
		node, calls.IDs = calls, append(calls.IDs, call.id)
		calls.Exprs = append(calls.Exprs, c.bySet(number, datum.Int4, func(set groupingSet) datum.Datum {
			var absent int64
			for _, position := range positions {
				absent = absent<<1 | datum.NewBool(!c.has(set, position)).Int()
			}
			return datum.NewInt(absent)
		}))
	}
	return node, nil
}

// repeatForSets returns the column that has the number of a group's set.
func (b *Builder) repeatForSets(c *clauses, groups *Aggregate) (number *expr.Expr, _ error) {
	numbers, err := b.series([]*expr.Expr{integer(1), integer(len(c.groupingSets))})
	if err != nil {
		return nil, err
	}
	number = b.column(b.binder.NewColumn("", "grouping_set", datum.Int4.Type()))
	computed := &Extend{Input: groups.Input} // once for each row
	for i, key := range groups.Keys {
		if key.Op != expr.Column {
			id := b.binder.NewColumnOf("", key.Type, key)
			computed.Exprs, computed.IDs, key, groups.Input = append(computed.Exprs, key), append(computed.IDs, id), b.column(id), computed
		}
		if !c.inEverySet(i) {
			has := c.bySet(number, datum.Bool, func(set groupingSet) datum.Datum { return datum.NewBool(c.has(set, i)) })
			key = &expr.Expr{Op: expr.Case, Type: key.Type, Args: []*expr.Expr{has, key, expr.NewConst(datum.Null, key.Type)}}
		}
		groups.Keys[i] = key
	}
	groups.Input = &Expand{groups.Input, &Function{Calls: []Call{numbers}, IDs: []int{number.Index}}}
	groups.IDs, groups.Keys = slices.Insert(groups.IDs, len(groups.Keys), number.Index), append(groups.Keys, number)
	return number, nil
}

// withEmptyGroups adds the group of each empty set, if the input has no rows. It returns a new column for the sets' numbers.
func (b *Builder) withEmptyGroups(c *clauses, groups *Aggregate, number *expr.Expr) (Node, *expr.Expr) {
	empty := &Values{IDs: []int{b.binder.NewColumn("", "empty_set", number.Type)}}
	for i, set := range c.groupingSets {
		if len(set) == 0 {
			empty.Rows = append(empty.Rows, []*expr.Expr{integer(i + 1)})
		}
	}
	if empty.Rows == nil {
		return groups, number
	}
	orElse := func(value, other *expr.Expr) *expr.Expr {
		return &expr.Expr{Op: expr.Coalesce, Type: value.Type, Args: []*expr.Expr{value, other}}
	}
	emptyNumber := b.column(empty.IDs[0])
	all := &Project{Input: &Join{FullJoin, groups, empty, expr.NewCompare(expr.Equal, number, emptyNumber)}, IDs: slices.Clone(groups.IDs)}
	for i, id := range all.IDs {
		if id == number.Index {
			all.IDs[i], all.Exprs = b.binder.NewColumn("", "grouping_set", number.Type), append(all.Exprs, orElse(number, emptyNumber))
			continue
		}
		groups.IDs[i] = b.binder.NewColumnOf(b.binder.Columns[id].Name, b.binder.Columns[id].Type, b.column(id))
		value := b.column(groups.IDs[i])
		if at := i - len(groups.Keys); at >= 0 {
			if ofNoRows, _ := groups.Aggregates[at].NewAccumulator().Result(); !ofNoRows.IsNull() { // it is a count, which is never NULL
				value = orElse(value, expr.NewConst(ofNoRows, value.Type))
			}
		}
		all.Exprs = append(all.Exprs, value)
	}
	return all, b.column(all.IDs[len(groups.Keys)-1])
}
