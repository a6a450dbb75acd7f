package textsearch

import (
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"ledgerline/internal/value/datum/lexeme"
)

const document = `The <b>fat</b> Rats were running to www.example.com:80/a?b, or mailing ann@x.org; v1.2.3 is well-known &amp; costs -4.5e3 in ~/usr/lib.`

var inEnglish = Analyzer{English: true, Step: func(int) {}, Reserve: func(int) {}}

// FuzzAnalyzer checks that any text gives values which can be read back.
func FuzzAnalyzer(f *testing.F) {
	f.Add(document)
	f.Add(`"a b" or -c & <!-- é-1`)
	f.Fuzz(func(t *testing.T, text string) {
		if !utf8.ValidString(text) || strings.Contains(text, "\x00") {
			return
		}
		if v, err := inEnglish.Vector(slices.Values([]string{text})); err == nil {
			if again, err := lexeme.ParseBinaryVector(string(v)); again != v {
				t.Errorf("%q is read back as %q, %v", v, again, err)
			}
		}
		for _, parse := range []func(string) (*lexeme.Query, error){inEnglish.Query, inEnglish.PlainQuery, inEnglish.PhraseQuery, inEnglish.WebQuery} {
			q, _ := parse(text)
			if encoded, err := q.Encode(); err == nil {
				if _, err := lexeme.ParseBinaryQuery(encoded); err != nil {
					t.Errorf("%q is not read back: %v", encoded, err)
				}
			}
		}
	})
}

func TestWorkGrowsWithTheText(t *testing.T) {
	for _, piece := range []string{"a_", "a.", "<!--", "./", "/~", "a@", `<a "`, "1-"} {
		a, work, text := inEnglish, 0, strings.Repeat(piece, 10_000)
		a.Step = func(more int) { work += more }
		if _, err := a.Vector(slices.Values([]string{text})); err != nil || work > 2*tokenWork*len(text) {
			t.Errorf("%q takes %d for each byte: %v", piece, work/len(text), err)
		}
	}
}

func BenchmarkVector(b *testing.B) {
	b.SetBytes(int64(len(document)))
	for b.Loop() {
		if _, err := inEnglish.Vector(slices.Values([]string{document})); err != nil {
			b.Fatal(err)
		}
	}
}
