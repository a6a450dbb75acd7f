package system

import (
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// shardOf returns the function that maps a table and the values of a primary key to a
// shard. A client can use it to group the rows of a bulk load, so that each of its
// commits involves one shard.
func shardOf() *expr.Func {
	f := volatileFunction("ledgerline.shard_of", datum.Int4, evalShardOf, datum.Text)
	f.Args, f.Variadic = append(f.Args, expr.AnyType), true
	return f
}

func evalShardOf(env *expr.Env, args expr.Args) (datum.Datum, error) {
	statement, name := sessionOf(env).Statement(), args.At(0).Text()
	t := statement.Schema().Table(findName(env, name))
	if !isVisible(env, t) {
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
