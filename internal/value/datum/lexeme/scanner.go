package lexeme

import (
	"strings"
	"unicode/utf8"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/unichar"
)

// A scanner reads the text of a vector or of a query. Its first error ends the input.
type scanner struct {
	typeName, text, rest string
	err                  error
}

func (s *scanner) fail(err error) {
	s.rest = ""
	if s.err == nil {
		s.err = err
	}
}

func (s *scanner) failSyntax() {
	if s.err == nil {
		s.fail(pgerr.New(pgerr.SyntaxError, `syntax error in %s: "%s"`, s.typeName, s.text))
	}
}

// more skips white space, and reports whether anything follows.
func (s *scanner) more() bool {
	s.rest = strings.TrimLeftFunc(s.rest, unichar.IsSpace)
	return s.rest != ""
}

func (s *scanner) atSpace() bool {
	r, _ := utf8.DecodeRuneInString(s.rest)
	return s.rest == "" || unichar.IsSpace(r)
}

func (s *scanner) at(characters string) bool {
	return s.rest != "" && strings.IndexByte(characters, s.rest[0]) >= 0
}

func (s *scanner) accept(prefix string) (found bool) {
	s.rest, found = strings.CutPrefix(s.rest, prefix)
	return found
}

// number reads digits. Its result stops growing once it is above any position.
func (s *scanner) number() (n int, ok bool) {
	for ; s.at("0123456789"); s.rest = s.rest[1:] {
		n, ok = min(10*n+int(s.rest[0]-'0'), 10*MaxPosition), true
	}
	return n, ok
}

// lexeme reads one in quotes, or else up to a space or, after its first character, a delimiter.
func (s *scanner) lexeme(delimiters string) string {
	var text []byte
	for quoted := s.accept("'"); ; text, s.rest = append(text, s.rest[0]), s.rest[1:] {
		if quoted && s.accept("'") && !s.at("'") || !quoted && (s.atSpace() || text != nil && s.at(delimiters)) {
			break
		}
		s.accept(`\`)
		if s.rest == "" {
			text = nil
			break
		}
	}
	if text == nil {
		s.failSyntax()
	}
	return string(text)
}

func appendQuoted(dst []byte, lexeme string) []byte {
	dst = append(dst, '\'')
	for _, c := range []byte(lexeme) {
		dst = append(dst, c)
		if c == '\'' || c == '\\' {
			dst = append(dst, c)
		}
	}
	return append(dst, '\'')
}
