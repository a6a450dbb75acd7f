package lexeme

import (
	"bytes"
	"strings"
	"testing"
	"unicode/utf8"
)

func FuzzVector(f *testing.F) {
	for _, seed := range []string{"", "a:1A,2 'b c':3 d\\ e", "a:0", "'a''", "\x00\x00\x00\x01a\x00\x00\x01\x00\x07"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input string) {
		v, err := ParseBinaryVector(input)
		if isText(input) {
			v, err = ParseVector(input)
		}
		if err != nil {
			return
		}
		if again, err := ParseVector(string(v.AppendText(nil))); again != v {
			t.Errorf("%q is read back from its text as %q, %v", v, again, err)
		}
		if again, err := ParseBinaryVector(string(v)); again != v {
			t.Errorf("%q is read back as %q, %v", v, again, err)
		}
	})
}

func FuzzQuery(f *testing.F) {
	for _, seed := range []string{"", "a & !(b:*A | 'c d') <2> (a <-> b)", "a <", "((a)", "\x00\x00\x00\x02\x02\x01\x01\x00\x00a\x00"} {
		f.Add(seed)
	}
	v, _ := ParseVector("a:1,3 ab:2A b:2,4 c")
	d := Document{v, func(int) {}}
	f.Fuzz(func(t *testing.T, input string) {
		q, err := ParseBinaryQuery(input)
		if isText(input) {
			q, err = ParseQuery(input, nil)
		}
		if err != nil {
			return
		}
		encoded, _ := q.Encode()
		if q, err = ParseBinaryQuery(encoded); err != nil {
			t.Fatalf("%q is not read back: %v", encoded, err)
		}
		again, err := ParseQuery(string(q.AppendText(nil)), nil)
		if !bytes.Equal(again.AppendText(nil), q.AppendText(nil)) {
			t.Errorf("%q is read back from its text as %q, %v", q.AppendText(nil), again.AppendText(nil), err)
		}
		if q != nil && d.Matches(q) == d.Matches(&Query{Op: Not, Right: q}) {
			t.Errorf("%q agrees with its negation", q.AppendText(nil))
		}
		if covers, _ := d.RankCovers(q, DefaultWeights(), 63); !(covers >= 0 && d.Rank(q, DefaultWeights(), 63) >= 0) {
			t.Errorf("%q has no rank", q.AppendText(nil))
		}
	})
}

// isText reports whether SQL's text can hold a string.
func isText(s string) bool { return utf8.ValidString(s) && !strings.Contains(s, "\x00") }
