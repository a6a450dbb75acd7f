package syntax

import (
	"strings"
	"testing"
	"unicode/utf8"
)

var normalized = map[string]string{
	"SELECT a - 1, -2 FROM t WHERE b = 'x' AND c = $2 LIMIT 5 -- why": "SELECT a - $3, $4 FROM t WHERE b = $5 AND c = $2 LIMIT $6 -- why",
	`SELECT "it's", a::numeric(9, 2) FROM t ORDER BY 2, 1, f(a, 3)`:   `SELECT "it's", a::numeric(9, 2) FROM t ORDER BY 2, 1, f(a, $1)`,
	`ALTER USER ann PASSWORD E'se\'cret'`:                             "ALTER USER ann PASSWORD $1",
	"CREATE USER ann PASSWORD $x$secret$x$":                           "CREATE USER ann PASSWORD $1",
	"CREATE USER ann PASSWORD 'se'\n'cret'":                           "CREATE USER ann PASSWORD $1",
}

func TestNormalize(t *testing.T) {
	for statement, want := range normalized {
		if got := Normalize(statement, 100); got != want || QueryID(got) != QueryID(statement) {
			t.Errorf("%s became %s", statement, got)
		}
	}
}

func TestQueryID(t *testing.T) {
	for other, same := range map[string]bool{
		"select A /* note */ from t\nwhere b=-7.5 order by 1": true,
		"SELECT a FROM t WHERE b = $1 ORDER BY 1":             true,
		"SELECT a FROM t WHERE b = 1 ORDER BY 2":              false,
		`SELECT "A" FROM t WHERE b = 1 ORDER BY 1`:            false,
		"SELECT a FROM t WHERE b < 1 ORDER BY 1":              false,
	} {
		if (QueryID(other) == QueryID("SELECT a FROM t WHERE b = 1 ORDER BY 1")) != same {
			t.Errorf("%s: the same fingerprint should be %v", other, same)
		}
	}
}

func FuzzNormalize(f *testing.F) {
	for statement := range normalized {
		f.Add(statement, uint8(20))
	}
	f.Fuzz(func(t *testing.T, text string, limit uint8) {
		if got := Normalize(text, int(limit)); len(got) > int(limit)+len("…") || utf8.ValidString(text) && !utf8.ValidString(got) {
			t.Errorf("it became %q", got)
		}
		const start = "ALTER USER ann PASSWORD "
		if got := Normalize(start+"'"+strings.ReplaceAll(text, "'", "''")+"'", int(limit)); got != Clip(start+"$1", int(limit)) {
			t.Errorf("as a password, it became %q", got)
		}
	})
}
