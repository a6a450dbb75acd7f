package syntax

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
)

var splits = map[string][]string{
	"":                            nil,
	" ;; -- ping":                 nil,
	"a; b ;c":                     {"a", "b", "c"},
	`a 'x;'';' "y;"";"; b`:        {`a 'x;'';' "y;"";"`, "b"},
	`a E'\';'; b '\'; c`:          {`a E'\';'`, `b '\'`, "c"},
	"a E'x'\n'\\';'; b":           {"a E'x'\n'\\';'", "b"},
	"a $t$;$$;$t$ x$y$; b $1; c":  {"a $t$;$$;$t$ x$y$", "b $1", "c"},
	"/* ; /* ; */ ; */ a -- ;\n;": {"a"},
	"a 0xe+1e+1-1.e-1; b":         {"a 0xe+1e+1-1.e-1", "b"},
	"a; /* open":                  {"a", "/* open"},
}

func TestSplit(t *testing.T) {
	for text, want := range splits {
		statements, err := Split(nil, text)
		var got []string
		for _, s := range statements {
			got = append(got, text[s.Offset:][:len(s.Text)])
		}
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("Split(%q) = %q, %v; want %q", text, got, err, want)
		}
	}
	for _, text := range []string{"SELECT '\xff'", "SELECT 1\x00; DROP TABLE t"} {
		if _, err := Split(nil, text); !pgerr.Is(err, pgerr.CharacterNotInRepertoire) {
			t.Errorf("Split(%q): %v", text, err)
		}
	}
}

// FuzzLexer checks what the depth guard rests on: that the lexer sees every
// token that the parser does, and takes none of them for part of a string or comment.
func FuzzLexer(f *testing.F) {
	for text := range splits {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := Split(nil, text); err != nil {
			return
		}
		scanned, err := pg.Scan(text)
		if err != nil {
			return
		}
		var want, got, signs []int
		for _, token := range scanned.Tokens {
			if token.Token == '(' || token.Token == ';' {
				want = append(want, int(token.Start))
			}
			if token.Token == '+' || token.Token == '-' {
				signs = append(signs, int(token.Start))
			}
		}
		lexer := lexer{text: text}
		for token := lexer.next(); token.kind != end; token = lexer.next() {
			if token.isAny("(", ";") {
				got = append(got, token.start)
			}
			signs = slices.DeleteFunc(signs, func(start int) bool { return start == token.start })
		}
		if len(signs) > 0 {
			t.Errorf("in %q the lexer misses the operators at %v", text, signs)
		}
		if !slices.Equal(got, want) {
			t.Errorf("in %q the lexer finds punctuation at %v, and PostgreSQL at %v", text, got, want)
		}
	})
}

// TestDepth grows each shape of tree until Split refuses it. The largest that
// passes must not crash the parser, as a sum of 32,000 terms does.
func TestDepth(t *testing.T) {
	for _, parameterized := range [][2]string{
		{"(", ")"}, {"", "+1"}, {"", "::int"}, {"NOT ", ""}, {"- ", ""}, {"f(1,", ")"}, {"ARRAY[", "]"},
		{"(SELECT ", ")"}, {"CASE WHEN a THEN ", " END"}, {"", ",1 UNION SELECT 1"}, {"", " BETWEEN 1 AND 2 IS TRUE"},
		{"", "+t.or"}, {"(", "+1+1+1+1+1+1+1+1+1 OR a)"}, {"(SELECT 1 AS case,", ")"},
		{"", "+0xe"}, {"", "-0X1E-1"}, {"", " AS case UNION SELECT 1 AS end, 1"},
	} {
		text := func(n int) string {
			return "SELECT " + strings.Repeat(parameterized[0], n) + "1" + strings.Repeat(parameterized[1], n)
		}
		passing := 0
		for n := 16; ; n += n / 4 {
			if _, err := Split(nil, text(n)); pgerr.Is(err, pgerr.StatementTooComplex) {
				break
			}
			passing = n
			if n > 2*maxDepth {
				t.Fatalf("%q passes at a depth of %d", parameterized, n)
			}
		}
		if _, err := Parse(text(passing)); err != nil {
			t.Errorf("%q at a depth of %d: %v", parameterized, passing, err)
		}
	}
}

// A label that is spelt CASE opens a level that nothing closes. The set operations on both sides of it are one chain.
func TestLabelsDoNotHideDepth(t *testing.T) {
	part := " AS case" + strings.Repeat(" UNION SELECT 1", maxDepth/8)
	if _, err := Split(nil, "SELECT 1"+strings.Repeat(part, 100)); !pgerr.Is(err, pgerr.StatementTooComplex) {
		t.Errorf("got %v", err)
	}
}

func TestLongListsAreNotDeep(t *testing.T) {
	for _, item := range []string{", (1 + 2, 'x')", " OR a BETWEEN 1 AND 2", " AND CASE WHEN a THEN b END"} {
		if _, err := Split(nil, "SELECT 1"+strings.Repeat(item, 10*maxDepth)); err != nil {
			t.Errorf("%q: %v", item, err)
		}
	}
	if _, err := Split(nil, "SELECT 1"+strings.Repeat(",1", maxTokens)); !pgerr.Is(err, pgerr.ProgramLimitExceeded) {
		t.Errorf("too many tokens: %v", err)
	}
}

func TestParameterize(t *testing.T) {
	for text, want := range map[string]string{
		"SELECT a1 FROM t WHERE a=5 AND b<>'it''s'":           "SELECT a1 FROM t WHERE a= $1 AND b<> $2 | integer 5, unknown it's",
		"insert into t values (-1, 1.50, 3000000000)":         "insert into t values (- $1 , $2 , $3 ) | integer 1, numeric 1.50, bigint 3000000000",
		"SELECT 1 FROM t GROUP BY 1, 2 ORDER BY a, 1 LIMIT 3": "SELECT $1 FROM t GROUP BY 1, 2 ORDER BY a, 1 LIMIT $2 | integer 1, integer 3",
		"SELECT a FROM t ORDER BY (SELECT a LIMIT 1), 1":      "",
		"SELECT DISTINCT ON (1) a FROM t":                     "",
		"SELECT -2147483648, 9223372036854775808, 1e3, 0x10":  "",
		"SELECT date '2020-01-01', x'1f', U&'a', E'\\n'":      "",
		"SELECT 'a'\n'b'": "",
		"SELECT 1, $1":    "",
		"SET a = 1":       "",
	} {
		var got string
		if parameterized, literals := Parameterize(text); literals != nil {
			var listed []string
			for _, literal := range literals {
				listed = append(listed, fmt.Sprint(literal.Kind.Type(), " ", literal.Text))
			}
			got = strings.Join(strings.Fields(parameterized), " ") + " | " + strings.Join(listed, ", ")
		}
		if got != want {
			t.Errorf("Parameterize(%q)\n got %s\nwant %s", text, got, want)
		}
	}
}

const pointQuery = "SELECT order_id, buyer_id, status FROM orders WHERE order_id = 123456"

func BenchmarkParse(b *testing.B) {
	for b.Loop() {
		Parse(pointQuery)
	}
}

func BenchmarkSplitAndParameterize(b *testing.B) {
	for b.Loop() {
		Split(nil, pointQuery)
		Parameterize(pointQuery)
	}
}
