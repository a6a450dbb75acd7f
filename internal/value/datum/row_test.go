package datum

import (
	"encoding/hex"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"ledgerline/internal/base/wire"
)

// orderRow is a row of a typical table.
var orderRow = []Datum{
	NewInt(12_345_678_901), NewInt(7_654_321), NewInt(3), must(ParseText(Numeric.Type(), "149.90", nil)),
	must(ParseText(TimestampTZ.Type(), "2024-05-06 07:08:09", nil)), NewText("leave it with the neighbour at number 12"), Null, NewInt(42),
}

func wholeLayout(row []Datum) Layout {
	layout := make(Layout, len(row))
	for i := range layout {
		layout[i] = Field{ID: ColumnID(i + 1), Slot: i}
	}
	return layout
}

// A reader may want columns that the writer lacked, and lack some that it had.
func TestRowsSurviveAddedAndDroppedColumns(t *testing.T) {
	untouched := NewText("the default of a later column")
	rapid.Check(t, func(t *rapid.T) {
		ids := rapid.SliceOfDistinct(rapid.OneOf(rapid.Uint32Range(0, 20), rapid.Uint32()), rapid.ID).Draw(t, "ids")
		row, got := make([]Datum, len(ids)), slices.Repeat([]Datum{untouched}, len(ids))
		want := slices.Clone(got)
		var written, read []Field
		for slot, id := range ids {
			row[slot] = drawValue(t, rapid.SampledFrom(testTypes).Draw(t, "type"))
			writes, reads := rapid.Bool().Draw(t, "writes"), rapid.Bool().Draw(t, "reads")
			if writes {
				written = append(written, Field{ID: ColumnID(id), Slot: slot})
			}
			if reads {
				read = append(read, Field{ID: ColumnID(id), Slot: slot})
			}
			if writes && reads {
				want[slot] = row[slot]
			}
		}
		if err := NewLayout(read...).Decode(NewLayout(written...).Append(nil, row), got); err != nil || !slices.Equal(got, want) {
			t.Fatalf("got %v, %v; want %v", got, err, want)
		}
	})
}

// Rows are stored, so these bytes must never change.
func TestRowEncodingIsStable(t *testing.T) {
	row := []Datum{NewInt(-1), Null, NewText("a"), orderRow[3], NewFloat(1), NewChar("")}
	layout := Layout{{1, 0, nil}, {2, 1, nil}, {4, 2, nil}, {5, 3, nil}, {200, 4, nil}, {201, 5, nil}}
	const want = "2201" + "20" + "4b0161" + "2d04049cea01" + "eac301000000000000f03f" + "2c00"
	if got := hex.EncodeToString(layout.Append(nil, row)); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestDecodingARowAllocatesNothing(t *testing.T) {
	layout, row := wholeLayout(orderRow), make([]Datum, len(orderRow))
	data := layout.Append(nil, orderRow)
	if allocations := testing.AllocsPerRun(10, func() { _ = layout.Decode(data, row) }); allocations != 0 || !slices.Equal(row, orderRow) {
		t.Errorf("%v allocations gave %v", allocations, row)
	}
}

func TestClonesAndMessagesOwnTheirBytes(t *testing.T) {
	original := NewText("abc")
	message, data := wire.Marshal(&original), AppendValues(nil, []Datum{original})
	var received Datum
	decoded := make([]Datum, 1)
	must(DecodeValues(data, decoded))
	clone, err := decoded[0].Clone(), wire.Unmarshal(message, &received)
	clear(data)
	clear(message)
	if err != nil || clone != original || received != original {
		t.Errorf("got %v and %v, %v", clone, received, err)
	}
}

func FuzzDecodeRow(f *testing.F) {
	layout := wholeLayout(orderRow)
	f.Add(layout.Append(nil, orderRow))
	f.Add(layout[:1].Append(nil, []Datum{NewArray(orderRow)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		row, again := make([]Datum, len(layout)), make([]Datum, len(layout))
		if layout.Decode(data, row) != nil {
			return
		}
		if err := layout.Decode(layout.Append(nil, row), again); err != nil || !slices.Equal(row, again) {
			t.Fatalf("%v became %v, %v", row, again, err)
		}
	})
}

func BenchmarkDecodeRow(b *testing.B) {
	whole, row := wholeLayout(orderRow), make([]Datum, len(orderRow))
	data := whole.Append(nil, orderRow)
	for name, layout := range map[string]Layout{"second column": whole[1:2], "last column": whole[7:], "all": whole} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_ = layout.Decode(data, row)
			}
			b.ReportMetric(float64(len(data)), "bytes/row")
		})
	}
}
