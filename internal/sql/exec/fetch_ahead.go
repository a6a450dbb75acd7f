package exec

import "ledgerline/internal/value/datum"

// A loop of PL/pgSQL fetches so many rows before its body first runs, and then so many at a time. These are
// PostgreSQL's numbers. They decide which rows FOR UPDATE skips as written, and which it has locked at an EXIT.
const firstFetchRows, laterFetchRows = 10, 50

// FetchAhead has a started query compute its rows in the batches of a loop, before Next returns the first of each.
func (x *Execution) FetchAhead() {
	input, batch := x.root, x.newRowBuffer(len(x.columns)).newCursor()
	size, taken, ended := firstFetchRows, 0, false
	x.root = operatorFunc(func() ([]datum.Datum, error) {
		if taken == batch.buffer.count {
			batch.buffer.close()
			batch.reset()
			for !ended && batch.buffer.count < size {
				row, err := input.next()
				ended = row == nil
				if !ended && err == nil {
					err = batch.buffer.add(row)
				}
				if err != nil {
					return nil, err
				}
			}
			size, taken = laterFetchRows, 0
		}
		if batch.buffer.count == 0 {
			return nil, nil
		}
		taken++
		return batch.at(taken - 1)
	})
}
