package bind

import (
	"time"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
	"ledgerline/internal/value/expr"
)

// A literal can mean another time in another zone, under another DateStyle, or on another day. Whatever keeps its text
// must keep a spelling that says just what it has meant. That holds for the fields of a row's literal too.

// needsSpelling reports whether the text of a literal could be read otherwise later.
func (b *Binder) needsSpelling(t datum.Type, text string) bool {
	isDayFirst := datetime.IsDayFirst(b.Zone) && datum.Date <= t.Kind && t.Kind <= datum.TimestampTZ
	return isDayFirst || t.Elem().Is(datum.TimestampTZ) || datum.IsRelative(t, text)
}

func spellingOf(literal *expr.Expr) string {
	return string(datum.AppendText(nil, literal.Type, literal.Value, time.UTC))
}

// noteSpelling tells OnSpelling of a literal, unless that is in another stored text.
func (b *Binder) noteSpelling(literal *expr.Expr, spelling string) {
	if b.OnSpelling != nil && b.OnLiteral != nil && spelling != literal.Value.Text() {
		b.OnSpelling(int32(literal.Index), literal.Value.Text(), spelling)
	}
}

// spellRow returns the literal of a row with its dates and times spelled out. It leaves errors to whoever reads the row.
func (b *Binder) spellRow(text string, fields []expr.Field) string {
	values, err := expr.ParseRecord(text, len(fields))
	if err != nil {
		return text
	}
	asTexts, changed := make([]expr.Field, len(fields)), false
	for i, field := range fields {
		asTexts[i].Type = textType
		written, t := values[i].Text(), field.Type.Base()
		hasTime := datum.Date <= t.Kind && t.Kind <= datum.TimestampTZ
		if values[i].IsNull() || !hasTime || b.Now.IsZero() && datum.IsRelative(t, written) {
			continue
		}
		if literal, err := b.literal(t, written); err == nil && spellingOf(literal) != written {
			values[i], changed = datum.NewText(spellingOf(literal)), true
		}
	}
	if !changed {
		return text
	}
	return expr.FormatRecord(new(expr.Env), asTexts, values).Text()
}

// spellRows is spellRow for a constant array of texts.
func (b *Binder) spellRows(array *expr.Expr, fields []expr.Field) *expr.Expr {
	var rows []datum.Datum
	for row := range array.Value.Elements() {
		if !row.IsNull() {
			row = datum.NewText(b.spellRow(row.Text(), fields))
		}
		rows = append(rows, row)
	}
	return expr.NewConst(datum.NewArray(rows), array.Type)
}
