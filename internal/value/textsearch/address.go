package textsearch

// address emits a host's name, an email address, or a URL without its protocol and then its host and its path.
func (p *parser) address(start int) int {
	host, isMail := p.host(start, 0)
	if host == 0 || isMail || p.at(host) != '/' || !p.isInURL(host+1) {
		return p.take(start, host)
	}
	end := host
	for p.isInURL(end) {
		end++
	}
	p.takeAs(isWhole, start, end)
	return p.take(p.take(start, host), end)
}

func (p *parser) isInURL(i int) bool {
	return ' ' < p.at(i) && p.at(i) < 0x7F && !p.isAny(i, "\"<>\\^`{|}")
}

func (p *parser) isInLabel(i int) bool { return p.isLatin(i) || p.isDigit(i) }

// host finds the longest name whose last label follows a dot and has two or more letters and nothing else, with its port.
// Or it finds an email address.
func (p *parser) host(start, depth int) (end int, isMail bool) {
	if start < p.noHostBefore || p.isDigit(start) && p.exponent(p.skipDigits(start)) > 0 {
		return 0, false
	}
	i := start
	for ; p.isInLabel(i); i++ {
		label, letters := i, true
		for ; p.isInLabel(i); i++ {
			letters = letters && p.isLatin(i)
		}
		p.step(4 * (i - label))
		if label > start && p.at(label-1) == '.' && letters && i-label > 1 {
			end = i
		}
		if p.at(i) == '@' {
			if mail := p.mailHost(i+1, depth); mail > 0 {
				return mail, true
			}
		}
		if end == i && p.at(i) == ':' && p.isDigit(i+1) {
			return p.skipDigits(i + 1), false
		} else if !p.isAny(i, ".-_") {
			break
		}
	}
	if end == 0 && depth == 0 {
		p.noHostBefore = i
	}
	return end, false
}

// mailHost finds what follows the @ of an address, unless that begins another address.
func (p *parser) mailHost(i, depth int) int {
	const maxDepth = 16
	if depth < maxDepth {
		if end, isMail := p.host(i, depth+1); !isMail {
			return end
		}
	}
	return 0
}

// A pathState says what the last characters of a file's path were.
type pathState uint8

const (
	noPath pathState = iota
	pathStart
	firstDot   // .
	afterSlash // a/
	afterTilde // a/~
	oneDot     // a/.
	twoDots    // a/..
	inName     // a/b
	nameDot    // a/b.
)

// pathSteps has the state that follows each state for a name's character, and for each of / . ~ and -.
var pathSteps = [...]struct{ name, slash, dot, tilde, hyphen pathState }{
	pathStart:  {slash: afterSlash, dot: firstDot, tilde: afterTilde},
	firstDot:   {slash: afterSlash, dot: twoDots},
	afterSlash: {name: inName, dot: oneDot, tilde: afterTilde},
	afterTilde: {name: inName, slash: afterSlash},
	oneDot:     {name: inName, slash: afterSlash, dot: twoDots},
	twoDots:    {slash: afterSlash},
	inName:     {name: inName, slash: afterSlash, dot: nameDot, hyphen: inName},
	nameDot:    {name: inName},
}

// path finds the longest way to go on with a path.
func (p *parser) path(i int, state pathState) (end int) {
	for ; state != noPath && i >= p.noPathBefore; i++ {
		p.step(8)
		switch next, c := pathSteps[state], p.at(i); {
		case p.isInLabel(i) || c == '_':
			state = next.name
		case c == '/':
			state = next.slash
		case c == '.':
			state = next.dot
		case c == '~':
			state = next.tilde
		case c == '-':
			state = next.hyphen
		default:
			state = noPath
		}
		if state == inName || state == twoDots && (p.isAny(i+1, "/\x00") || p.isSpace(i+1)) {
			end = i + 1
		} else if state == afterSlash {
			p.noPathBefore = i // whatever follows is either taken now, or no path
		}
	}
	return end
}
