package backup

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/base/pgerr"
)

// A table is a CREATE TABLE, taken apart so that its rows can do without a part that fails.
// Every release has written each column and each constraint on a line of its own.
type table struct {
	definition
	head                 string // up to the first column
	columns, constraints []string

	relaxed bool // its constraints have been postponed
	missing bool // it could not be made at all
}

const (
	identifier   = `(?:[^\s";]+|(?:"[^"]*")+)`
	stored       = ") STORED" // ends the expression of a generated column
	betweenLines = ",\n    "
)

var (
	createTable    = regexp.MustCompile(`(?s)^((?:[^"(]|"[^"]*")+\(\n    )(.*)\n\)$`)
	constraintLine = regexp.MustCompile(`^CONSTRAINT (` + identifier + `) (PRIMARY KEY)?`)
	// columnLine has the name, the type, the default, the identity or the generation, and NOT NULL.
	columnLine      = regexp.MustCompile(`(?s)^(` + identifier + `) ((?:[^"]|"[^"]*")+?)( DEFAULT \(.*\)| GENERATED .*\)(?: STORED)?)?( NOT NULL)?$`)
	routingOrQuoted = regexp.MustCompile(`'[^']*'|"[^"]*"|( WITH \(route_by ?= ?(?:'[^']*')+\))`)
)

func parseTable(d definition) *table {
	t := &table{definition: d}
	if parts := createTable.FindStringSubmatch(d.Statement); parts != nil && parts[2] != "" {
		t.head, t.columns = parts[1], splitOutsideQuotes(parts[2], betweenLines)
		if i := slices.IndexFunc(t.columns, constraintLine.MatchString); i >= 0 {
			t.columns, t.constraints = t.columns[:i], t.columns[i:]
		}
	}
	return t
}

func splitOutsideQuotes(text, separator string) (pieces []string) {
	start, quote := 0, byte(0)
	for i := range len(text) {
		switch c := text[i]; {
		case c == quote:
			quote = 0
		case quote != 0:
		case c == '\'' || c == '"':
			quote = c
		case strings.HasPrefix(text[i:], separator):
			pieces, start = append(pieces, text[start:i]), i+len(separator)
		}
	}
	return append(pieces, text[start:])
}

func withoutRouting(statement string) string {
	return replaceOutsideQuotes(routingOrQuoted, statement, func([]string) string { return "" })
}

func (t *table) create(lines []string) string {
	return t.head + strings.Join(lines, betweenLines) + "\n)"
}

func (t *table) alter(action string) string {
	return entering.FindString(t.head) + "ALTER TABLE " + quoted(t.Name) + " " + action
}

// generates reports whether a column is generated, so that neither the rows nor the changes have it.
func (t *table) generates(name string) bool {
	return slices.ContainsFunc(t.columns, func(line string) bool {
		column := columnLine.FindStringSubmatch(line)
		return column != nil && strings.HasSuffix(column[3], stored) && (column[1] == name || column[1] == pgx.Identifier{name}.Sanitize())
	})
}

// isDuplicateKey reports whether a row has failed on the primary key.
func (t *table) isDuplicateKey(failure *pgconn.PgError) bool {
	return hasCode(failure, pgerr.UniqueViolation) && slices.ContainsFunc(t.constraints, func(line string) bool {
		parts := constraintLine.FindStringSubmatch(line)
		return parts != nil && parts[2] != "" && (parts[1] == failure.ConstraintName || parts[1] == pgx.Identifier{failure.ConstraintName}.Sanitize())
	})
}

// A substitute stands in for a line of a table's definition, which it may leave out. owed has the statements and the notes that make up for it.
type substitute struct{ lines, owed []string }

// substitutes begins with the line itself, and ends with the least that the rows need.
func (t *table) substitutes(line string) []substitute {
	all := []substitute{{lines: []string{line}}}
	column := columnLine.FindStringSubmatch(line)
	if column == nil || constraintLine.MatchString(line) {
		return append(all,
			substitute{[]string{withoutRouting(line)}, []string{note("the route_by of %q: %s", t.Name, line)}},
			substitute{nil, []string{t.alter("ADD " + line)}})
	}
	name, kind, value, notNull := column[1], column[2], column[3], column[4]
	if strings.HasSuffix(value, stored) { // the rows lack it
		return append(all, substitute{nil, []string{t.alter("ADD " + line)}})
	}
	verb := " ADD"
	if strings.HasPrefix(value, " DEFAULT") {
		verb = " SET"
	}
	return append(all,
		substitute{[]string{name + " " + kind + notNull}, []string{t.alter("ALTER " + name + verb + value)}},
		substitute{[]string{name + " pg_catalog.text" + notNull}, []string{note("a column of %q, which is text in place of: %s", t.Name, line)}})
}

// salvage makes a table whose definition has been refused, of the best substitute for each line. It finds
// those by trials that it rolls back, so a table that exists is an earlier try's, and its debts are recorded.
func (r *restore) salvage(ctx context.Context, t *table) error {
	err := r.exec(ctx, "SELECT FROM "+quoted(t.Name)+" LIMIT 0")
	if !isRefusal(err) {
		return err
	}
	var chosen substitute
	for _, line := range slices.Concat(t.columns, t.constraints) {
		for _, s := range t.substitutes(line) {
			lines := slices.Concat(chosen.lines, s.lines)
			err = r.exec(ctx, "BEGIN; "+t.create(lines)+"; ROLLBACK")
			if !isRefusal(err) {
				chosen = substitute{lines, append(chosen.owed, s.owed...)}
				break
			}
		}
		if err != nil {
			break
		}
	}
	if err == nil {
		if err := r.postpone(ctx, t.Name, chosen.owed...); err != nil {
			return err
		}
		err = r.do(ctx, 0, definition{Kind: t.Kind, Name: t.Name, Statement: t.create(chosen.lines)}.run)
	}
	t.missing = isRefusal(err)
	if !t.missing {
		return err
	}
	r.omit(t.definition, err)
	return r.postpone(ctx, t.Name, note("the table %q and all its rows", t.Name))
}

// relax postpones all of a table's constraints but its primary key.
func (r *restore) relax(ctx context.Context, t *table) (err error) {
	if t.relaxed {
		return nil
	}
	defer func() { t.relaxed = err == nil || isRefusal(err) }()
	var additions, drops []string
	for _, line := range t.constraints {
		if parts := constraintLine.FindStringSubmatch(line); parts != nil && parts[2] == "" {
			additions, drops = append(additions, t.alter("ADD "+line)), append(drops, "DROP CONSTRAINT IF EXISTS "+parts[1])
		}
	}
	if err := r.postpone(ctx, t.Name, additions...); err != nil || drops == nil {
		return err
	}
	return r.do(ctx, 0, definition{Statement: t.alter(strings.Join(drops, ", "))}.run)
}
