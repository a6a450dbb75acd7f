// Package textsearch turns documents and queries into lexemes, as PostgreSQL's configurations simple and english do.
// A parser finds the tokens (parser.go). Each is put in lower case, and english drops the commonest words and stems the rest (english.go).
//
//	vector, err := english.Vector(slices.Values([]string{"The fat rats"})) // 'fat':2 'rat':3
//
// Indexes hold these lexemes, so the parser, the stop words and the stemmer never change.
package textsearch

import (
	"iter"

	"ledgerline/internal/value/datum/lexeme"
	"ledgerline/internal/value/unichar"
)

// An Analyzer applies a configuration. It reports its work to Step and its memory to Reserve, which may stop it by a panic.
type Analyzer struct {
	English bool
	Step    func(work int)
	Reserve func(bytes int)
}

// analyze visits the lexemes of a text. That of a stop word is empty.
func (a Analyzer) analyze(text string, visit func(lexeme string)) {
	a.tokenize(text, func(_ string, k kind, lexeme string) {
		if k&hasNoLexeme == 0 {
			visit(lexeme)
		}
	})
}

// tokenize visits every token that is not too long.
func (a Analyzer) tokenize(text string, visit func(token string, k kind, lexeme string)) {
	var stems *stemmer
	if a.English {
		stems = stemmers.Get().(*stemmer)
		defer stemmers.Put(stems)
	}
	p := parser{text: text, step: a.Step, emit: func(token string, k kind) {
		switch {
		case len(token) > lexeme.MaxBytes:
		case k&hasNoLexeme != 0:
			visit(token, k, "")
		case k&isWord != 0 && a.English:
			visit(token, k, stems.normalize(token))
		default:
			visit(token, k, unichar.Lower(token))
		}
	}}
	p.run()
}

// wordBytes is what a word takes while its vector is made, in slices that grow.
const wordBytes = 64

// Vector is to_tsvector. Between the parts of a document it leaves a gap, so that no phrase spans two.
func (a Analyzer) Vector(parts iter.Seq[string]) (lexeme.Vector, error) {
	words, position := make([]lexeme.Word, 0, 64), 0
	for part := range parts {
		before := len(words)
		a.analyze(part, func(text string) {
			position++
			if text != "" {
				a.Reserve(wordBytes + 2*len(text))
				words = append(words, lexeme.Word{Text: text, Position: lexeme.At(position, 0)})
			}
		})
		if len(words) > before {
			position++
		}
	}
	return lexeme.NewVector(words, lexeme.MaxPositions-1)
}
