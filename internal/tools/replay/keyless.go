package replay

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// This file finds the rows of a table without a key, by their text.

// leadingElements is how much of an array is compared, if the cluster has no memory for the text of all of it.
const leadingElements = 256

// fromCopy undoes those of COPY's escapes that a row does not have.
var fromCopy = strings.NewReplacer(`\\`, `\\`, `\b`, "\b", `\f`, "\f", `\v`, "\v")

// deleteLost deletes and returns all copies of the rows of which there are to be fewer, and maybe other rows too.
func (o *outcome) deleteLost(ctx context.Context, conn *pgx.Conn, columns row) ([]row, error) {
	var lost []row
	for line, gain := range o.gained {
		if gain < 0 {
			lost = append(lost, strings.Split(line, "\t"))
		}
	}
	if lost == nil {
		return nil, nil
	}
	if _, err := conn.Exec(ctx, "SAVEPOINT matching"); err != nil {
		return nil, err
	}
	deleted, err := o.deleteWhere(ctx, conn, concatenation(columns), textsOf(lost), columns)
	if IsTooLarge(err) {
		if _, err := conn.Exec(ctx, "ROLLBACK TO matching"); err != nil {
			return nil, err
		}
		deleted, err = o.deleteByLeadingElements(ctx, conn, columns, lost)
	}
	if err == nil {
		_, err = conn.Exec(ctx, "RELEASE matching")
	}
	return deleted, err
}

func concatenation(expressions row) string {
	var calls []string
	for some := range slices.Chunk(expressions, maxArguments) {
		calls = append(calls, "concat("+strings.Join(some, ", ")+")")
	}
	return strings.Join(calls, " || ")
}

// textsOf returns the concatenation of each row, as a literal.
func textsOf(rows []row) (texts []string) {
	for _, r := range rows {
		values := slices.DeleteFunc(slices.Clone(r), func(value string) bool { return value == null })
		texts = append(texts, "'"+toLiteral.Replace(strings.Join(values, ""))+"'")
	}
	return texts
}

// deleteByLeadingElements has only a COPY print whole arrays, which it does in pieces. It shortens those in lost.
func (o *outcome) deleteByLeadingElements(ctx context.Context, conn *pgx.Conn, columns row, lost []row) (deleted []row, err error) {
	query, compared := "SELECT "+strings.Join(columns, ", ")+" FROM "+o.Name, slices.Clone(columns)
	described, err := conn.PgConn().Prepare(ctx, "", query, nil)
	if err != nil {
		return nil, err
	}
	for i, field := range described.Fields {
		var name string
		if err := conn.QueryRow(ctx, "SELECT format_type($1, NULL)", field.DataTypeOID).Scan(&name); err != nil {
			return nil, err
		}
		if strings.HasSuffix(name, "[]") {
			compared[i] += fmt.Sprintf("[1:%d]", leadingElements)
			for _, r := range lost {
				r[i] = shortened(r[i])
			}
		}
	}
	var found strings.Builder
	where := fmt.Sprintf(" WHERE %s IN (%s)", concatenation(compared), strings.Join(textsOf(lost), ","))
	if _, err := conn.PgConn().CopyTo(ctx, &found, "COPY ("+query+where+") TO STDOUT"); err != nil {
		return nil, err
	}
	for line := range strings.Lines(found.String()) {
		deleted = append(deleted, strings.Split(fromCopy.Replace(strings.TrimSuffix(line, "\n")), "\t"))
	}
	tag, err := conn.PgConn().ExecParams(ctx, "DELETE FROM "+o.Name+where, nil, nil, nil, nil).Close()
	if err != nil || tag.RowsAffected() != int64(len(deleted)) {
		return nil, cmp.Or(err, ErrDiverged)
	}
	return deleted, nil
}

// shortened cuts an array in a row to its leading elements.
func shortened(array string) string {
	elements, quoted, escaped := 0, false, false
	for i := 0; i < len(array); i++ {
		if array[i] == '\\' { // COPY's escape
			i++
		}
		switch b := array[i]; {
		case escaped, b == '\\':
			escaped = !escaped
		case b == '"':
			quoted = !quoted
		case b == ',' && !quoted:
			elements++
		}
		if elements == leadingElements {
			return array[:i] + "}"
		}
	}
	return array
}
