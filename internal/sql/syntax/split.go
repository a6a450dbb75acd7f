package syntax

import (
	"strings"
	"unicode/utf8"

	"ledgerline/internal/base/pgerr"
)

const (
	// maxDepth bounds the height of a parse tree, and with it the recursion of
	// the C parser and of everything that walks a tree or an expression.
	maxDepth = 2000
	// maxTokens bounds the memory of one text's trees.
	maxTokens = 1 << 20
)

var (
	errEncoding = pgerr.New(pgerr.CharacterNotInRepertoire, `invalid byte sequence for encoding "UTF8"`)
	errTooDeep  = pgerr.New(pgerr.StatementTooComplex, "statement is nested too deeply").WithDetail("The limit is about %d levels.", maxDepth/2)
)

// A Statement is a part of a text, without the semicolon and the blanks around it.
type Statement struct {
	Text   string
	Offset int // in bytes
	tokens int
}

// Footprint estimates the most memory that the statement takes: in the C parser,
// as a tree, and as a plan. The figures were measured on lists of values.
func (s Statement) Footprint() int64 { return Footprint(s.Text, s.tokens) }

// Footprint is that of a text with so many tokens.
func Footprint(text string, tokens int) int64 {
	const perToken, perByte = 320, 6
	return perToken*int64(tokens) + perByte*int64(len(text))
}

// Split appends the statements of text to dst.
func Split(dst []Statement, text string) ([]Statement, error) {
	if !utf8.ValidString(text) || strings.IndexByte(text, 0) >= 0 {
		return nil, errEncoding
	}
	var (
		lexer       = lexer{text: text}
		depth       depthEstimator
		start, stop = -1, 0
		first       int // the number of the token at start
	)
	for n := range maxTokens {
		t := lexer.next()
		if t.kind != end && !t.is(";") {
			if start < 0 {
				start, first = t.start, n
			}
			stop = lexer.at
			if len(text) > maxDepth && depth.add(t) > maxDepth {
				return nil, errTooDeep
			}
			continue
		}
		if start >= 0 {
			dst = append(dst, Statement{text[start:stop], start, n - first})
		}
		if t.kind == end {
			return dst, nil
		}
		start = -1
		depth.reset()
	}
	return nil, pgerr.New(pgerr.ProgramLimitExceeded, "query has more than %d tokens", maxTokens).
		WithHint("Send it in parts, or use COPY.")
}

// A depthEstimator bounds the height of a statement's tree from its tokens. Every token may add a level,
// but the items of a list are siblings. So are the operands of AND and OR, which can make the tree a few times higher.
type depthEstimator struct {
	level
	outer    []level
	afterDot bool // a keyword here is only a name
}

// A level is the inside of a pair of brackets, or of CASE and END.
type level struct {
	isCase    bool
	inBetween bool // the next AND is not a separator
	chained   int  // joins and set operations, which nest across separators
	tokens    int  // in the current item
	inner     int  // the highest of the current item's brackets
	highest   int  // of the earlier items
}

func (l *level) height() int { return l.chained + max(l.highest, l.tokens+l.inner) }

func (g *depthEstimator) reset() { *g = depthEstimator{outer: g.outer[:0]} }

// add returns the height of what has been seen of the current level, plus the
// number of levels around it.
func (g *depthEstimator) add(t token) int {
	isName := g.afterDot
	g.afterDot = t.is(".")
	switch {
	case isName && t.kind == word:
		g.tokens++
	case t.isAny("(", "[", "case"):
		g.outer = append(g.outer, g.level)
		if t.kind == word { // it may be a column's label, in the middle of a chain
			g.level = level{isCase: true, chained: g.chained}
		} else {
			g.level = level{}
		}
	case t.isAny(")", "]"):
		for g.isCase { // CASE was a column's label
			g.close()
		}
		g.close()
	case t.is("end") && g.isCase:
		g.close()
	case t.isAny("union", "intersect", "except", "join"):
		g.chained++
	case t.is("between"):
		g.inBetween = true
	case t.is("and") && g.inBetween:
		g.inBetween = false
	case t.isAny(",", "and", "or", "when", "then", "else"):
		g.highest = max(g.highest, g.tokens+g.inner)
		g.tokens, g.inner = 0, 0
	default:
		g.tokens++
	}
	return g.height() + len(g.outer)
}

func (g *depthEstimator) close() {
	if len(g.outer) == 0 {
		return
	}
	closed, height := g.level, g.height()
	g.level, g.outer = g.outer[len(g.outer)-1], g.outer[:len(g.outer)-1]
	if closed.isCase {
		g.chained, height = closed.chained, height-closed.chained
	}
	g.inner = max(g.inner, height)
	g.tokens++
}
