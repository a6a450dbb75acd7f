package sql

import (
	"context"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/system"
	"ledgerline/internal/value/expr"
)

// These methods implement expr.Sequences and plan.SequenceSession.

func (v *variables) NextValue(env *expr.Env, name string) (int64, error) {
	if err := v.CheckWritable("nextval()"); err != nil {
		return 0, err
	}
	schema, err := v.schemaOf(env)
	if err != nil {
		return 0, err
	}
	found, err := system.StoredSequence(env, schema, name)
	if err != nil {
		return 0, err
	}
	return v.Draw(env, found.Sequence, true)
}

func (v *variables) Draw(env *expr.Env, sequence *catalog.Sequence, visible bool) (int64, error) {
	asked := sequence.ID
	schema, err := v.schemaOf(env)
	if err == nil && visible {
		sequence, err = v.lockToDraw(env.Context, schema, sequence)
	}
	if err != nil {
		return 0, err
	}
	if schema.TurnsBack(sequence) {
		return 0, pgerr.Unsupported("drawing from a sequence in the transaction that has reversed it or made it cycle").
			WithHint("Commit first, or give ALTER SEQUENCE a RESTART too.")
	}
	sequences := v.block.engine.Sequences
	sequences.Observe(schema)
	if !visible { // a hidden row id needs no order
		return sequences.Next(env.Context, sequence)
	}
	if err := v.block.txn.SettleConfirmation(env.Context); err != nil { // the server's lease is compared with this node's time
		return 0, err
	}
	// A setval holds for a running statement too. A node without a lease may have missed one.
	leases := v.block.engine.Leases
	if leases.Check() != nil {
		v.giveBack()
	}
	sequences.Observe(leases.Latest())
	value, err := sequences.Draw(env.Context, &v.drawn.Ahead, sequence)
	if err == nil {
		v.drawn.Note(asked, value) // for this statement, whose schema may lack the heir
		v.drawn.Note(sequence.ID, value)
	}
	return value, err
}

func (v *variables) LastValue(env *expr.Env, sequence *catalog.Sequence) (value int64, called bool, err error) {
	if err := v.block.txn.SettleConfirmation(env.Context); err != nil { // as in Draw
		return 0, false, err
	}
	v.giveBack()
	return v.block.engine.Sequences.Last(env.Context, sequence)
}

// LockCounter implements system.Session.
func (v *variables) LockCounter(ctx context.Context, sequence *catalog.Sequence) (*catalog.Sequence, error) {
	return v.lockToDraw(ctx, v.Schema(), sequence)
}

// giveBack ends a statement's use of the values that it has taken ahead.
func (v *variables) giveBack() { v.block.engine.Sequences.GiveBack(&v.drawn.Ahead) }

// schemaOf returns the schema of the running statement. DDL has no statement, and uses the transaction's schema.
func (v *variables) schemaOf(env *expr.Env) (*catalog.Schema, error) {
	if v.block.statement != nil {
		return v.block.statement.Schema(), nil
	}
	return planner{engine: v.block.engine, settings: v.settings, block: v.block}.schema(env.Context)
}
