package advisor

import (
	"fmt"
	"slices"
	"time"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/expr"
)

// An index adds about so much to the time of a write, and of each of its rows (journal 2021).
const statementTime, rowTime = 100 * time.Microsecond, 2 * time.Microsecond

// drops advises to drop the indexes that have a Mark.
// Each drop must slow no statement, with the new indexes or without, even after the drops before it.
func (a *advisor) drops(improved design, creations []Advice) (all []Advice) {
	present := a.present
	for _, t := range a.Planner.Schema.Tables() {
		marks := Marks(a.Planner.Schema, t, a.Unread)
		for _, index := range slices.Backward(t.Indexes) {
			reason := marks[index.ID].reason()
			if reason == "" || slices.ContainsFunc(creations, func(c Advice) bool { return c.Index == index }) {
				continue
			}
			fewer, improvedFewer := present.without(t.ID, index), improved.without(t.ID, index)
			if !a.slows(t.ID, a.present, fewer) && (len(creations) == 0 || !a.slows(t.ID, improved, improvedFewer)) {
				present, improved, all = fewer, improvedFewer, append(all, a.drop(t, index, reason))
			}
		}
	}
	return all
}

func (m Mark) reason() string {
	switch {
	case m.Unread != "":
		return fmt.Sprintf("It is unused: nothing has read it %s.", m.Unread)
	case m.RedundantWith != "":
		return fmt.Sprintf("It is redundant: %s finds the same rows.", expr.QuoteIdentifier(m.RedundantWith))
	}
	return ""
}

func (a *advisor) drop(t *catalog.Table, index *catalog.Index, reason string) Advice {
	advice := Advice{Drop: true, Table: t, Index: index, Statement: a.about(t, "DROP INDEX ", index.Name, ""), Reason: reason}
	for _, s := range a.statements {
		if s.maintains(t.ID, index) && s.Calls > 1 { // what has run once is taken for a load
			added := time.Duration(min(s.Calls, s.Rows))*statementTime + time.Duration(s.Rows)*rowTime
			advice.Helps = append(advice.Helps, s.Summary)
			advice.SavesADay += time.Duration(float64(s.TimeADay) * min(added.Seconds()/max(s.Total, 1).Seconds(), 1/float64(len(t.Indexes))))
		}
	}
	return advice
}
