package datum

import (
	"encoding/binary"
	"slices"

	"ledgerline/internal/base/packed"
)

// StoredKeys fills a list with what AppendStoredKey gives for each row, and reports false if that fails for any.
func StoredKeys(list *packed.Strings, rows [][]byte, column *Field, o Order) bool {
	var inverted uint64
	if o.Desc {
		inverted--
	}
	keys, ends := list.Data[:0], list.Resize(len(rows))
	for done := 0; done < len(rows); {
		keys = slices.Grow(keys, packed.Slack*(len(rows)-done))
		count, end := putStoredInts(keys, ends[done:], rows[done:], column.ID, inverted)
		keys, done = keys[:end], done+count
		if done == len(rows) {
			break
		}
		// A column that has begun with two other values is unlikely to hold integers.
		last := done
		if count == 0 && done == 1 {
			last = len(rows) - 1
		}
		for ; done <= last; done++ {
			keys = AppendStoredKey(keys, rows[done], column, o)
			if keys == nil {
				return false
			}
			ends[done] = uint32(len(keys))
		}
	}
	list.Data = keys
	return true
}

// putStoredInts writes keys into the spare capacity of a buffer, for as long as the rows hold integers that are easy to find.
// It makes no call, so its variables stay in registers.
func putStoredInts(keys []byte, ends []uint32, rows [][]byte, column ColumnID, inverted uint64) (count, end int) {
	ends, end = ends[:len(rows)], len(keys)
	for i, row := range rows {
		at, id := skipBefore(row, 0, 0, column)
		if at >= len(row) {
			return i, end
		}
		_, step, start, next := locateInt(row, at)
		if next < 0 || id+step != column {
			return i, end
		}
		tag, word, size := intKey(decodeInt(row[start:], next-start))
		key := packed.Window(keys, end)
		key[0] = tag ^ byte(inverted)
		binary.BigEndian.PutUint64(key[1:], word^inverted)
		end += 1 + size
		ends[i] = uint32(end)
	}
	return len(rows), end
}

// AppendStoredKey appends the key of one column of a stored row. It gives what Layout.Decode and
// AppendKey would, but makes no Datum of an integer or a string. It returns nil if the row is
// malformed, or has no value for the column.
func AppendStoredKey(dst, row []byte, column *Field, o Order) []byte {
	var id ColumnID
	for at := 0; at < len(row) && id <= column.ID; {
		at, id = skipBefore(row, at, id, column.ID)
		tag, step, start, end := locateInt(row, at)
		if end < 0 {
			tag, step, start, end = locateValue(row, at)
		}
		if end < 0 {
			return nil
		}
		id, at = id+step, end
		if id != column.ID {
			continue
		}
		keyStart := len(dst)
		switch {
		case tag >= tagInt && tag < tagFloat:
			dst = appendIntKey(dst, decodeInt(row[start:], end-start))
		case tag == tagString:
			dst = appendStringKey(dst, asString(row[start:end]))
		default:
			var d Datum
			if !d.decode(tag, row[start:], end-start) {
				return nil
			}
			return AppendKey(dst, d, o)
		}
		if o.Desc {
			invert(dst[keyStart:])
		}
		return dst
	}
	if column.Missing == nil {
		return nil
	}
	return AppendKey(dst, *column.Missing, o)
}
