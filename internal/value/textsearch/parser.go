package textsearch

import (
	"strings"
	"unicode/utf8"

	"ledgerline/internal/value/unichar"
)

// A parser splits a text into tokens as PostgreSQL's default one does. Its methods take an offset, and
// most return the end of what they find there, or 0 for nothing. This file has words and numbers, address.go
// hosts, URLs and paths, and markup.go the tags and entities, which have no lexemes.
type parser struct {
	text     string
	emit     func(token string, k kind)
	step     func(work int)
	inScript bool // or in a style sheet

	// A search that has failed would fail again from any place before these. Without them, time could grow with the square of the text.
	noHostBefore, noPathBefore, noCommentBefore int
}

// A kind says what matters about a token.
type kind uint8

const (
	isWord kind = 1 << iota // it has only letters, and perhaps hyphens
	isNumber
	isWhole // its parts follow, as tokens too
	isBlank
	isTag
	isSyntax // an entity, or a URL's protocol

	hasNoLexeme = isBlank | isTag | isSyntax
)

func wordIf(onlyLetters bool) kind {
	if onlyLetters {
		return isWord
	}
	return 0
}

// at returns 0 beyond the end.
func (p *parser) at(i int) byte {
	if i < len(p.text) {
		return p.text[i]
	}
	return 0
}

func (p *parser) isDigit(i int) bool { return p.at(i)-'0' < 10 }

// isLatin reports whether there is one of ASCII's letters.
func (p *parser) isLatin(i int) bool { return (p.at(i)|0x20)-'a' < 26 }

func (p *parser) isAny(i int, characters string) bool {
	return strings.IndexByte(characters, p.at(i)) >= 0
}

// sizeOf returns the bytes of a character if it is of some class, and otherwise 0.
func (p *parser) sizeOf(i int, class func(rune) bool) int {
	if r, size := utf8.DecodeRuneInString(p.text[min(i, len(p.text)):]); class(r) {
		return size
	}
	return 0
}

func (p *parser) isLetter(i int) bool {
	return p.isLatin(i) || p.at(i) >= utf8.RuneSelf && p.sizeOf(i, unichar.IsAlpha) > 0
}

func continuesWord(r rune) bool { return unichar.IsAlpha(r) || unichar.IsMark(r) }

func (p *parser) skipDigits(i int) int {
	for p.isDigit(i) {
		i++
	}
	return i
}

// skipAlnum also reports whether it has passed a digit.
func (p *parser) skipAlnum(i int) (end int, digits bool) {
	for {
		switch {
		case p.isLatin(i):
			i++
		case p.isDigit(i):
			i, digits = i+1, true
		case p.at(i) >= utf8.RuneSelf && p.sizeOf(i, continuesWord) > 0:
			_, size := utf8.DecodeRuneInString(p.text[i:])
			i += size
		default:
			return i, digits
		}
	}
}

// tokenWork is about what it takes to find, normalize and sort a token.
const tokenWork = 200

func (p *parser) run() {
	for i := 0; i < len(p.text); {
		p.step(tokenWork)
		if end := p.token(i); end > 0 {
			i = end
		} else {
			i = p.takeAs(isBlank, i, p.skipBlank(i))
		}
	}
}

// token emits what begins at i.
func (p *parser) token(i int) int {
	switch c := p.at(i); {
	case c == '<':
		return p.takeAs(isTag, i, p.tag(i))
	case p.inScript:
		return 0
	case p.isLetter(i) || p.isDigit(i):
		return p.alphanumeric(i)
	case (c == '-' || c == '+') && p.isDigit(i+1):
		end, isVersion := p.number(i + 1)
		if isVersion { // which has no sign
			return p.takeAs(isBlank, i, i+1)
		}
		return p.takeAs(isNumber, i, end)
	case c == '&':
		return p.takeAs(isSyntax, i, p.entity(i))
	case c == '/' || c == '~' || c == '.':
		return p.take(i, p.path(i, pathStart))
	}
	return 0
}

// take emits a token that is no word, unless there is none.
func (p *parser) take(start, end int) int { return p.takeAs(0, start, end) }

func (p *parser) takeAs(k kind, start, end int) int {
	if end > 0 {
		p.emit(p.text[start:end], k)
	}
	return end
}

// skipBlank passes at least one character. A path cannot begin with a dot or a tilde in the middle of a blank.
func (p *parser) skipBlank(i int) int {
	for i++; i < len(p.text) && p.at(i) != '<'; i++ {
		if !p.inScript && (p.isLetter(i) || p.isDigit(i) || p.isAny(i, "-+&/")) {
			break
		}
	}
	return i
}

func (p *parser) alphanumeric(start int) int {
	end, digits := p.skipAlnum(start)
	if !digits && (p.at(end) == ' ' || !p.isAny(end, ".-_@:/")) { // most words
		p.emit(p.text[start:end], isWord)
		return end
	}
	if address := p.address(start); address > 0 {
		return address
	}
	isLatin, isInteger := !digits && unichar.IsASCII(p.text[start:end]), p.skipDigits(start) == end
	if number, _ := p.number(start); p.isDigit(start) && number > p.skipDigits(start) {
		return p.takeAs(isNumber, start, number)
	}
	longer := 0
	switch c := p.at(end); {
	case isLatin && strings.HasPrefix(p.text[end:], "://"):
		return p.takeAs(isSyntax, start, end+len("://"))
	case c == '@' && digits:
		longer = p.take(start, p.mailHost(end+1, 0))
	case (isLatin || digits) && (c == '/' || c == '.' && !isInteger):
		longer = p.take(start, p.path(end, inName))
	case c == '-' && !isInteger:
		longer = p.compound(start)
	}
	switch {
	case longer > 0:
		return max(longer, end)
	case isInteger:
		return p.takeAs(isNumber, start, end)
	}
	return p.takeAs(wordIf(!digits), start, end)
}

// number finds an integer, a decimal fraction with or without an exponent, or a version such as 8.3.0.
func (p *parser) number(i int) (end int, isVersion bool) {
	dots := 0
	for i = p.skipDigits(i); p.at(i) == '.' && p.isDigit(i+1); dots++ {
		i = p.skipDigits(i + 1)
	}
	if dots > 1 {
		return i, true
	}
	return max(i, p.exponent(i)), false
}

func (p *parser) exponent(i int) int {
	if !p.isAny(i, "eE") {
		return 0
	} else if p.isAny(i+1, "+-") {
		i++
	}
	if !p.isDigit(i + 1) {
		return 0
	}
	return p.skipDigits(i + 1)
}

// compound emits words that are joined by hyphens: all of them as one, and then each. Each has a letter.
func (p *parser) compound(start int) int {
	first, digits := p.skipAlnum(start)
	end := first
	for p.at(end) == '-' && (p.isLetter(end+1) || p.isDigit(end+1) && p.sizeOf(p.skipDigits(end+1), continuesWord) > 0) {
		next, more := p.skipAlnum(end + 1)
		end, digits = next, digits || more
	}
	if end == first {
		return 0
	}
	p.emit(p.text[start:end], isWhole|wordIf(!digits))
	for piece := range strings.SplitAfterSeq(p.text[start:end], "-") {
		part, more := strings.CutSuffix(piece, "-")
		p.emit(part, wordIf(!strings.ContainsAny(part, "0123456789")))
		if more {
			p.emit("-", isBlank)
		}
	}
	if p.at(end) == '-' && p.isDigit(end+1) { // that is no sign
		return p.takeAs(isBlank, end, end+1)
	}
	return end
}
