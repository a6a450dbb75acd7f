package system

import (
	"strings"

	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/pgerr"
)

// shardOf is the function that says where a row lives, or would: it takes a table
// and the values of its primary key. A client that loads each shard's rows by
// themselves never commits on more than one.
func shardOf() *expr.Func {
	f := action("ledgerline.shard_of", datum.Int4, evalShardOf, datum.Text)
	f.Args, f.Variadic = append(f.Args, expr.AnyType), true
	return f
}

func evalShardOf(env *expr.Env, args expr.Args) (datum.Datum, error) {
	statement, name := sessionOf(env).Statement(), args.At(0).Text()
	t := statement.Schema().Table(strings.TrimPrefix(name, "public."))
	if t == nil {
		return datum.Null, pgerr.New(pgerr.UndefinedTable, "relation %q does not exist", name)
	}
	primary := t.Primary()
	if !primary.Constraint {
		return datum.Null, pgerr.New(pgerr.NotInPrerequisiteState, "table %q has no primary key", name)
	}
	if args.Len()-1 != len(primary.Keys) {
		return datum.Null, pgerr.New(pgerr.InvalidParameterValue, "the primary key of %q takes %d values, not %d", name, len(primary.Keys), args.Len()-1)
	}
	var key []byte
	for i, field := range primary.Keys {
		value, err := asStored(env, args.At(i+1), args.Type(i+1), field.Expr.Type)
		if err != nil {
			return datum.Null, err
		}
		key = datum.AppendKey(key, value, field.Order)
	}
	shard, err := statement.ShardOf(t, key)
	return integer(shard), err
}

// asStored converts a value as storing it in a column would. Text counts as a literal.
func asStored(env *expr.Env, value datum.Datum, from, column datum.Type) (datum.Datum, error) {
	if from == column {
		return value, nil
	}
	if !from.IsString() && expr.CoercionOf(from, column) > expr.Assignment {
		return datum.Null, pgerr.New(pgerr.DatatypeMismatch, "a key column of type %s cannot hold a value of type %s", column, from)
	}
	cast := expr.Expr{Op: expr.Cast, Type: column, Args: []*expr.Expr{expr.NewConst(value, from)}}
	return cast.Eval(env, nil)
}
