package advisor

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/stats"
	"ledgerline/internal/value/expr"
)

const (
	// maxTuned is for how many of the costliest statements indexes are sought, and maxCreations how many are advised at a time.
	maxTuned, maxCreations = 100, 20
	// minGain is the work that an index must save an execution, in rows of a scan. Less is lost in the time of a round trip.
	minGain = 500
	// minSpeedUp is what all the new indexes must do for a statement, for any of them to be worth its cost to writes.
	minSpeedUp = 2
	// keyPenalty is how much faster each further key must make a statement.
	keyPenalty = 1.3
)

// A candidate is an index that might be advised.
type candidate struct {
	table     catalog.TableID
	index     *catalog.Index // hypothetical
	sampled   stats.Index    // once it has been chosen
	invisible *catalog.Index // the one that it stands for, if there is one

	tried []*statement // those for which the planner has suggested an index with its first key
}

// creations chooses indexes greedily. It also returns the design that has them.
func (a *advisor) creations() ([]Advice, design) {
	candidates, d := a.candidates(), a.present
	var chosen []*candidate
	choose := func(group ...*candidate) {
		candidates = slices.DeleteFunc(candidates, func(c *candidate) bool { return slices.Contains(group, c) })
		next := d
		for _, c := range group {
			if len(chosen)+len(group) > maxCreations || !a.canBuild(c) {
				return
			}
			next = next.with(c.table, c.index)
		}
		if !slices.ContainsFunc(group, func(c *candidate) bool { return a.slows(c.table, d, next) }) {
			d, chosen = next, append(chosen, group...)
		}
	}
	for waiting := a.tuned; len(chosen) < maxCreations; {
		best := a.best(candidates, d)
		// A costlier statement than any that the best index serves may need several at once.
		if len(waiting) > 0 && (best == nil || waiting[0].TimeADay > best.tried[0].TimeADay) {
			choose(a.together(waiting[0], candidates, d)...)
			waiting = waiting[1:]
		} else if best != nil {
			choose(a.widest(best, candidates, d))
		} else {
			break
		}
	}
	// A later choice may have made an earlier one needless, and a small gain may not have been followed by others.
	chosen = slices.DeleteFunc(chosen, func(c *candidate) bool {
		needless := len(a.gains(c, d)) == 0
		if needless {
			d = d.without(c.table, c.index)
		}
		return needless
	})
	return a.describeCreations(chosen, d), d
}

// candidates returns what the planner suggests for the costliest statements, and the invisible indexes that begin like one of those.
func (a *advisor) candidates() (all []*candidate) {
	type use struct {
		*statement
		key *expr.Expr
	}
	uses := map[catalog.TableID][]use{}
	for _, s := range a.tuned {
		suggest := func(t *catalog.Table, keys []catalog.Key) {
			for _, key := range keys {
				if !slices.ContainsFunc(uses[t.ID], func(u use) bool { return u.statement == s && u.key.Equal(key.Expr) }) {
					uses[t.ID] = append(uses[t.ID], use{s, key.Expr})
				}
			}
			known := slices.ContainsFunc(all, func(c *candidate) bool { return c.table == t.ID && slices.EqualFunc(c.index.Keys, keys, sameKey) })
			if index := (&catalog.Index{Keys: keys}); !known && index.Validate() == nil {
				all = append(all, &candidate{table: t.ID, index: a.hypothetical(index)})
			}
		}
		for _, q := range s.queries {
			a.plan(q, &plan.WhatIf{Tables: a.present, Suggest: suggest}, func(*plan.Plan, float64) {})
		}
	}
	for _, t := range a.Planner.Schema.Tables() {
		for _, index := range t.Indexes {
			if index.Invisible && index.State.Reads() {
				all = append(all, &candidate{table: t.ID, index: a.hypothetical(index), invisible: index})
			}
		}
	}
	for _, c := range all {
		for _, u := range uses[c.table] {
			if u.key.Equal(c.index.Keys[0].Expr) {
				c.tried = append(c.tried, u.statement)
			}
		}
	}
	return all
}

