package table

import (
	"context"
	"maps"
	"math"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/table/codec"
)

// A Deferrable is a foreign key, or else a unique constraint. That goes by its name, since REINDEX and TRUNCATE change its id.
type Deferrable struct {
	ForeignKey base.IndexID
	Unique     catalog.Name
}

// A deferral is what SET CONSTRAINTS has said in a transaction. It is immutable, so that a savepoint can keep it.
type deferral struct {
	all, deferAll bool // whether ALL has been set, and to what
	named         map[Deferrable]bool
	from          int       // how many writes came before it
	previous      *deferral // under which the last of those was made, or a later one
}

// deferralBytes is about what a deferral takes, and each of its names.
const deferralBytes = 96

// defers reports whether a deferrable constraint is checked at the commit only. d may be nil.
func (d *deferral) defers(c Deferrable, initially bool) bool {
	if d == nil {
		return initially
	}
	if deferred, named := d.named[c]; named {
		return deferred
	}
	return d.all && d.deferAll || !d.all && initially
}

func (k *keyChecks) defers(fk *catalog.ForeignKey) bool {
	return fk.Deferrable && k.deferral.defers(Deferrable{ForeignKey: fk.ID}, fk.InitiallyDeferred)
}

// defersUnique is always true of the second index that a deferrable constraint has during a REINDEX.
func (k *keyChecks) defersUnique(ix *codec.Index) bool { return k.deferral.defersUnique(ix) }

func (d *deferral) defersUnique(ix *codec.Index) bool {
	return ix.Deferrable && (!ix.Constraint || d.defers(Deferrable{Unique: ix.FullName()}, ix.InitiallyDeferred))
}

// A period is a time in a transaction, by the numbers of writes that came before its start and its end.
type period struct{ start, end int }

// whenImmediate returns the periods in which the transaction has checked and locked its values in a unique index, in order.
func (k *keyChecks) whenImmediate(ix *codec.Index) (periods []period) {
	end := math.MaxInt
	for d := k.deferral; d != nil; d = d.previous {
		if !d.defersUnique(ix) {
			periods = append(periods, period{d.from, end})
		}
		end = d.from
	}
	if initial := (*deferral)(nil); !initial.defersUnique(ix) {
		periods = append(periods, period{0, end})
	}
	slices.Reverse(periods)
	return periods
}

// SetConstraints runs SET CONSTRAINTS, for some constraints or, with nil, for all. One that
// becomes immediate is checked now.
func (t *Txn) SetConstraints(ctx context.Context, constraints []Deferrable, deferred bool) error {
	next := deferral{all: true, deferAll: deferred}
	if constraints != nil {
		next = deferral{named: map[Deferrable]bool{}}
		if old := t.keyChecks.deferral; old != nil {
			next.all, next.deferAll = old.all, old.deferAll
			maps.Copy(next.named, old.named)
		}
		for _, c := range constraints {
			next.named[c] = deferred
		}
	}
	if !deferred && t.buffer.Len() > 0 {
		isMeant := func(c Deferrable) bool { return constraints == nil || slices.Contains(constraints, c) }
		if err := t.withOwnEnv(ctx, func(s *Statement) error { return s.checkDeferred(ctx, isMeant) }); err != nil {
			return err
		}
	}
	next.from = t.buffer.Len()
	if next.from > 0 {
		next.previous = t.keyChecks.deferral
		if err := t.buffer.Charge(deferralBytes * (1 + len(next.named))); err != nil {
			return err
		}
	}
	t.keyChecks.deferral = &next
	return nil
}

func (s *Statement) checkDeferred(ctx context.Context, isMeant func(Deferrable) bool) error {
	t := s.txn
	newest := &Statement{txn: t, schema: s.schema, snapshot: store.Newest, start: t.buffer.Len()}
	for _, definition := range s.writtenTables(0) {
		table := t.db.compile(definition)
		for _, index := range table.Secondary {
			rows := t.buffer.Find(table)
			if rows == nil || !index.Constraint || !isReadableKey(index.Index) || !t.keyChecks.defersUnique(index) || !isMeant(Deferrable{Unique: index.FullName()}) {
				continue
			}
			if err := t.awaitDependenciesIn(ctx, table); err != nil {
				return err
			}
			if err := newest.takeEarlierValues(ctx, rows, 0, table, index); err != nil {
				return s.ConfirmFailure(ctx, err)
			}
		}
	}
	return s.checkBeforeCommit(ctx, slices.DeleteFunc(t.writtenReferences(s.schema), func(r catalog.Reference) bool {
		return !t.keyChecks.defers(r.ForeignKey) || !isMeant(Deferrable{ForeignKey: r.ID})
	}))
}
