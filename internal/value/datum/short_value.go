package datum

import "ledgerline/internal/base/packed"

// A ShortValue is the stored form of a value of at most packed.Slack bytes. Equal ones decode to the
// same Datum, whatever the type. The zero ShortValue stands for no value.
type ShortValue struct {
	first, second uint64
	shape         uint64 // the tag, and one more than the length
}

// Hash mixes the value into the high bits of a word.
func (v ShortValue) Hash() uint64 {
	const odd = 0x9e3779b97f4a7c15
	return ((v.first+v.shape)*odd + v.second) * odd
}

// ShortValueOf finds one column in a stored row. It returns zero if the value is long, or the row is malformed
// or lacks it. It may do so too for a value at the very end of the row's capacity.
func ShortValueOf(row []byte, column ColumnID) ShortValue {
	var id ColumnID
	for at := 0; at < len(row) && id <= column; {
		at, id = skipBefore(row, at, id, column)
		tag, step, start, end := locateValue(row, at)
		if end < 0 {
			break
		}
		id, at = id+step, end
		if id != column {
			continue
		}
		if end-start > packed.Slack || cap(row)-start < packed.Slack {
			break
		}
		first, second := packed.Words(packed.Window(row, start), end-start)
		return ShortValue{first, second, uint64(tag)<<8 | uint64(end-start+1)}
	}
	return ShortValue{}
}
