package expr

import (
	"testing"

	"pgregory.net/rapid"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
)

// The answers are PostgreSQL's.
func TestGroupsOfARegexp(t *testing.T) {
	for _, c := range []struct{ text, pattern, want string }{
		{"baaa", `(ab?[ab]+?)(.*)`, `{aaa,""}`},
		{"a", `\w(1*?)?`, `{NULL}`},
		{"abcd", `(a|ab)(c|bcd)(d*)`, `{ab,c,d}`},
		{"bb a", `(.*)+`, `{""}`},
		{"bc", `(a*)*`, `{""}`},
		{"abab", `(a|ab|b){0,2}`, `{ab}`},
		{"abab", `(a|ab|b){0,3}`, `{ab}`},
		{"aaaa", `(a+?)*$`, `{a}`},
		{"ab", `(?:(a)|(b))*`, `{NULL,b}`},
		{"abb", `((a){1,1})b*?`, `{a,a}`},
		{"aab", `(a*?){0}(a*)`, `{NULL,aa}`},
		{"é ab", `(.*)\y(\w+)`, `{"é ",ab}`},
		{"A\nb", `(?in)^(a)$(\n.*)`, "{A,\"\nb\"}"},
		{"abc123xyz", `(.*?)(\d+)(.*)`, `{abc,1,""}`},
		{"abc123xyz", `(?:(.*?)(\d+)(.*)){1,1}`, `{abc,123,xyz}`},
		{"aaaaa", `(a{02})(a{00,010})`, `{aa,aaa}`},
	} {
		groups, err := call("regexp_match(text,text)", text(c.text), text(c.pattern)).Eval(new(Env), nil)
		if err != nil {
			t.Errorf("%s in %q: %v", c.pattern, c.text, err)
		} else if got := datum.Format(datum.Text.ArrayType(), groups); got != c.want {
			t.Errorf("in %q the groups of %s are %s, not %s", c.text, c.pattern, got, c.want)
		}
	}
}

// The former answers are those of the last release of format version 3, whose indexes hold them.
func TestFormerFunctionsKeepTheirValues(t *testing.T) {
	answer := func(e *Expr) string {
		var sent Expr
		if err := wire.Unmarshal(wire.Marshal(e), &sent); err != nil {
			t.Fatal(err)
		}
		value, err := sent.Eval(new(Env), nil)
		if err != nil {
			return string(pgerr.From(err).Code)
		}
		return datum.Format(e.Type, value)
	}
	for _, c := range []struct{ signature, text, pattern, former, revised string }{
		{"substring(text,text)", "aab", `(a*)+b`, "aa", ""},
		{"regexp_match(text,text)", "abcd", `(a|ab)(c|bcd)(d*)`, "0A000", "{ab,c,d}"},
		{"regexp_substr(text,text)", "aab", `(a*?){0}a*`, "", "aa"},
		{"regexp_count(text,text)", "aaaa", `a{02}`, "0", "2"},
		{"regexp_split_to_array(text,text)", "baab", `a{02}`, "{baab}", "{b,b}"},
		{"regexp_like(text,text)", "aa", `a{02}`, "f", "t"},
		{"~(text,text)", "aa", `a{02}`, "f", "t"},
		{"!~*(text,text)", "AA", `a{02}`, "t", "f"},
		{"substring(text,text)", "José", `\w+`, "Jos", "José"},
		{"substring(text,text) v4", "José", `[[:alpha:]]+`, "Jos", "José"},
		{"~(text,text) v4", "éa", `\ma`, "t", "f"},
		{"~*(text,text) v4", "ſ", `s`, "t", "f"},
		{"substring(text,text) v4", "é12", `\d+`, "12", "12"},
		{"substring(text,text)", "a@b", `@(.*)$`, "b", "b"},
	} {
		former := NewCall(builtins.bySignature[c.signature], text(c.text), text(c.pattern))
		revised := former.Revised(wire.Newest)
		if was, is := answer(former), answer(revised); was != c.former || is != c.revised {
			t.Errorf("%s was %q and is %q, want %q and %q", former, was, is, c.former, c.revised)
		}
		if same := c.former == c.revised; former.Equal(revised) != same || revised.Equal(former) != same {
			t.Errorf("%s: the two functions should count as equal only if they agree", former)
		}
	}
}

