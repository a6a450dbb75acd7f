package lexeme

import (
	"fmt"

	"ledgerline/internal/base/pgerr"
)

// OperatorCharacters end a term that has no quotes.
const OperatorCharacters = "!&|()<"

var precedence = [...]int{Or: 1, And: 2, Phrase: 3, Not: 4, Term: 5}

type queryParser struct {
	scanner
	normalize func(term Query) *Query
	operands  int
}

// ParseQuery reads PostgreSQL's text format. Unless normalize is nil, it gives what each term stands for, which may have stop words.
func ParseQuery(text string, normalize func(term Query) *Query) (*Query, error) {
	p := queryParser{scanner: scanner{typeName: "tsquery", text: text, rest: text}, normalize: normalize}
	if !p.more() {
		return nil, nil
	}
	q := p.operation(Or)
	if p.more() {
		p.failSyntax()
	}
	if p.err != nil {
		return nil, p.err
	} else if q.Len() > MaxNodes {
		return nil, ErrTooLarge
	}
	return q.Prune(), nil
}

// operation reads operands that are joined by an operator, or by those that bind more tightly.
func (p *queryParser) operation(op Op) *Query {
	if op == Not {
		return p.operand()
	}
	tighter := [...]Op{Or: And, And: Phrase, Phrase: Not}[op]
	q := p.operation(tighter)
	for p.more() && p.accept([...]string{Or: "|", And: "&", Phrase: "<"}[op]) {
		distance := 0
		if op == Phrase {
			distance = p.distance()
		}
		q = Join(op, q, p.operation(tighter), distance)
	}
	return q
}

func (p *queryParser) distance() int {
	distance, ok := 1, true
	if !p.accept("-") {
		distance, ok = p.number()
	}
	if distance > MaxDistance {
		p.fail(ErrDistance)
	} else if !ok || !p.accept(">") {
		p.failSyntax()
	}
	return distance
}

func (p *queryParser) operand() *Query {
	p.operands++
	switch {
	case p.operands > MaxNodes:
		p.fail(ErrTooLarge)
	case !p.more(), p.at("&|)<:"):
		p.failSyntax()
	case p.accept("!"):
		return &Query{Op: Not, Right: p.operand()}
	case p.accept("("):
		q := p.operation(Or)
		if !p.accept(")") {
			p.failSyntax()
		}
		return q
	default:
		return p.term()
	}
	return nil
}

func (p *queryParser) term() *Query {
	q := Query{Text: p.lexeme(OperatorCharacters + ":")}
	for modified := p.accept(":"); modified && p.at("ABCDabcd*"); p.rest = p.rest[1:] {
		if weight, ok := WeightNamed(p.rest[0]); ok {
			q.Weights |= 1 << weight
		} else {
			q.Prefix = true
		}
	}
	if p.normalize != nil {
		return p.normalize(q)
	} else if len(q.Text) > MaxBytes {
		p.fail(pgerr.New(pgerr.ProgramLimitExceeded, "word is too long in tsquery").AsInPostgres())
	}
	return &q
}

// AppendText appends q in PostgreSQL's text format.
func (q *Query) AppendText(dst []byte) []byte { return q.appendWithin(dst, 0) }

// appendWithin puts parentheses around a query that binds less tightly than it must.
func (q *Query) appendWithin(dst []byte, least int) []byte {
	if q == nil {
		return dst
	}
	own := precedence[q.Op]
	switch {
	case own < least:
		return append(q.AppendText(append(dst, "( "...)), " )"...)
	case q.Op == Term:
		return q.appendTerm(dst)
	case q.Op != Phrase:
		return q.Right.appendWithin(append(q.Left.appendWithin(dst, own), [...]string{Not: "!", And: " & ", Or: " | "}[q.Op]...), own)
	case q.Distance == 1:
		return q.Right.appendWithin(append(q.Left.appendWithin(dst, own), " <-> "...), own+1)
	}
	return q.Right.appendWithin(fmt.Appendf(q.Left.appendWithin(dst, own), " <%d> ", q.Distance), own+1)
}

func (q *Query) appendTerm(dst []byte) []byte {
	dst = appendQuoted(dst, q.Text)
	if q.Prefix || q.Weights != 0 {
		dst = append(dst, ':')
	}
	if q.Prefix {
		dst = append(dst, '*')
	}
	for weight := 3; weight >= 0; weight-- {
		if q.Weights&(1<<weight) != 0 {
			dst = append(dst, Weight(weight).letter())
		}
	}
	return dst
}
