package expr

import (
	"slices"
	"testing"

	"ledgerline/internal/value/datum"
)

func FuzzRecord(f *testing.F) {
	f.Add(`("a""\,",)`, "")
	f.Fuzz(func(t *testing.T, a, b string) {
		_, _ = ParseRecord(a, 2)
		row := []datum.Datum{datum.NewText(a), datum.Null, datum.NewText(b)}
		text := FormatRecord(new(Env), slices.Repeat([]Field{{Type: datum.Text.Type()}}, 3), row).Text()
		if got, err := ParseRecord(text, 3); !slices.Equal(got, row) {
			t.Errorf("%s gave %v, %v", text, got, err)
		}
	})
}