// The planner reads an index of one function for a call of the other if the two are Equal.
func TestCallsThatCountAsEqualAgree(t *testing.T) {
	quantifiers := []string{"", "", "", "", "", "", "*", "+", "?", "*?", "+?", "??", "{0}", "{1}", "{2}", "{1}?", "{1,1}", "{1,1}?", "{0,2}", "{1,2}?", "{02}"}
	var sequence func(t *rapid.T, depth int) string
	sequence = func(t *rapid.T, depth int) (pattern string) {
		for range rapid.IntRange(1, 3).Draw(t, "terms") {
			atom := rapid.SampledFrom([]string{"a", "b", ".", "(", "(?:", "a", "b", ".", "(", "(?:", `\w`, `\D`, "é"}).Draw(t, "atom")
			if atom[0] == '(' && depth == 0 {
				atom = "[ab]"
			} else if atom[0] == '(' {
				atom += sequence(t, depth-1) + rapid.SampledFrom([]string{")", ")", ")", "|ab)"}).Draw(t, "end")
			}
			pattern += atom + rapid.SampledFrom(quantifiers).Draw(t, "quantifier")
		}
		return pattern
	}
	rapid.Check(t, func(t *rapid.T) {
		s, pattern := rapid.StringMatching(`[abcé]{0,7}`).Draw(t, "text"), sequence(t, 2)
		for _, signature := range []string{"regexp_match(text,text)", "regexp_split_to_array(text,text)", "regexp_substr(text,text)", "~(text,text)"} {
			former := NewCall(builtins.bySignature[signature], text(s), text(pattern))
			was, failed := former.Eval(new(Env), nil)
			is, err := former.Revised(wire.Newest).Eval(new(Env), nil)
			if failed == nil && former.Equal(former.Revised(wire.Newest)) && (err != nil || was != is) {
				t.Fatalf("%s was %v, and is %v, %v", former, was, is, err)
			}
		}
	})
}

// The answers are those of PostgreSQL 15 with the locale C.UTF-8.
func TestClassesWordsAndCaseFollowUnicode(t *testing.T) {
	for _, c := range []struct{ text, pattern, flags, want string }{
		{"José Müller", `[^[:alpha:] ]`, "", "José Müller"},
		{"é_٣ 中!", `\w+`, "", "<é_٣> <中>!"},
		{"é_٣ 中!", `[\W\d]`, "", "é_٣< >中<!>"},
		{"a\u2003b\u00a0c", `\s`, "", "a<\u2003>b\u00a0c"},
		{"Éé«€", `[[:upper:]]|[[:punct:]]`, "", "<É>é<«><€>"},
		{"Éé中", `[[:lower:]]`, "i", "<É><é><中>"},
		{"café éa", `\y`, "", "<>café<> <>éa<>"},
		{"café éa", `\m.|.\M`, "", "<c>af<é> <é><a>"},
		{"éa a", `\Ya`, "", "é<a> a"},
		{"ééé é", `\w+?\y`, "", "<ééé> <é>"},
		{"ééé", `\w{1,2}?`, "", "<é><é><é>"},
		{"σςΣ", `σ`, "i", "<σ>ς<Σ>"},
		{"σςΣ", `ς`, "i", "σ<ς><Σ>"},
		{"sſSK\u212a", `[sk]`, "i", "<s>ſ<S><K>\u212a"},
		{"Ss", `ſ`, "i", "<S>s"},
		{"Ǆǅǆ", `ǅ`, "i", "<Ǆ>ǅ<ǆ>"},
		{"ÀàÐðé", `[^à-é]`, "i", "Àà<Ð><ð>é"},
		{"é\né", `[^\w]|é$`, "n", "<é>\n<é>"},
	} {
		got, err := call("regexp_replace(text,text,text,text)", text(c.text), text(c.pattern), text(`<\&>`), text(c.flags+"g")).Eval(new(Env), nil)
		if err != nil || got.Text() != c.want {
			t.Errorf("%s with the flags %q marks %q, %v; want %q", c.pattern, c.flags, got.Text(), err, c.want)
		}
	}
	former := NewCall(builtins.bySignature["initcap(text)"], text("ⅷa कीa"))
	was, _ := former.Eval(new(Env), nil)
	is, _ := former.Revised(wire.Newest).Eval(new(Env), nil)
	if was.Text() != "ⅧA कीA" || is.Text() != "Ⅷa कीa" || !former.DiffersIn(wire.V6) || former.DiffersIn(wire.V5) {
		t.Errorf("initcap was %s, and is %s", was.Text(), is.Text())
	}
}

func TestALargeAutomatonIsNotMadeAgainForEachRow(t *testing.T) {
	match := call("~(text,text)", text("José Müller"), text(`^\w{1,255} \w{1,255} ?\w{0,255}$`))
	allocations := testing.AllocsPerRun(10, func() {
		if matched, err := match.Eval(new(Env), nil); err != nil || !matched.Bool() {
			t.Fatal(matched, err)
		}
	})
	if allocations > 50 {
		t.Errorf("a row takes %v allocations", allocations)
	}
}
