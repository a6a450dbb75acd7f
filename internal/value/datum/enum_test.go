package datum

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestANewEnumValueSortsWhereItWasPut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var values []EnumValue
		position := 0
		for range rapid.IntRange(1, 600).Draw(t, "count") {
			// Repeating a place uses up the ranks there.
			position = rapid.SampledFrom([]int{0, position, min(position+1, len(values)), len(values), len(values) / 2}).Draw(t, "position")
			values = slices.Insert(values, position, NewEnumValue("x", values, position))
		}
		for i := 1; i < len(values); i++ {
			if bytes.Compare(values[i-1].Stored, values[i].Stored) >= 0 {
				t.Fatalf("%x is not below %x", values[i-1].Stored, values[i].Stored)
			}
		}
	})
}

// A node whose catalog is one version behind meets values that were added since.
func TestAnUnknownEnumValueIsPrinted(t *testing.T) {
	added := TakeBytes(NewEnumValue("new", testEnum.Values, 7).Stored)
	if text, binary := Format(testEnum.Type(), added), AppendBinary(nil, testEnum.Type(), added); text != "new" || string(binary) != "new" {
		t.Errorf("it is printed as %q, and sent as %q", text, binary)
	}
}
