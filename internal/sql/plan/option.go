package plan

import (
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
)

// TextOption returns the value of an option, such as (format csv), as it was written.
func TextOption(option *pg.DefElem) string {
	switch value := option.Arg.GetNode().(type) {
	case *pg.Node_String_:
		return value.String_.Sval
	case *pg.Node_Integer:
		return strconv.Itoa(int(value.Integer.Ival))
	case *pg.Node_Float:
		return value.Float.Fval
	case *pg.Node_Boolean:
		return strconv.FormatBool(value.Boolean.Boolval)
	case *pg.Node_TypeName: // a bare word in WITH (...)
		return syntax.Names(value.TypeName.Names)[0]
	}
	return ""
}

// BoolOption returns the value of an option that is on if it has none.
func BoolOption(option *pg.DefElem) (bool, error) {
	if option.Arg == nil {
		return true, nil
	}
	value, err := datum.ParseText(datum.Bool.Type(), TextOption(option), nil)
	if err != nil {
		return false, pgerr.New(pgerr.InvalidParameterValue, "%s requires a Boolean value", option.Defname)
	}
	return value.Bool(), nil
}
