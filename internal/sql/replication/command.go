package replication

import (
	"regexp"
	"strings"

	"ledgerline/internal/base/pgerr"
)

// The commands.
const (
	identifySystem   = "IDENTIFY_SYSTEM"
	createSlot       = "CREATE_REPLICATION_SLOT"
	alterSlot        = "ALTER_REPLICATION_SLOT"
	dropSlot         = "DROP_REPLICATION_SLOT"
	startReplication = "START_REPLICATION"
)

// maxCommandBytes is ample for the names of all publications.
const maxCommandBytes = 16 << 10

// A Command is one of the replication protocol.
type Command struct {
	name, slot, plugin string
	temporary, wait    bool
	start              LSN
	options            map[string]string
}

// token matches a word or an LSN, a quoted name, a string, or any other character.
var token = regexp.MustCompile(`[\w$/.\x{80}-\x{10FFFF}]+|"(?:[^"]|"")*"|'(?:[^']|'')*'|\S`)

var errPhysical = pgerr.Unsupported("physical replication")

// Parse returns nil if the text is no replication command, and so may be SQL.
func Parse(text string) (*Command, error) {
	c := &Command{name: strings.ToUpper(token.FindString(text[:min(len(text), maxCommandBytes)])), options: map[string]string{}}
	switch c.name {
	case identifySystem, createSlot, alterSlot, dropSlot, startReplication:
	case "BASE_BACKUP", "TIMELINE_HISTORY", "READ_REPLICATION_SLOT":
		return nil, errPhysical
	default:
		return nil, nil
	}
	if len(text) > maxCommandBytes {
		return nil, pgerr.New(pgerr.ProgramLimitExceeded, "a replication command can have at most %d bytes", maxCommandBytes)
	}
	p := parser{tokens: token.FindAllString(text, -1)[1:]}
	switch c.name {
	case createSlot:
		c.slot, c.temporary = p.value(), p.accept("temporary")
		if p.accept("physical") {
			return nil, errPhysical
		}
		p.expect("logical")
		c.plugin = p.value()
		for word, action := range map[string]string{"export_snapshot": "export", "noexport_snapshot": "nothing", "use_snapshot": "use"} {
			if len(c.options) == 0 && p.accept(word) {
				c.options["snapshot"] = action
			}
		}
		p.options(c.options)
	case alterSlot:
		c.slot = p.value()
		p.options(c.options)
	case dropSlot:
		c.slot, c.wait = p.value(), p.accept("wait")
	case startReplication:
		if p.accept("slot") {
			c.slot = p.value()
		}
		if !p.accept("logical") {
			return nil, errPhysical
		}
		var valid bool
		c.start, valid = parseLSN(p.value())
		p.failed = p.failed || !valid
		p.options(c.options)
	}
	p.accept(";")
	if p.failed || len(p.tokens) > 0 {
		return nil, pgerr.New(pgerr.SyntaxError, "syntax error in %s", c.name)
	}
	return c, nil
}

type parser struct {
	tokens []string
	failed bool
}

func (p *parser) peek(word string) bool {
	return len(p.tokens) > 0 && strings.EqualFold(p.tokens[0], word)
}

func (p *parser) accept(word string) bool {
	found := p.peek(word)
	if found {
		p.tokens = p.tokens[1:]
	}
	return found
}

func (p *parser) expect(word string) { p.failed = !p.accept(word) || p.failed }

// value takes a word, which it puts in lower case, or a quoted name, or a string.
func (p *parser) value() string {
	if len(p.tokens) == 0 || len(p.tokens[0]) == 1 && strings.Contains(`(),;"'`, p.tokens[0]) {
		p.failed = true
		return ""
	}
	text := p.tokens[0]
	p.tokens = p.tokens[1:]
	if quote := text[:1]; quote == `"` || quote == "'" {
		return strings.ReplaceAll(text[1:len(text)-1], quote+quote, quote)
	}
	return strings.ToLower(text)
}

// options takes a list in parentheses, if there is one. An option without a value is true.
func (p *parser) options(into map[string]string) {
	if !p.accept("(") {
		return
	}
	for more := true; more; more = p.accept(",") {
		name, value := p.value(), "true"
		if !p.peek(",") && !p.peek(")") {
			value = p.value()
		}
		into[name] = value
	}
	p.expect(")")
}