func sameKey(a, b catalog.Key) bool {
	same := a.Expr.Equal(b.Expr)
	a.Expr = b.Expr
	return same && a == b
}

// best returns the candidate with the highest score, or nil if none gains anything.
func (a *advisor) best(candidates []*candidate, d design) (best *candidate) {
	highest := 0.0
	for _, c := range candidates {
		if score := a.score(c, d); score > highest {
			best, highest = c, score
		}
	}
	return best
}

// together returns indexes that speed a statement up although none does alone, as one for each arm of an OR.
func (a *advisor) together(s *statement, candidates []*candidate, d design) (group []*candidate) {
	before, all := a.cost(s, d), d
	for _, c := range candidates {
		switch {
		case before < minGain || !slices.Contains(c.tried, s):
		case isGain(before, minSpeedUp*a.cost(s, d.with(c.table, c.index))):
			return nil
		case len(c.index.Keys) == 1:
			group, all = append(group, c), all.with(c.table, c.index)
		}
	}
	after := a.cost(s, all)
	if !isGain(before, minSpeedUp*after) {
		return nil
	}
	return slices.DeleteFunc(group, func(c *candidate) bool {
		fewer := all.without(c.table, c.index)
		if exceeds(a.cost(s, fewer), after) {
			return false
		}
		all = fewer
		return true
	})
}

// score weighs the logarithm of each statement's speed-up by its time. By the time saved, an index
// that leaves a hundredth of a scan would seem as good as one that leaves a millionth.
func (a *advisor) score(c *candidate, d design) (score float64) {
	penalty := math.Pow(keyPenalty, float64(len(c.index.Keys)-1))
	if c.invisible != nil { // it is paid for already
		penalty = 1 / keyPenalty
	}
	with := d.with(c.table, c.index)
	for _, s := range c.tried {
		before := a.cost(s, d)
		if before >= minGain && isGain(before, a.cost(s, with)) {
			score += s.TimeADay.Seconds() * max(math.Log(before/(a.cost(s, with)*penalty)), 0)
		}
	}
	return score
}

// canBuild samples the table for a candidate, and gives it its routing. It reports false if some row's key is too long, or cannot be computed.
func (a *advisor) canBuild(c *candidate) bool {
	if c.invisible != nil || a.err != nil {
		return a.err == nil
	}
	routed := &catalog.Index{Keys: c.index.Keys}
	sampled, err := a.Sample(a.Planner.Schema.TableByID(c.table), routed)
	if err != nil && !pgerr.Is(err, pgerr.ProgramLimitExceeded) && !strings.HasPrefix(string(pgerr.From(err).Code), "22") {
		a.err = err
	}
	c.index, c.sampled = a.hypothetical(routed), sampled
	return err == nil
}

// widest extends a candidate by the keys that some cheaper statement gains by. After the choice, what is left to gain would not pay for a second index.
func (a *advisor) widest(best *candidate, candidates []*candidate, d design) *candidate {
	for _, c := range candidates {
		keys := len(best.index.Keys)
		if best.invisible != nil || c.table != best.table || len(c.index.Keys) <= keys || !slices.EqualFunc(c.index.Keys[:keys], best.index.Keys, sameKey) {
			continue
		}
		gains, loses, wide, narrow := false, false, d.with(c.table, c.index), d.with(c.table, best.index)
		for _, s := range c.tried {
			gains = gains || a.cost(s, d) >= minGain && a.cost(s, wide)*math.Pow(keyPenalty, float64(len(c.index.Keys)-keys)) < a.cost(s, narrow)
			loses = loses || exceeds(a.cost(s, wide), a.cost(s, narrow))
		}
		if gains && !loses {
			best = c
		}
	}
	return best
}

func isGain(before, after float64) bool { return before-after >= minGain && exceeds(before, after) }

