package backup

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/base/pgerr"
)

// This file corrects the statements that earlier releases put in their backups, and that would fail or mean something else.

// characterOrQuoted matches quoted text too, so that nothing inside it is taken for a type.
var characterOrQuoted = regexp.MustCompile(`'[^']*'|"[^"]*"| character(\(| varying|\w*)`)

// withBpchar corrects a CREATE TABLE of an earlier release, which wrote "character" for bpchar. That would
// mean character(1), which every release has written with its length.
func withBpchar(statement string) string {
	return characterOrQuoted.ReplaceAllStringFunc(statement, func(found string) string {
		if found == " character" {
			return " bpchar"
		}
		return found
	})
}

// columnOrQuoted matches the start of a column's line, up to the first word of its type.
var columnOrQuoted = regexp.MustCompile(`'[^']*'|"[^"]*"|(\n    (?:[a-z_]\w*|(?:"[^"]*")+) )(\w+|(?:"[^"]*")+)`)

var systemType = regexp.MustCompile(`^(?:"char"|reg(?:class|type|proc|procedure|namespace|role)|int2vector|oidvector|void)$`)

// withoutSystemTypes makes a column text if no table may have its type, as a backup of this release does.
func withoutSystemTypes(statement string) string {
	return replaceOutsideQuotes(columnOrQuoted, statement, func(groups []string) string {
		return groups[1] + systemType.ReplaceAllString(groups[2], "text")
	})
}

var (
	// shadowedEnum matches an enum whose name has become that of a built-in type, as an earlier release defined it.
	shadowedEnum = regexp.MustCompile(`^CREATE TYPE public\."?(bit|varbit|tsvector|tsquery|regconfig)"? AS ENUM`)
	typeOrQuoted = regexp.MustCompile(`'[^']*'|"[^"]*"|(::|\n    (?:[a-z_]\w*|(?:"[^"]*")+) )(\w+|(?:"[^"]*")+)`)
)

// qualifyShadowedEnums gives those their schema, which an earlier release left out. It gave no table a Shape.
func qualifyShadowedEnums(definitions []definition) {
	if !slices.ContainsFunc(definitions, func(d definition) bool { return d.Kind == "table" && d.Shape == "" }) {
		return
	}
	for _, d := range definitions {
		name := shadowedEnum.FindStringSubmatch(d.Statement)
		for i := 0; name != nil && i < len(definitions); i++ {
			definitions[i].Statement = replaceOutsideQuotes(typeOrQuoted, definitions[i].Statement, func(groups []string) string {
				if strings.Trim(groups[2], `"`) == name[1] {
					return groups[1] + "public." + groups[2]
				}
				return groups[0]
			})
		}
	}
}

// viewHead matches the start of a view's statement, which precedes any string that looks like one.
var viewHead = regexp.MustCompile(`CREATE (?:MATERIALIZED )?VIEW (?:[^" ]|"[^"]*")+ (?:WITH \(security_barrier = \w+(, owner_rights)?)?`)

// dropOwnerRights takes an option from the views of formats 6 and 7. It said what now holds for every view.
func dropOwnerRights(definitions []definition) {
	for i, d := range definitions {
		if at := viewHead.FindStringSubmatchIndex(d.Statement); at != nil && at[2] >= 0 && (d.Kind == "view" || d.Kind == "draft") {
			definitions[i].Statement = d.Statement[:at[2]] + d.Statement[at[3]:]
		}
	}
}

var identityOrQuoted = regexp.MustCompile(`'[^']*'|"[^"]*"| (smallint|integer)( GENERATED [A-Z ]+ IDENTITY \((?:SEQUENCE NAME (?:\w+|(?:"[^"]*")+) )?)` +
	`START WITH (-?\d+) INCREMENT BY (-?\d+) MINVALUE (-?\d+) MAXVALUE (-?\d+)`)

// withWideIdentities widens the sequence of an identity column until it holds its own start and limits, as a backup of this release does.
func withWideIdentities(statement string) string {
	return replaceOutsideQuotes(identityOrQuoted, statement, func(groups []string) string {
		number := func(group int) int64 {
			n, _ := strconv.ParseInt(groups[group], 10, 64) // it was printed from an int64
			return n
		}
		start, kind := number(3), ""
		least, greatest := min(number(5), start), max(number(6), start)
		if highest := map[string]int64{"smallint": math.MaxInt16, "integer": math.MaxInt32}[groups[1]]; least < -highest-1 || greatest > highest {
			kind = "AS bigint "
		}
		return fmt.Sprintf(" %s%s%sSTART WITH %d INCREMENT BY %s MINVALUE %d MAXVALUE %d", groups[1], groups[2], kind, start, groups[4], least, greatest)
	})
}

// replaceOutsideQuotes leaves alone the matches that lack the first group, which are quoted text.
func replaceOutsideQuotes(pattern *regexp.Regexp, statement string, replace func(groups []string) string) string {
	return pattern.ReplaceAllStringFunc(statement, func(found string) string {
		if groups := pattern.FindStringSubmatch(found); groups[1] != "" {
			return replace(groups)
		}
		return found
	})
}

var createSequence = regexp.MustCompile(`(?s)^CREATE (?:UNLOGGED )?SEQUENCE (.+) AS \w+ START WITH `)

// withOpenSequences is for a backup from before sequences had privileges, when every user could draw from one that no column owned.
func withOpenSequences(definitions []definition) []definition {
	owned := map[string]bool{}
	for _, d := range definitions {
		if d.Kind == "sequence" && strings.HasPrefix(entering.ReplaceAllString(d.Statement, ""), "ALTER SEQUENCE ") {
			owned[d.Name] = true
		}
	}
	opened := slices.Clone(definitions)
	for _, d := range definitions {
		prefix := entering.FindString(d.Statement)
		if name := createSequence.FindStringSubmatch(d.Statement[len(prefix):]); name != nil && !owned[d.Name] {
			opened = append(opened, definition{Kind: "option", Name: d.Name, Statement: prefix + "GRANT SELECT, USAGE ON SEQUENCE " + name[1] + " TO PUBLIC"})
		}
	}
	return opened
}

var setvalCall = regexp.MustCompile(`(?s)^SELECT setval\((.+), (-?\d+), (\w+)\)$`)

// setval is what runs for a setvalCall. Without its schema, a user's overload would run in its place, as the user who restores.
const setval = "SELECT pg_catalog.setval(%s, %s, %s)"

// setvalToLimit stands in for a setval beyond the limits of a sequence that an earlier release has narrowed. It leaves the sequence used up.
const setvalToLimit = "SELECT pg_catalog.setval(%[1]s, least(greatest(%[2]s, seqmin), seqmax), true) FROM pg_sequence WHERE seqrelid = %[1]s::regclass"

var zeroBasedField = regexp.MustCompile(`(?s)^COPY (.+), line \d+, column (.+): "\[0:\d+\]=\{`)

// retypeZeroBased returns the statement that makes a column text, if COPY has refused an array that starts at 0, and otherwise "".
// An earlier release defined such a column like any other array, so only its rows show it.
func retypeZeroBased(failure *pgconn.PgError) string {
	names := zeroBasedField.FindStringSubmatch(failure.Where)
	if names == nil || !hasCode(failure, pgerr.InvalidTextRepresentation) && !hasCode(failure, pgerr.FeatureNotSupported) {
		return ""
	}
	return "ALTER TABLE " + quoted(names[1]) + " ALTER " + pgx.Identifier{names[2]}.Sanitize() + " TYPE text"
}
