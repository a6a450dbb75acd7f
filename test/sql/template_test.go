package sql

import (
	"fmt"
	"strings"
	"testing"
)

// byTemplate makes a call whose text mostly fits its template.
func (g generator) byTemplate() string {
	var text, template strings.Builder
	number := func(end int) string { return fmt.Sprintf(pick(g, "%02d", "%02d", "%02d", "%d"), g.IntN(end)) }
	fields := [][2]string{
		pick(g, [2]string{"YYYY", fmt.Sprint(pick(g, 1900+g.IntN(200), 1900+g.IntN(200), g.IntN(30000)-100))}, [2]string{"yy", number(pick(g, 100, 100, 1200))}),
		pick(g, [2]string{"MM", number(14)}, [2]string{"FMMM", number(13)}, [2]string{"Mon", pick(g, "feb", "DEC", "May", "June")}, [2]string{"Month", pick(g, "March", "july", "Oct")}),
		{"DD", number(33)},
		pick(g, [2]string{"HH24", number(25)}, [2]string{"HH12", number(14)}, [2]string{"HH", number(13)}),
		{"MI", number(62)}, {"SS", number(62)},
		pick(g, [2]string{"MS", number(1100)}, [2]string{"US", number(1100000)}),
		pick(g, [2]string{"AM", pick(g, "am", "PM")}, [2]string{"Dy", "Tue"}, [2]string{"Day", "friday"}, [2]string{"DD", number(3)}),
		{"TZH", pick(g, "+", "-", "") + number(17)}, {"TZM", number(62)},
	}
	if g.IntN(2) == 0 {
		g.Shuffle(3, func(i, j int) { fields[i], fields[j] = fields[j], fields[i] })
	}
	for _, field := range fields[:1+g.IntN(len(fields))] {
		if g.IntN(8) == 0 {
			continue
		}
		between := pick(g, "-", "/", " ", ":", ".", ", ", "", "x", `"T"`, `"at"`)
		template.WriteString(field[0] + between)
		if g.IntN(8) == 0 {
			between = pick(g, "", " ", "  ", "-", " -", " - ", "x", "é")
		}
		text.WriteString(field[1] + strings.Trim(between, `"`))
	}
	given := pick(g, "", "", "", " ") + text.String()
	if g.IntN(10) == 0 {
		given = string([]rune(given)[:g.IntN(1+len([]rune(given)))])
	}
	args := "(" + quote(given) + ", " + quote(template.String()) + ")"
	return pick(g, "to_date"+args, "to_timestamp"+args+" AT TIME ZONE 'UTC'")
}

func (g generator) formattedNumber() string {
	places := func() string { return g.list(3, "", func() string { return pick(g, "9", "9", "9", "0") }) }
	template := pick(g, "", "FM", "$", "FM$", `"No. "fm`) + g.list(3, pick(g, ",", "G"), places) + pick(g, "", pick(g, ".", "D")+places()) + pick(g, "", "", "%", ` "EUR"`)
	number := fmt.Sprint(pick(g, "", "-"), g.IntN(pick(g, 1, 1, 10, 1000, 10_000_000)), pick(g, "", ".5", ".004", ".995", fmt.Sprint(".", g.IntN(1000))))
	return fmt.Sprintf("to_char((%s)::%s, %s)", number, pick(g, "numeric", "numeric", "float8", "int2", "int", "bigint"), quote(template))
}

func TestTemplatesAreThoseOfPostgres(t *testing.T) {
	t.Parallel()
	compareExpressions(t, func(g generator) string { return pick(g, g.byTemplate, g.byTemplate, g.formattedNumber)() }, 0x78e72411ab6ce6c7)
}
