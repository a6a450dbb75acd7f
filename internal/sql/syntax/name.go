package syntax

import (
	"regexp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
)

var (
	// ErrInvalidName refuses text that is not a name.
	ErrInvalidName = pgerr.New(pgerr.InvalidName, "invalid name syntax")
	listItem       = regexp.MustCompile(`^\s*(?:"((?:[^"\x00]|"")*)"|([^\s,"\x00]+))\s*`)
	namePart       = regexp.MustCompile(`^\s*(?:"((?:[^"]|"")+)"|([^\s."]+))\s*`)
)

// MaxNameBytes bounds the text of a qualified name or a type.
const MaxNameBytes = 1000

// SplitName splits a name such as public."Order", and puts its unquoted parts in lower case.
func SplitName(text string) (parts []string, err error) {
	if len(text) > MaxNameBytes {
		return nil, ErrInvalidName
	}
	return splitNames(text, ".", namePart)
}

// SplitList is SplitName for a list such as search_path, which may be empty. So may an item, in quotes.
func SplitList(text string) (items []string, err error) {
	if strings.TrimSpace(text) == "" {
		return nil, nil
	}
	return splitNames(text, ",", listItem)
}

func splitNames(text, separator string, pattern *regexp.Regexp) (parts []string, err error) {
	for more := true; more; text, more = strings.CutPrefix(text, separator) {
		match := pattern.FindStringSubmatch(text)
		if match == nil {
			return nil, ErrInvalidName
		}
		part := strings.ReplaceAll(match[1], `""`, `"`) + strings.Map(lowerASCII, match[2])
		truncated, _ := datum.ParseText(datum.Name.Type(), part, nil)
		parts, text = append(parts, truncated.Text()), text[len(match[0]):]
	}
	if text != "" {
		return nil, ErrInvalidName
	}
	return parts, nil
}

func lowerASCII(r rune) rune {
	if 'A' <= r && r <= 'Z' {
		return r - 'A' + 'a'
	}
	return r
}

// ParseTypeName has the parser read a type's name, since SQL has many ways to spell one.
func ParseTypeName(text string) (*pg.TypeName, error) {
	errInvalid := pgerr.New(pgerr.SyntaxError, "invalid type name %q", text[:min(len(text), MaxNameBytes)])
	if len(text) > MaxNameBytes {
		return nil, errInvalid
	}
	tree, err := Parse(TypeStatement(text))
	if err != nil || len(tree.GetPrepareStmt().GetArgtypes()) != 1 {
		return nil, errInvalid
	}
	return tree.GetPrepareStmt().Argtypes[0].GetTypeName(), nil
}

// TypeStatement returns a statement whose one parameter has a type.
func TypeStatement(name string) string { return "PREPARE p (" + name + "\n) AS SELECT" }
