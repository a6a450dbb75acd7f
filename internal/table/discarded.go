package table

import (
	"ledgerline/internal/base/wire"
)

// addDiscardedRows stores what the transaction has written to a table before it truncated or dropped that. No statement
// can read those rows, so they get no index entries. But a consumer of the change feed may outlive the table.
// Each takes the place of its check in addReplacedChecks.
func (d *derivation) addDiscardedRows() error {
	if d.ddl == nil || !d.db.reached(wire.V6) {
		return nil
	}
	for _, buffered := range d.buffer.Tables() {
		shared := d.schema.Published().TableByID(buffered.ID)
		if shared == nil || shared.Primary().ID != buffered.Primary.ID || !d.replacedByItself(buffered.Primary.ID) || len(shared.Columns) != len(buffered.Columns) ||
			shared.Unlogged || !d.schema.Truncates(shared.ID) && (d.schema.TableByID(shared.ID) != nil || !d.schema.Discards(shared.ID)) {
			continue
		}
		for w := range d.buffer.Outcome(buffered) {
			row, err := d.rowWrite(buffered.Table, w)
			if err != nil {
				return err
			}
			*d.addOnce(row) = row
		}
	}
	return nil
}
