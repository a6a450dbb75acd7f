package inverted

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/value/datum"
)

func parse(t *testing.T, typ datum.Type, text string) datum.Datum {
	t.Helper()
	value, err := datum.ParseText(typ, text, nil)
	if err != nil {
		t.Fatal(err)
	}
	return value
}

// TestTokensNeverChange guards stored indexes.
func TestTokensNeverChange(t *testing.T) {
	var tokens Tokens
	tokens.Add(0, Whole, datum.NewInt(7))
	tokens.Add(1, Elements, parse(t, datum.Text.ArrayType(), "{x,NULL,x}"))
	tokens.Add(2, Elements, parse(t, datum.Text.ArrayType(), "{}"))
	tokens.Add(3, JSONKeys, parse(t, datum.JSONB.Type(), `{"k": [1.0, 1, {"l": "v"}]}`))
	tokens.Add(4, Trigrams, datum.NewText("É!"))
	tokens.Add(5, Lexemes, parse(t, datum.TSVector.Type(), "w:1 "+strings.Repeat("z", 200)))
	got := fmt.Sprintf("%q", bytes.ReplaceAll(bytes.Join(tokens.Sorted(), nil), bytes.Repeat([]byte("z"), maxBodyBytes-1), []byte("z...")))
	if want := `"1a!\a\x001b1x\x01\x01\x001c\x001dkk\x001dp\bC\xbc\xa9\x88\x001dp\x0f_0\x19\xbd\x001e  é\x001e é \x001fw\x001fz...\x0fe\xf1\xb3N\xda\xfcz\x00"`; got != want {
		t.Errorf("got %s", got)
	}
}

// A search reads the tokens up to a partial one followed by 0xFF, so the hash of a long lexeme must not come right after it.
func TestALongPrefixIsFollowedByText(t *testing.T) {
	prefix := strings.Repeat("x", 2*maxBodyBytes)
	q, _ := Key{Class: Lexemes}.Search(Matches, parse(t, datum.TSQuery.Type(), prefix+":*"), 0)
	var tokens Tokens
	for i := range 2000 {
		tokens.Add(0, Lexemes, parse(t, datum.TSVector.Type(), fmt.Sprint(prefix, i)))
	}
	for _, token := range tokens.Sorted() {
		if rest, found := bytes.CutPrefix(token, q.Token); !found || rest[0] == 0xFF {
			t.Fatalf("the search misses the token %q", token)
		}
	}
}
