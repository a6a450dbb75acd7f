package console

import (
	"context"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
)

// Query runs a statement as the administrator, and returns its rows as objects for JSON.
func Query(ctx context.Context, engine *sql.Engine, text string) ([]map[string]any, error) {
	result := &collector{rows: []map[string]any{}}
	login := sql.Login{User: access.User{Name: catalog.Administrator}, Superuser: true, Internal: true}
	session, err := engine.Connect(login, map[string]string{"user": catalog.Administrator, "application_name": "console"}, result)
	if err != nil {
		return nil, err
	}
	defer session.Close()
	err = session.Query(ctx, text)
	return result.rows, err
}

// A collector is the sql.Client of one query, which is never a COPY.
type collector struct {
	sql.Client
	columns []plan.Column
	rows    []map[string]any
}

func (*collector) Notice(string, *pgerr.Error)    {}
func (*collector) ParameterStatus(string, string) {}
func (*collector) Complete(sql.Tag) error         { return nil }

func (c *collector) Columns(columns []plan.Column, _ []plan.Origin) error {
	c.columns = columns
	return nil
}

func (c *collector) Row(row []datum.Datum) error {
	object := map[string]any{}
	for i, column := range c.columns {
		object[column.Name] = plain(column.Type, row[i])
	}
	c.rows = append(c.rows, object)
	return nil
}

// plain converts a value for JSON. A time becomes milliseconds of Unix time, as JavaScript has it.
func plain(t datum.Type, value datum.Datum) any {
	switch {
	case value.IsNull():
		return nil
	case t.Array:
		elements := []any{}
		for element := range value.Elements() {
			elements = append(elements, plain(t.Kind.Type(), element))
		}
		return elements
	case t.IsInteger():
		return value.Int()
	case t.Is(datum.Float8):
		return value.Float()
	case t.Is(datum.Bool):
		return value.Bool()
	case t.Is(datum.TimestampTZ):
		return value.Time().UnixMilli()
	}
	return datum.Format(t, value)
}
