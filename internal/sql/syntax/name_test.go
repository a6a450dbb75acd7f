package syntax

import (
	"slices"
	"strings"
	"testing"
)

// FuzzSplitList checks that a list's items, written in quotes, are read as the same items.
func FuzzSplitList(f *testing.F) {
	for _, text := range []string{`"$user", Public`, `a.b,"c,""d" , ""`, `a b`, `a,`, `"`, "a\x00b", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		items, err := SplitList(strings.ToValidUTF8(text, ""))
		if err != nil {
			return
		}
		var quoted []string
		for _, item := range items {
			quoted = append(quoted, `"`+strings.ReplaceAll(item, `"`, `""`)+`"`)
		}
		if again, err := SplitList(strings.Join(quoted, ", ")); !slices.Equal(again, items) || strings.Contains(strings.Join(items, ""), "\x00") {
			t.Errorf("%q gives %q, and then %q, %v", text, items, again, err)
		}
	})
}
