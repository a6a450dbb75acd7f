package replay

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// This file finds the rows of a table without a key, by their text.

// leadingElements is how much of an array is compared, if the cluster has no memory for the text of all of it.
const leadingElements = 256

// fromCopy undoes those of COPY's escapes that a row does not have.
var fromCopy = strings.NewReplacer(`\\`, `\\`, `\b`, "\b", `\f`, "\f", `\v`, "\v")

// deleteLost deletes and returns the rows that are to go, and maybe others too.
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
	deleted, err := o.deleteEnough(ctx, conn, columns, slices.Clone(lost))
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

// deleteEnough leaves most of the copies that are to stay, since all of them may not fit a transaction.
// No statement can name one of several equal rows, so a setting counts down how many more it may take.
func (o *outcome) deleteEnough(ctx context.Context, conn *pgx.Conn, columns row, lost []row) (deleted []row, _ error) {
	const allowed = "pg_catalog.current_setting('replay.allowed')::int"
	owed := maps.Clone(o.gained)
	for len(lost) > 0 {
		limit, longest := 0, 1
		for _, r := range lost {
			line := r.line()
			limit, longest = limit-owed[line], max(longest, len(line))
		}
		limit += min(batchBytes/longest, batchChanges)
		if _, err := conn.Exec(ctx, fmt.Sprint("SET LOCAL replay.allowed = ", limit)); err != nil {
			return nil, err
		}
		// The CASE orders the count after the match. But only a condition by itself has its list hashed, at the shards.
		chosen := fmt.Sprintf("%[1]s IN (%[2]s) AND CASE WHEN %[1]s IN (%[2]s) THEN pg_catalog.set_config('replay.allowed', (%[3]s - 1)::text, true)::int >= 0 END",
			concatenation(columns), strings.Join(textsOf(lost), ","), allowed)
		some, err := o.deleteWhere(ctx, conn, chosen, []string{"true"}, columns)
		if err != nil {
			return nil, err
		}
		if len(some) == 0 { // none matches, unless the server has run the statement twice
			var left int
			if err := conn.QueryRow(ctx, "SELECT "+allowed).Scan(&left); err != nil || left == limit {
				return deleted, err
			}
		}
		for _, r := range some {
			owed[r.line()]++
		}
		deleted = append(deleted, some...)
		lost = slices.DeleteFunc(lost, func(r row) bool { return owed[r.line()] >= 0 })
	}
	return deleted, nil
}

// concatenation ends each value with whether it is NULL, and a bar. So (1, 11) differs from (11, 1), of which there may be very many.
func concatenation(expressions row) string {
	var arguments, calls []string
	for _, e := range expressions {
		arguments = append(arguments, e, e+" IS NULL", "'|'")
	}
	for some := range slices.Chunk(arguments, maxArguments) {
		calls = append(calls, "pg_catalog.concat("+strings.Join(some, ", ")+")")
	}
	return strings.Join(calls, " || ")
}

// textsOf returns the concatenation of each row, as a literal.
func textsOf(rows []row) (texts []string) {
	for _, r := range rows {
		var text strings.Builder
		for _, value := range r {
			if value == null {
				text.WriteString("t|")
			} else {
				text.WriteString(value + "f|")
			}
		}
		texts = append(texts, "'"+toLiteral.Replace(text.String())+"'")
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
		if err := conn.QueryRow(ctx, "SELECT pg_catalog.format_type($1, NULL)", field.DataTypeOID).Scan(&name); err != nil {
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
