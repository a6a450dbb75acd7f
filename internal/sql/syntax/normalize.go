package syntax

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// QueryID returns a hash that is the same for statements which differ only in their
// constants, parameters, comments, spacing and the case of their words.
func QueryID(statement string) int64 {
	var hash xxhash.Digest
	hash.Reset()
	eachToken(statement, func(t token, constant bool) bool {
		switch {
		case constant, t.kind == parameter:
			t.text = "$"
		case t.kind == word:
			t.text = strings.ToLower(t.text)
		}
		hash.WriteString(t.text)
		hash.WriteString("\x00")
		return true
	})
	return int64(hash.Sum64())
}

// Normalize returns a statement as pg_stat_statements shows it: with parameters in place of its constants, and cut
// to about so many bytes. No string is left in it, wherever it stood, so no password is. It need not parse.
func Normalize(statement string, maxBytes int) string {
	last := 0
	eachToken(statement, func(t token, _ bool) bool {
		if t.kind == parameter {
			number, _ := strconv.ParseInt(t.text[1:], 10, 32)
			last = max(last, int(number))
		}
		return t.start < maxBytes
	})
	var out strings.Builder
	copied := 0
	eachToken(statement, func(t token, constant bool) bool {
		end := t.start + len(t.text)
		if constant {
			last++
			t.text = "$" + strconv.Itoa(last)
		}
		out.WriteString(Clip(statement[copied:t.start], maxBytes))
		out.WriteString(Clip(t.text, maxBytes))
		copied = end
		return out.Len() <= maxBytes
	})
	return strings.Clone(Clip(out.String(), maxBytes))
}

// precedesSecret matches a role's definition, or one that says how to reach another server, up to where a password may begin.
var precedesSecret = regexp.MustCompile(`(?is)^.*?\b(create|alter)\b.*?\b(` +
	`(user|role|group)\b.*?\bpassword|subscription\b.*?\bconnection|(server|wrapper|foreign)\b.*?\boptions)\b`)

// BeforeSecret returns the part of a text before a password, and whether it may have one. It need not parse, and
// the statement may be inside a string.
func BeforeSecret(text string) (before string, found bool) {
	before = precedesSecret.FindString(text)
	return before, before != ""
}

// Clip cuts a text that has more than so many bytes, and marks the cut.
func Clip(text string, maxBytes int) string {
	if len(text) <= maxBytes {
		return text
	}
	return strings.ToValidUTF8(text[:maxBytes], "") + "…"
}

// eachToken visits the tokens of a statement, the end included, until visit returns false. A number's sign is part of it.
func eachToken(statement string, visit func(t token, constant bool) bool) {
	lexer := lexer{text: statement}
	var ordinals ordinals
	var previous token
	for inType := false; ; {
		t := lexer.next()
		if ahead := lexer; t.is("-") && precedesValue(previous) && !previous.isAny(")", "]") && ahead.next().kind == number {
			lexer, t = ahead, token{number, t.start, statement[t.start:ahead.at]}
		}
		if t.isAny("(", ")") {
			inType = t.is("(") && previous.isAny("varchar", "char", "character", "varying", "numeric", "decimal", "time", "timestamp", "timestamptz")
		}
		isOrdinal := ordinals.possible(previous, t) && ordinals.depth == ordinals.began && previous.isAny("by", ",")
		isString := t.kind == plainText || t.kind == opaque && t.text[0] != '"'
		if !visit(t, isString || t.kind == number && !isOrdinal && !inType) || t.kind == end {
			return
		}
		previous = t
	}
}
