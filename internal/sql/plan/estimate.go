package plan

import (
	"math"
	"slices"
	"time"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/stats"
	"ledgerline/internal/table"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// Costs are in the units of table.Work, in which a row of a scan costs 1.
const (
	rowCost    = 0.1 // of handling a row at the gateway
	hashCost   = 1.0 // of keeping a row in a hash table or a buffer
	sortCost   = 1.0 // for each row
	callCost   = table.CallCost
	lookupCost = table.FetchCost
)

// These guesses are for what no sample can tell.
const (
	unknownRows     = 100 // of a function
	unknownShare    = 0.3 // of the rows that meet a condition
	unknownDistinct = 200
	unknownList     = 10 // values in an array
	limitRows       = 20 // that a LIMIT lets through
)

// A profile is what the planner knows of a table's rows.
type profile struct {
	*stats.Table // nil if there is no sample, and then it goes by the form of the conditions
	handle       *stats.Handle
	matches      map[*expr.Expr][]bool // for each condition, the rows of the sample that meet it
}

// profileOf fetches a table's statistics, and ties the plan to them.
func (p *planner) profileOf(t *catalog.Table) *profile {
	if p.profiles[t] == nil {
		found := &profile{matches: map[*expr.Expr][]bool{}}
		if p.Statistics != nil {
			found.handle, found.Table = p.Statistics(t)
			p.plan.Statistics = append(p.plan.Statistics, found.handle)
		}
		if found.Table != nil && len(found.Sample) == 0 {
			found.Table = nil
		}
		p.profiles[t] = found
	}
	return p.profiles[t]
}

// A subject is an expression over a table's row, with all the conditions that compare it with values.
type subject struct {
	*expr.Expr
	conditions []*expr.Expr
	constraint *constraint
}

// maxEstimated bounds the conditions that an estimate looks at.
const maxEstimated = 32

// subjectsOf sorts conditions by their subjects. The others constrain none.
func subjectsOf(conditions []*expr.Expr) (subjects []subject, others []*expr.Expr) {
	for _, condition := range conditions[:min(len(conditions), maxEstimated)] {
		e := subjectOf(condition)
		if isLike(condition) || condition.Op == expr.RowCompare {
			e = condition.Args[0]
		}
		if e.Op == expr.Cast && constrain(e.Args[0], condition) != nil {
			e = e.Args[0]
		}
		c := constrain(e, condition)
		if c == nil || e == condition && !isColumn(e) || e.Volatility() != expr.Immutable || !e.Contains(isColumn) {
			others = append(others, condition)
		} else if i := slices.IndexFunc(subjects, func(s subject) bool { return s.Equal(e) }); i >= 0 {
			subjects[i].conditions, subjects[i].constraint = append(subjects[i].conditions, condition), both(subjects[i].constraint, c)
		} else {
			subjects = append(subjects, subject{e, []*expr.Expr{condition}, c})
		}
	}
	return subjects, others
}

// known returns e with the values that it has now in place of its parameters and of the time, or nil if it
// depends on anything else but its row. The result is good for estimates only.
func (p *planner) known(e *expr.Expr) *expr.Expr {
	if found, ok := p.knowns[e]; ok {
		return found
	}
	unknown := false
	known := e.Rewrite(func(part *expr.Expr) *expr.Expr {
		switch {
		case part.Op == expr.Param && part.Index < len(p.Peek):
			return expr.NewConst(p.Peek[part.Index], part.Type)
		case part.Op == expr.Param, !isBuiltIn(part):
			unknown = true
			return part
		case part.Op == expr.Call && len(part.Args) == 0:
			now := time.Now()
			value, _ := part.Eval(&expr.Env{Zone: p.Zone, TransactionTime: now, StatementTime: now}, nil)
			return expr.NewConst(value, part.Type)
		}
		return nil
	})
	p.knowns[e] = nil
	if !unknown {
		p.knowns[e] = p.simplify(known)
	}
	return p.knowns[e]
}

// isBuiltIn reports whether a node can be evaluated without a session or an execution, and to no effect.
func isBuiltIn(e *expr.Expr) bool {
	return e.Op != expr.Subquery && (e.Op != expr.Call || e.Func.Volatility != expr.Volatile && slices.Contains(expr.Builtins(e.Func.Name), e.Func.In(wire.Newest)))
}

// share estimates the share of a table's rows that meet some conditions. If asRanges is set, it
// is rather the share in the ranges that an index would read for them.
func (p *planner) share(f *profile, conditions []*expr.Expr, asRanges bool) float64 {
	subjects, others := subjectsOf(conditions)
	// The conditions with known values are tried on the sample together. The rest are taken to be independent.
	var tried []*expr.Expr
	independent, unknown, least, parts := 1.0, 1.0, 1.0, 0
	for _, s := range subjects {
		share, known := p.shareOfSubject(f, s)
		if !known {
			unknown *= share
			continue
		}
		independent, least, parts, tried = independent*share, min(least, share), parts+1, append(tried, s.conditions...)
		if !s.constraint.exact && !asRanges {
			parts++
		}
	}
	for _, condition := range others {
		if p.matching(f, condition) == nil {
			unknown *= guess(condition)
			continue
		}
		share, _ := p.tryTogether(f, []*expr.Expr{condition})
		share = max(share, f.Resolution()/2)
		independent, least, parts, tried = independent*share, min(least, share), parts+1, append(tried, condition)
	}
	if parts < 2 || least < f.Resolution() {
		return independent * unknown
	}
	const enough = 4 // rows of the sample for their share to be believed
	together, count := p.tryTogether(f, tried)
	if count < enough {
		together = max(min(independent, together+f.Resolution()/2), together/2)
	}
	return min(together, least) * unknown
}

func guess(condition *expr.Expr) float64 {
	if condition.Op == expr.Equal || condition.Op == expr.Any && condition.Compare == expr.Equal {
		return 1.0 / unknownDistinct
	}
	return unknownShare
}

// shareOfSubject estimates from a histogram, and reports whether the values that the subject is compared with are known.
func (p *planner) shareOfSubject(f *profile, s subject) (share float64, known bool) {
	d := f.Distribution(s.Expr)
	if d == nil {
		return selectivity[s.constraint.shape], false
	}
	var parts []*constraint
	for _, condition := range s.conditions {
		if e := p.known(condition); e != nil && e.Op == expr.Const && !e.Value.Bool() {
			return 0, true
		} else if e != nil {
			parts = append(parts, constrain(s.Expr, e))
		}
	}
	share = 1
	if c := allOf(parts); c != nil {
		var env *expr.Env // a long list is not looked at without one
		if !c.exact && every(s.conditions, func(e *expr.Expr) bool { return e.Op.IsComparison() }) {
			env = &expr.Env{Zone: p.Zone}
		}
		if set, err := c.values(env); err == nil {
			share = shareOfSet(d, set)
		} else {
			parts = nil
		}
	}
	switch shape := s.constraint.shape; {
	case len(parts) == len(s.conditions):
		return share, true
	case p.commonestKeys && len(d.Common) > 0 && slices.ContainsFunc(s.conditions, isBatch):
		return min(share, d.Common[0].Share), false
	case shape <= points:
		return min(share, d.Average()*s.constraint.count), false
	default:
		return min(share, selectivity[shape]), false
	}
}

func shareOfSet(d *stats.Distribution, set valueSet) (share float64) {
	if set.null {
		share = max(d.Nulls, d.Equal(datum.Null))
	}
	for _, i := range set.intervals {
		if i.isPoint() {
			share += d.Equal(i.low.value)
			continue
		}
		low, high := 0.0, 1-d.Nulls
		if !i.low.value.IsNull() {
			low = d.Below(i.low.value, i.low.exclusive)
		}
		if !i.high.value.IsNull() {
			high = d.Below(i.high.value, !i.high.exclusive)
		}
		share += d.Between(low, high)
	}
	return min(share, 1)
}

// matching returns which rows of the sample meet a condition, or nil if that cannot be known.
func (p *planner) matching(f *profile, condition *expr.Expr) []bool {
	matches, ok := f.matches[condition]
	if ok {
		return matches
	}
	p.fail(p.Env.Step(len(f.Sample) * 64))
	if known := p.known(condition); known != nil && p.err == nil {
		matches = make([]bool, len(f.Sample))
		if !f.Evaluate(known, func(row int, value datum.Datum) { matches[row] = value.Bool() }) {
			matches = nil
		}
	}
	f.matches[condition] = matches
	return matches
}

// matchingAll returns the rows of the sample that meet all those conditions for which it can be known.
func (p *planner) matchingAll(f *profile, conditions []*expr.Expr) []bool {
	all := slices.Repeat([]bool{true}, len(f.Sample))
	for _, condition := range conditions[:min(len(conditions), maxEstimated)] {
		for row, matches := range p.matching(f, condition) {
			all[row] = all[row] && matches
		}
	}
	return all
}

func (p *planner) tryTogether(f *profile, conditions []*expr.Expr) (share float64, count int) {
	for row, matches := range p.matchingAll(f, conditions) {
		if matches {
			share, count = share+f.Sample[row].Share, count+1
		}
	}
	return share, count
}

// placeMatches looks where the matches of a scan lie in its order, as far as that differs from what chance explains.
// The open orders are all among the newest. So a scan from the oldest passes a lead, which is a share of its
// entries, before the first. A scan from the newest finds them more densely than the average, by a factor.
func (p *planner) placeMatches(f *profile, inRange, all []*expr.Expr, key expr.SortKey) (lead, density float64) {
	if !isColumn(key.Expr) {
		return 0, 1
	}
	compare := func(a, b int) int {
		x, y := f.Sample[a].Values[key.Expr.Index], f.Sample[b].Values[key.Expr.Index]
		order := datum.Compare(x, y) // NULLs come last
		if x.IsNull() || y.IsNull() {
			return order * direction(key.Order.NullsFirst)
		}
		return order * direction(key.Order.Desc)
	}
	const few = 4
	var first []int // the first few matches, in order
	matches := 0.0
	for row, ok := range p.matchingAll(f, all) {
		if ok {
			at, _ := slices.BinarySearchFunc(first, row, compare)
			first = slices.Insert(first, at, row)
			first, matches = first[:min(len(first), few)], matches+1
		}
	}
	if matches == 0 {
		return 0, 1
	}
	var before, through, total float64 // the shares before the first match, and up to the last of the few
	for row, ok := range p.matchingAll(f, inRange) {
		if !ok {
			continue
		}
		total += f.Sample[row].Share
		if compare(row, first[0]) < 0 {
			before += f.Sample[row].Share
		}
		if compare(row, first[len(first)-1]) <= 0 {
			through += f.Sample[row].Share
		}
	}
	// With matches spread evenly, all of them lie beyond a point with the probability (1-lead)^matches.
	const chance, clearly = 0.05, 5
	if before > 0 && math.Pow(1-before/total, matches) < chance {
		return before / total, 1
	}
	if density := float64(len(first)) / matches * total / through; density > clearly {
		return 0, density
	}
	return 0, 1
}

func direction(reversed bool) int {
	if reversed {
		return -1
	}
	return 1
}

// An origin is the column of a table that a column's values come from.
type origin struct {
	table *catalog.Table
	slot  int
	cast  bool // they have been converted on the way
}

func (p *planner) noteOrigin(scan *logical.Scan) {
	for slot, id := range scan.IDs {
		p.origins[id] = origin{table: scan.Table, slot: slot}
	}
}

// inherit notes that a column has the values of an expression.
func (p *planner) inherit(id int, e *expr.Expr) {
	if from, ok := p.originOf(e); ok {
		p.origins[id] = from
	}
}

func (p *planner) originOf(e *expr.Expr) (origin, bool) {
	cast := e.Op == expr.Cast
	if cast {
		e = e.Args[0]
	}
	from, ok := p.origins[e.Index]
	from.cast = from.cast || cast
	return from, ok && isColumn(e)
}

// distinct estimates how many values an expression has. If it is no column of a table, it returns the given guess.
func (p *planner) distinct(e *expr.Expr, guess float64) float64 {
	from, ok := p.originOf(e)
	if !ok || !p.estimatesRows {
		return guess
	}
	if f := p.profileOf(from.table); f.Table != nil {
		return f.Distribution(expr.NewColumn(from.slot, from.table.Columns[from.slot].Type)).Distinct
	}
	for _, index := range from.table.Indexes {
		if slot, ok := index.Keys[0].Column(); ok && slot == from.slot && index.Unique && len(index.Keys) == 1 {
			return tableRows
		}
	}
	return 1 / selectivity[onePoint]
}

// groups estimates how many values a list of expressions has.
func (p *planner) groups(keys []*expr.Expr, rows float64) float64 {
	groups := 1.0
	for _, key := range keys {
		groups = min(groups*p.distinct(key, unknownDistinct), rows)
	}
	return groups
}

// equalShare estimates the share of all pairs of rows in which two expressions are equal.
func (p *planner) equalShare(left, right *expr.Expr, leftRows, rightRows float64) float64 {
	return 1 / max(p.distinct(left, leftRows), p.distinct(right, rightRows), 1)
}

// selectivity estimates the share of rows that meet a condition, other than in a scan.
func (p *planner) selectivity(e *expr.Expr) float64 {
	switch e.Op {
	case expr.Equal:
		return p.equalShare(e.Args[0], e.Args[1], 1/unknownShare, 1)
	case expr.And:
		return p.selectivityOfAll(e.Args)
	case expr.Or:
		share := 0.0
		for _, arm := range e.Args {
			share += p.selectivity(arm)
		}
		return min(share, unknownShare)
	}
	return unknownShare
}

func (p *planner) selectivityOfAll(conditions []*expr.Expr) float64 {
	share := 1.0
	for _, e := range conditions {
		share *= p.selectivity(e)
	}
	return max(share, 1e-12)
}

// integer returns the value of an integer expression, if it is known.
func (p *planner) integer(e *expr.Expr) (int64, bool) {
	known := p.known(e)
	if known == nil || known.Op != expr.Const || !known.Type.IsInteger() {
		return 0, false
	}
	return known.Value.Int(), true
}

// rowCount estimates a LIMIT or an OFFSET. It returns 0 for none.
func (p *planner) rowCount(e *expr.Expr) float64 {
	if e == nil {
		return 0
	}
	p.guardCount(e)
	if count, ok := p.integer(e); ok {
		return float64(max(count, 0))
	}
	return limitRows
}

func (p *planner) rowsOfCall(call logical.Call) float64 {
	if call.Name == "generate_series" && call.Routine == 0 {
		first, firstKnown := p.integer(call.Args[0])
		last, lastKnown := p.integer(call.Args[1])
		if step, ok := p.integer(call.Args[2]); ok && firstKnown && lastKnown && step != 0 {
			return (float64(last)-float64(first))/float64(step) + 1
		}
	}
	return unknownRows
}
