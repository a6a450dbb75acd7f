package textsearch

import (
	"cmp"
	"strings"
	"unicode/utf8"

	"ledgerline/internal/value/datum/lexeme"
	"ledgerline/internal/value/unichar"
)

// join returns the lexemes of a term's text, each with the term's weights, under one operator. The result
// is never nil: it has the stop words between them, or is one itself.
func (a Analyzer) join(op lexeme.Op, term lexeme.Query) (q *lexeme.Query) {
	distance, count := 0, 0
	a.analyze(term.Text, func(text string) {
		distance++
		if text != "" && count <= lexeme.MaxNodes { // beyond that it is refused
			term.Text = text
			q, distance, count = lexeme.Join(op, q, new(term), distance), 0, count+1
		}
	})
	return cmp.Or(q, new(lexeme.Query))
}

// Query is to_tsquery.
func (a Analyzer) Query(text string) (*lexeme.Query, error) {
	return lexeme.ParseQuery(text, func(term lexeme.Query) *lexeme.Query { return a.join(lexeme.Phrase, term) })
}

// PlainQuery is plainto_tsquery.
func (a Analyzer) PlainQuery(text string) (*lexeme.Query, error) {
	return a.join(lexeme.And, lexeme.Query{Text: text}).Prune(), nil
}

// PhraseQuery is phraseto_tsquery.
func (a Analyzer) PhraseQuery(text string) (*lexeme.Query, error) {
	return a.join(lexeme.Phrase, lexeme.Query{Text: text}).Prune(), nil
}

// WebQuery is websearch_to_tsquery. It knows "a phrase", or, and -word, and ignores any other syntax.
func (a Analyzer) WebQuery(text string) (*lexeme.Query, error) {
	var alternatives, required *lexeme.Query
	for nodes := 0; strings.TrimLeftFunc(text, isIgnored) != ""; {
		var operand string
		var negations int
		operand, negations, text = cutOperand(text)
		q := a.join(lexeme.Phrase, lexeme.Query{Text: operand})
		nodes += q.Len() + negations
		if nodes > lexeme.MaxNodes {
			return nil, lexeme.ErrTooLarge
		}
		for range negations {
			q = &lexeme.Query{Op: lexeme.Not, Right: q}
		}
		required = lexeme.Join(lexeme.And, required, q, 0)
		if rest, isOr := cutOr(text); isOr {
			alternatives, required, text = lexeme.Join(lexeme.Or, alternatives, required, 0), nil, rest
		}
	}
	return lexeme.Join(lexeme.Or, alternatives, required, 0).Prune(), nil
}

func isIgnored(r rune) bool {
	return unichar.IsSpace(r) || strings.ContainsRune(lexeme.OperatorCharacters, r)
}

// cutOperand splits off a word or a phrase, and counts the minus signs before it.
func cutOperand(text string) (operand string, negations int, rest string) {
	rest = strings.TrimLeftFunc(text, func(r rune) bool { return r == '-' || isIgnored(r) })
	negations = strings.Count(text[:len(text)-len(rest)], "-")
	if quoted, ok := strings.CutPrefix(rest, `"`); ok {
		operand, rest, _ = strings.Cut(quoted, `"`)
		return operand, negations, rest
	}
	for i, r := range rest {
		if i > 0 && (r == '"' || r == ':' || isIgnored(r)) {
			return rest[:i], negations, rest[i:]
		}
	}
	return rest, negations, ""
}

// cutOr splits off the word "or", unless it ends the text.
func cutOr(text string) (rest string, found bool) {
	text = strings.TrimLeftFunc(text, isIgnored)
	if len(text) < 3 || !strings.EqualFold(text[:2], "or") {
		return "", false
	}
	next, size := utf8.DecodeRuneInString(text[2:])
	return text[2:], next != '-' && !unichar.IsWord(next) && strings.TrimLeftFunc(text[2+size:], unichar.IsSpace) != ""
}
