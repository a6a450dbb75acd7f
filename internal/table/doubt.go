package table

import (
	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/kv/txn"
)

// A tactic is what a commit does about undecided writes of its values, in an index that is in its last round of validation.
type tactic uint8

const (
	probe tactic = iota // the shards refuse it at once if there is one
	doubt               // they have, so it goes unchecked, and leaves its values at the gate (gate/doubt.go)
	await               // the gate is sealed, so it waits for them, as it will once the index is readable
)

// tactics holds a commit's tactic for each such index.
type tactics map[base.IndexID]tactic

func (t *tactics) set(index base.IndexID, next tactic) {
	if *t == nil {
		*t = tactics{}
	}
	(*t)[index] = next
}

// A commit's doubts may take maxDoubtBytes, which is within the room that maxUnpublishedBytes leaves. Each takes
// less than doubtOverhead beside its value. A commit with more waits.
const maxDoubtBytes, doubtOverhead = 4 << 20, 80

// avoidWaits applies the tactics to a batch, in which the last round's checks have been derived as ones that wait.
func (c *commit) avoidWaits(batch *txn.Batch) {
	room := maxDoubtBytes
	for _, index := range batch.Optional {
		if c.tactics[index] == await || !c.mayDoubt(index) {
			continue
		}
		var checked []*txn.Write
		for i := range batch.Writes {
			if w := &batch.Writes[i]; w.Index == index && w.IsUniquePut() {
				checked = append(checked, w)
			}
		}
		if c.tactics[index] == probe {
			for _, w := range checked {
				w.RefuseIfPending = true
			}
			continue
		}
		for _, w := range checked {
			room -= w.UniqueLen + doubtOverhead
		}
		if room < 0 || len(checked) == 0 {
			continue
		}
		values := make([]txn.Key, len(checked))
		for i, w := range checked {
			values[i] = w.Key
			values[i].Bytes, w.UniqueLen = w.Bytes[:w.UniqueLen], 0
		}
		batch.Writes = append(batch.Writes, c.db.gate(index).Doubt(values)...)
	}
}

// mayDoubt is false if the table is getting
// new primary keys. Two rows with one key are one row in its copy, so even a duplicate that is removed again must fail that.
func (c *commit) mayDoubt(index base.IndexID) bool {
	table, _ := c.schema.IndexByID(index)
	return (table.Alteration == nil || !table.Alteration.Rekeys(table)) && !fault.On("table.no-doubts")
}
