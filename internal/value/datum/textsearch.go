package datum

import (
	"strconv"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/pgnames"
	"ledgerline/internal/value/datum/lexeme"
)

// A SearchConfig is a configuration of text search. A regconfig holds its name.
type SearchConfig struct {
	Name string
	OID  uint32
}

// SearchConfigs returns all that there are.
func SearchConfigs() [2]SearchConfig { return [2]SearchConfig{{"simple", 3748}, {"english", 13164}} }

func searchConfigOID(name string) uint32 {
	for _, config := range SearchConfigs() {
		if config.Name == name {
			return config.OID
		}
	}
	return 0
}

func parseSearchConfig(text string) (Datum, error) {
	name := strings.TrimPrefix(strings.ToLower(strings.ReplaceAll(strings.Trim(text, spaces), `"`, "")), "pg_catalog.")
	for _, config := range SearchConfigs() {
		if name == config.Name || name == strconv.Itoa(int(config.OID)) {
			return NewText(config.Name), nil
		}
	}
	return Null, pgnames.SearchConfig.Missing(name, pgerr.New(pgerr.UndefinedObject, `text search configuration "%s" does not exist`, text)).
		WithHint(`There are "english", and "simple" for any language.`)
}

// NewTSVector returns a tsvector, or passes on the error that came in its place.
func NewTSVector(v lexeme.Vector, err error) (Datum, error) { return NewText(string(v)), err }

// NewTSQuery returns a tsquery, or passes on the error that came in its place.
func NewTSQuery(q *lexeme.Query, err error) (Datum, error) {
	if err != nil {
		return Null, err
	}
	encoded, err := q.Encode()
	return NewText(encoded), err
}

// TSVector is the inverse of NewTSVector.
func (d Datum) TSVector() lexeme.Vector { return lexeme.Vector(d.s) }

// TSQuery is the inverse of NewTSQuery.
func (d Datum) TSQuery() *lexeme.Query {
	q, _ := lexeme.ParseBinaryQuery(d.s) // NewTSQuery has written it
	return q
}
