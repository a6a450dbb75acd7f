package check

import (
	"cmp"
	"slices"

	"ledgerline/internal/tools/torture/history"
)

// checkUnique requires that no two rows share a value under a unique index.
func (c *checker) checkUnique() {
	c.checkPermanentUnique()
	for _, index := range c.Indexes {
		if index.Duplicates != history.Sometimes || !index.Create.Succeeded() {
			continue
		}
		for _, t := range c.Transactions {
			if t.AsOf == 0 && mustExist(index, t.Span) {
				c.checkDistinct(index, t)
			}
		}
	}
}

func (c *checker) checkDistinct(index *history.Index, t *history.Transaction) {
	for _, step := range t.Steps {
		if step.Kind != history.Read {
			return // Its own writes are judged only when it commits.
		}
		holders := map[int]int{}
		for _, row := range step.Rows {
			if row.W == 0 || row.Key < index.Keys[0] || row.Key > index.Keys[1] {
				continue
			}
			if other, taken := holders[row.W]; taken {
				c.report("unique", "%v saw w = %d in keys %d and %d despite %s", t, row.W, other, row.Key, index.Name)
			}
			holders[row.W] = row.Key
		}
	}
}

// checkPermanentUnique replays the versions, so it finds a duplicate even if it
// was gone again before anyone read both rows.
func (c *checker) checkPermanentUnique() {
	type ownership struct {
		by          *transaction
		key         int
		from, until int64 // certainly held in [from, until)
	}
	ownerships := map[int][]ownership{}
	for _, k := range c.sortedKeys() {
		for _, l := range k.lives {
			for place, w := range l.writes {
				if w.row.U == 0 || w.by.Commit == 0 {
					continue
				}
				held := ownership{w.by, k.id, w.by.Commit, w.by.Commit + 1}
				if next := l.after(place + 1); next != nil {
					held.until = max(held.until, next.by.earliest.time)
				}
				ownerships[w.row.U] = append(ownerships[w.row.U], held)
			}
		}
	}
	for value, all := range ownerships {
		slices.SortFunc(all, func(a, b ownership) int { return cmp.Compare(a.from, b.from) })
		for i := 1; i < len(all); i++ {
			if a, b := all[i-1], all[i]; a.key != b.key && b.from < a.until {
				c.report("unique", "u = %d was in key %d by %v and in key %d by %v at once", value, a.key, a.by, b.key, b.by)
			}
		}
	}
}
