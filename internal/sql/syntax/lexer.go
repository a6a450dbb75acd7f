package syntax

import "strings"

type tokenKind uint8

const (
	end       tokenKind = iota
	word                // a keyword or a bare identifier
	number              // digits, with any letters and points that follow
	plainText           // 'a string' in one piece, without backslash escapes
	parameter           // $1
	symbol              // one byte of punctuation or of an operator
	opaque              // any other quoted thing, and whatever is unterminated
)

type token struct {
	kind  tokenKind
	start int
	text  string
}

// is reports whether t is the given keyword or symbol.
func (t token) is(text string) bool {
	return len(t.text) == len(text) && strings.EqualFold(t.text, text)
}

func (t token) isAny(texts ...string) bool {
	for _, text := range texts {
		if t.is(text) {
			return true
		}
	}
	return false
}

// A lexer agrees with PostgreSQL's on where comments and quoted things end, and
// only approximates the rest. It leaves all errors to the parser.
type lexer struct {
	text string
	at   int
}

func (l *lexer) next() token {
	closed := l.skipBlanks()
	start := l.at
	kind := opaque
	if closed {
		kind = l.scan()
	} else {
		l.at = len(l.text)
	}
	return token{kind, start, l.text[start:l.at]}
}

// peek returns the byte that is ahead by the given distance, or 0 past the end.
func (l *lexer) peek(ahead int) byte {
	if l.at+ahead < len(l.text) {
		return l.text[l.at+ahead]
	}
	return 0
}

func (l *lexer) skipWhile(class func(byte) bool) {
	for l.at < len(l.text) && class(l.text[l.at]) {
		l.at++
	}
}

// skipBlanks skips white space and comments. It stops short of a comment that
// never ends, and then returns false.
func (l *lexer) skipBlanks() bool {
	for {
		switch c := l.peek(0); {
		case isSpace(c):
			l.at++
		case c == '-' && l.peek(1) == '-':
			l.skipWhile(isInLine)
		case c == '/' && l.peek(1) == '*':
			if !l.skipBlockComment() {
				return false
			}
		default:
			return true
		}
	}
}

func (l *lexer) skipBlockComment() bool {
	depth := 0
	for at := l.at; at+1 < len(l.text); at++ {
		switch l.text[at : at+2] {
		case "/*":
			depth++
			at++
		case "*/":
			depth--
			at++
		}
		if depth == 0 {
			l.at = at + 1
			return true
		}
	}
	return false
}

func (l *lexer) scan() tokenKind {
	switch c := l.peek(0); {
	case l.at == len(l.text):
		return end
	case c == '\'':
		return l.scanString(false)
	case (c == 'e' || c == 'E') && l.peek(1) == '\'':
		l.at++
		l.scanString(true)
		return opaque
	case c == '"':
		l.skipQuoted('"', false)
		return opaque
	case c == '$':
		return l.scanDollar()
	case isDigit(c) || c == '.' && isDigit(l.peek(1)):
		l.scanNumber()
		return number
	case isLetter(c):
		l.skipWhile(func(c byte) bool { return isLetter(c) || isDigit(c) || c == '$' })
		return word
	}
	l.at++
	return symbol
}

// scanString scans a string and its continuations: a string that follows on
// another line is part of the same one.
func (l *lexer) scanString(escapes bool) tokenKind {
	for kind := plainText; ; kind = opaque {
		if !l.skipQuoted('\'', escapes) {
			return opaque
		}
		closed := l.at
		l.skipBlanks()
		if l.peek(0) != '\'' || !strings.ContainsAny(l.text[closed:l.at], "\n\r") {
			l.at = closed
			return kind
		}
	}
}

// skipQuoted reports whether it found the closing quote.
func (l *lexer) skipQuoted(quote byte, escapes bool) bool {
	for l.at++; l.at < len(l.text); l.at++ {
		switch c := l.text[l.at]; {
		case c == '\\' && escapes, c == quote && l.peek(1) == quote:
			l.at++
		case c == quote:
			l.at++
			return true
		}
	}
	l.at = len(l.text)
	return false
}

// scanDollar scans $1, or $tag$a string$tag$.
func (l *lexer) scanDollar() tokenKind {
	start := l.at
	l.at++
	if isDigit(l.peek(0)) {
		l.skipWhile(isDigit)
		return parameter
	}
	l.skipWhile(func(c byte) bool { return isLetter(c) || isDigit(c) })
	if l.peek(0) != '$' {
		l.at = start + 1
		return symbol
	}
	l.at++
	tag := l.text[start:l.at]
	if length := strings.Index(l.text[l.at:], tag); length >= 0 {
		l.at += length + len(tag)
	} else {
		l.at = len(l.text)
	}
	return opaque
}

func (l *lexer) scanNumber() {
	l.skipWhile(func(c byte) bool { return isDigit(c) || c == '_' || c == '.' })
	// Only a decimal number has an exponent, and only one: the e of 0xe+1 is a digit.
	if sign := l.peek(1); l.peek(0)|0x20 == 'e' && (sign == '+' || sign == '-') && isDigit(l.peek(2)) {
		l.at += 2
	}
	l.skipWhile(func(c byte) bool { return isDigit(c) || isLetter(c) || c == '.' })
}

func isDigit(c byte) bool  { return '0' <= c && c <= '9' }
func isLetter(c byte) bool { return 'a' <= c|0x20 && c|0x20 <= 'z' || c == '_' || c >= 0x80 }
func isSpace(c byte) bool  { return c == ' ' || '\t' <= c && c <= '\r' }
func isInLine(c byte) bool { return c != '\n' && c != '\r' }