// gains returns the work that each statement would lose if a design lacked one of its new indexes. It leaves out those that the design does too little for.
func (a *advisor) gains(c *candidate, d design) map[*statement]float64 {
	gains, without := map[*statement]float64{}, d.without(c.table, c.index)
	for _, s := range c.tried {
		with := a.cost(s, d)
		if s.present >= minSpeedUp*with && isGain(a.cost(s, without), with) {
			gains[s] = a.cost(s, without) - with
		}
	}
	return gains
}

// describeCreations divides the time that each statement saves among the indexes that it needs.
func (a *advisor) describeCreations(chosen []*candidate, d design) (all []Advice) {
	gains, totals := map[*candidate]map[*statement]float64{}, map[*statement]float64{}
	for _, c := range chosen {
		gains[c] = a.gains(c, d)
		for s, gain := range gains[c] {
			totals[s] += gain
		}
	}
	for _, c := range chosen {
		advice := a.creation(c, all)
		for _, s := range c.tried {
			if gains[c][s] == 0 {
				continue
			}
			if advice.Helps == nil {
				advice.Reason = fmt.Sprintf("The work of the costliest query that needs it would fall from about %s rows to %s",
					humanize.Commaf(math.Round(s.present)), humanize.Commaf(math.Round(a.cost(s, d))))
				if totals[s] > gains[c][s] {
					advice.Reason += ", with the other indexes that are advised for it"
				}
				advice.Reason += "."
			}
			advice.Helps = append(advice.Helps, s.Summary)
			advice.SavesADay += time.Duration(float64(s.TimeADay) * (1 - a.cost(s, d)/s.present) * gains[c][s] / totals[s])
		}
		if advice.Helps != nil {
			advice.Reason += a.caveat(c, d)
			all = append(all, advice)
		}
	}
	return all
}

// caveat names a statement that the planner would move to a new index for a small gain. Its estimates are not good enough to promise that.
func (a *advisor) caveat(c *candidate, d design) string {
	for _, s := range c.tried {
		if s.present < minSpeedUp*a.cost(s, d) && a.cost(s, d.without(c.table, c.index)) != a.cost(s, d) {
			return fmt.Sprintf(" The query with the queryid %d would use it for a large part of the table, and might get slower.", s.ID)
		}
	}
	return ""
}

// creation returns the statement for a candidate, with a name that no earlier advice has.
func (a *advisor) creation(c *candidate, earlier []Advice) Advice {
	t := a.Planner.Schema.TableByID(c.table)
	if c.invisible != nil {
		return Advice{Table: t, Index: c.invisible, Statement: a.about(t, "ALTER INDEX ", c.invisible.Name, " SET (visible = true)")}
	}
	named := t.Clone()
	for _, advice := range earlier {
		if advice.Table.Namespace == t.Namespace {
			named.Indexes = append(named.Indexes, advice.Index)
		}
	}
	named.Indexes = append(named.Indexes, &catalog.Index{Keys: c.index.Keys, Local: c.index.Local})
	a.Planner.Schema.NameIndexes(named)
	index := named.Indexes[len(named.Indexes)-1]
	statement := a.about(t, a.extensionsFor(t, index)+"CREATE INDEX "+expr.QuoteIdentifier(index.Name)+" ON ", t.Name, " "+index.ShortDefinition(t))
	return Advice{Table: t, Index: index, Sampled: c.sampled, Statement: statement}
}

// extensionsFor returns the statements that must go before that of an index, if the database lacks its classes.
func (a *advisor) extensionsFor(t *catalog.Table, index *catalog.Index) (statements string) {
	schema := a.Planner.Schema
	for _, e := range catalog.Extensions {
		isNeeded := slices.ContainsFunc(index.Keys, func(k catalog.Key) bool { return k.Tokens.Extension() == e.Name })
		if isNeeded && !schema.HasExtension(schema.DatabaseOf(t.Namespace), e.Name) {
			statements += "CREATE EXTENSION IF NOT EXISTS " + e.Name + "; "
		}
	}
	return statements
}
