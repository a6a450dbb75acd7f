package textsearch

import (
	"strings"

	"ledgerline/internal/value/unichar"
)

func (p *parser) isSpace(i int) bool { return p.sizeOf(i, unichar.IsSpace) > 0 }

// name finds that of a tag or an entity.
func (p *parser) name(i int) int {
	if !p.isLatin(i) && !p.isAny(i, ":_") {
		return 0
	}
	return len(p.text) - len(strings.TrimLeftFunc(p.text[i:], func(r rune) bool { return unichar.IsWord(r) || r == ':' || r == '.' || r == '-' }))
}

// entity finds one such as &amp; or &#38;.
func (p *parser) entity(i int) int {
	end := p.name(i + 1)
	if p.at(i+1) == '#' {
		digits := "0123456789"
		i += 2
		if p.isAny(i, "xX") {
			i, digits = i+1, digits+"abcdefABCDEF"
		}
		for ; p.isAny(i, digits); i++ {
			end = i + 1
		}
	}
	if end == 0 || p.at(end) != ';' {
		return 0
	}
	return end + 1
}

// tag finds one of HTML or XML, a declaration or a comment.
func (p *parser) tag(start int) int {
	switch rest := p.text[start:]; {
	case strings.HasPrefix(rest, "<!--") && start >= p.noCommentBefore:
		body, after, closed := strings.Cut(rest[len("<!--"):], "-->")
		p.step(len(body))
		if !closed {
			p.noCommentBefore = len(p.text)
			return 0
		}
		return len(p.text) - len(after)
	case p.at(start+1) == '!' && p.isAny(start+2, "dD"), strings.HasPrefix(rest, "<?x"):
		return p.attributes(start + 3)
	}
	end := p.name(start + 1)
	if p.at(start+1) == '/' && p.isLatin(start+2) {
		end = p.name(start + 2)
	}
	switch {
	case end > 0 && strings.HasPrefix(p.text[end:], "/>"):
		return end + len("/>")
	case end == 0, p.at(end) != '>' && !p.isSpace(end):
		return 0
	}
	if name := unichar.Lower(strings.TrimLeft(p.text[start:end], "</")); name == "script" || name == "style" {
		p.inScript = p.at(start+1) != '/'
	}
	return p.attributes(end)
}

// attributes finds the rest of a tag.
func (p *parser) attributes(i int) int {
	for quote := byte(0); i < len(p.text); i++ {
		p.step(8)
		switch c := p.at(i); {
		case quote != 0 && c == '\\':
			i++
		case c == quote:
			quote = 0
		case quote != 0, p.isInLabel(i), p.isAny(i, "=-_#/:.&?%~"):
		case c == '>':
			return i + 1
		case c == '\'' || c == '"':
			quote = c
		case p.isSpace(i):
			i += p.sizeOf(i, unichar.IsSpace) - 1
		default:
			return 0
		}
	}
	return 0
}
