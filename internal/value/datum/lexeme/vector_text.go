package lexeme

import "strconv"

// ParseVector reads PostgreSQL's text format.
func ParseVector(text string) (Vector, error) {
	s := scanner{typeName: "tsvector", text: text, rest: text}
	var words []Word
	for s.more() {
		lexeme := s.lexeme(":")
		words = append(words, Word{Text: lexeme})
		for separator := ":"; s.accept(separator); separator = "," {
			words = append(words, Word{lexeme, s.position()})
		}
	}
	if s.err != nil {
		return "", s.err
	}
	return NewVector(words, MaxPositions)
}

func (s *scanner) position() Position {
	number, _ := s.number()
	var weight Weight
	for number > 0 && weight == 0 && s.at("ABCDabcd*") {
		weight, _ = WeightNamed(s.rest[0])
		if s.rest[0] == '*' {
			weight = 3
		}
		s.rest = s.rest[1:]
		s.number() // PostgreSQL ignores digits here
	}
	if number == 0 || !s.atSpace() && !s.at(",") {
		s.failSyntax()
	}
	return At(number, weight)
}

// AppendText appends v in PostgreSQL's text format.
func (v Vector) AppendText(dst []byte) []byte {
	start := len(dst)
	for text, list := range v.all {
		if len(dst) > start {
			dst = append(dst, ' ')
		}
		dst = appendQuoted(dst, text)
		for i := range list.len() {
			dst = strconv.AppendInt(append(dst, ":,"[min(i, 1)]), int64(list.at(i).number()), 10)
			if weight := list.at(i).weight(); weight != 0 {
				dst = append(dst, weight.letter())
			}
		}
	}
	return dst
}
