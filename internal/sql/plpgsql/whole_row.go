package plpgsql

import "ledgerline/internal/sql/syntax"

// UsesWholeRow reports whether a trigger's body may do more with NEW or OLD than to return it, and to use fields by their names.
func UsesWholeRow(body string) bool {
	tokens := syntax.Tokens(body)
	for i := 1; i+2 < len(tokens); i++ {
		switch {
		case tokens[i].Name != "new" && tokens[i].Name != "old":
		case tokens[i-1].Is("return") && tokens[i+1].Is(";"):
		case tokens[i+1].Is(".") && !tokens[i+2].Is("*"):
		default:
			return true
		}
	}
	return false
}
