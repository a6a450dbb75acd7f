package datum

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"ledgerline/internal/base/packed"
)

// checkStoredKey compares AppendStoredKey and StoredKeys with decoding the column and encoding that.
func checkStoredKey(t rapid.TB, stored []byte, id ColumnID, order Order) {
	field, row := Field{ID: id, Missing: new(NewText("missing"))}, make([]Datum, 1)
	var want []byte
	if (Layout{field}).Decode(stored, row) == nil {
		if row[0].form >= formNumeric && !bytes.Contains(stored, []byte("well formed")) {
			return // Decode does not check all of such a value
		}
		want = AppendKey([]byte("before"), row[0], order)
	}
	if got := AppendStoredKey([]byte("before"), stored, &field, order); !bytes.Equal(got, want) {
		t.Fatalf("column %d of %x has the key %x, not %x", id, stored, got, want)
	}
	var list packed.Strings
	rows := [][]byte{stored, stored, stored}
	if ok := StoredKeys(&list, rows, &field, order); ok != (want != nil) {
		t.Fatalf("for column %d of %x StoredKeys reports %t", id, stored, ok)
	}
	for i := 0; want != nil && i < len(rows); i++ {
		if !bytes.Equal(list.At(i), want[len("before"):]) {
			t.Fatalf("column %d of %x has the key %x in a list", id, stored, list.At(i))
		}
	}
}

func TestAStoredKeyIsTheKeyOfTheDecodedValue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var fields []Field
		row := []Datum{NewText("well formed")}
		for slot, id := range rapid.SliceOfNDistinct(rapid.Uint32Range(0, 30), 1, 12, rapid.ID).Draw(t, "ids") {
			fields, row = append(fields, Field{ID: ColumnID(id), Slot: slot}), append(row, drawValue(t, rapid.SampledFrom(testTypes).Draw(t, "type")))
		}
		stored, order := NewLayout(fields...).Append(nil, row), Order{rapid.Bool().Draw(t, "desc"), rapid.Bool().Draw(t, "nulls first")}
		for id := range ColumnID(32) {
			checkStoredKey(t, stored, id, order)
		}
	})
}

func FuzzStoredKey(f *testing.F) {
	f.Add(Layout{{ID: 0}, {ID: 9, Slot: 1}}.Append(nil, []Datum{NewInt(-300), NewText("longer than a word\x01")}), uint8(9))
	f.Fuzz(func(t *testing.T, stored []byte, id uint8) { checkStoredKey(t, stored, ColumnID(id), Order{}) })
}
