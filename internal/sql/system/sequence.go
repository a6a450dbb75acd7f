package system

import (
	"cmp"
	"maps"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// maxDrawn bounds the sequences whose values a session remembers. Each that it has seen restarted counts again.
const maxDrawn = 50_000

// Drawn is what a session remembers for currval and lastval. The zero value is ready.
type Drawn struct {
	Ahead catalog.Draws // of the running statement
	Remembered
}

// Remembered has the values of a Drawn.
type Remembered struct {
	last    catalog.SequenceID // 0 before the first value
	value   int64              // of that one, so that inserts into one table touch no map
	earlier map[catalog.SequenceID]int64
	shared  bool // a snapshot has the same map
}

// Snapshot returns what to go back to before a statement runs again.
func (d *Drawn) Snapshot() Remembered {
	d.shared = true
	return d.Remembered
}

// Note remembers a value that nextval has returned.
func (d *Drawn) Note(id catalog.SequenceID, value int64) {
	if d.last != id && d.last != 0 {
		d.keep(d.last, d.value)
	}
	d.last, d.value = id, value
}

func (d *Drawn) keep(id catalog.SequenceID, value int64) {
	if d.earlier == nil || len(d.earlier) == maxDrawn {
		d.earlier = map[catalog.SequenceID]int64{}
	} else if d.shared {
		d.earlier = maps.Clone(d.earlier)
	}
	d.earlier[id], d.shared = value, false
}

// These are the privileges of which nextval and currval need one.
const toDraw, toRead = catalog.Usage | catalog.Update, catalog.Usage | catalog.Select

// sequenceFor finds a sequence by the name that a function was given, if the session's user has one of some privileges on it.
func sequenceFor(env *expr.Env, schema *catalog.Schema, name string, oneOf catalog.Privileges) (catalog.NamedSequence, error) {
	found, err := plan.FindSequence(schema, sessionOf(env).Path(), name)
	if err == nil {
		err = sessionOf(env).User().CheckSequence(schema, found, oneOf)
	}
	return found, err
}

// StoredSequence finds the sequence that a stored expression draws from, if the session's user may.
func StoredSequence(env *expr.Env, schema *catalog.Schema, name string) (catalog.NamedSequence, error) {
	found, ok := schema.Sequence(catalog.StoredName(name))
	user := sessionOf(env).User()
	if ok && (schema.DatabaseOf(found.Record.Namespace) == schema.Database(sessionOf(env).Path().Database) || user.Role(schema).Superuser) {
		return found, user.CheckSequence(schema, found, toDraw)
	}
	return sequenceFor(env, schema, name, toDraw)
}

func nextval(env *expr.Env, args expr.Args) (datum.Datum, error) {
	found, err := sequenceFor(env, schemaOf(env), args.At(0).Text(), toDraw)
	if err := cmp.Or(sessionOf(env).CheckWritable("nextval()"), err); err != nil {
		return datum.Null, err
	}
	value, err := env.Session.(plan.SequenceSession).Draw(env, found.Sequence, true)
	return integer(value), err
}

func (c Cluster) sequenceFunctions(sequences *catalog.Sequences) []*expr.Func {
	setval := func(env *expr.Env, args expr.Args) (datum.Datum, error) {
		found, err := sequenceFor(env, schemaOf(env), args.At(0).Text(), catalog.Update)
		if err == nil {
			err = c.setval(env, sequences, found, args.At(1).Int(), args.Len() == 2 || args.At(2).Bool())
		}
		return args.At(1), err
	}
	return []*expr.Func{
		volatileFunction("setval", datum.Int8, setval, datum.Text, datum.Int8),
		volatileFunction("setval", datum.Int8, setval, datum.Text, datum.Int8, datum.Bool),
		volatileFunction("nextval", datum.Int8, nextval, datum.Text),
		volatileFunction("currval", datum.Int8, currval, datum.Text),
		volatileFunction("lastval", datum.Int8, func(env *expr.Env, _ expr.Args) (datum.Datum, error) {
			if drawn := sessionOf(env).Drawn(); drawn.last != 0 {
				return integer(drawn.value), nil
			}
			return datum.Null, pgerr.New(pgerr.NotInPrerequisiteState, "lastval is not yet defined in this session")
		}),
	}
}

func currval(env *expr.Env, args expr.Args) (datum.Datum, error) {
	found, err := sequenceFor(env, schemaOf(env), args.At(0).Text(), toRead)
	if err != nil {
		return datum.Null, err
	}
	drawn := sessionOf(env).Drawn()
	if drawn.last == found.ID {
		return integer(drawn.value), nil
	}
	if value, ok := drawn.earlier[found.ID]; ok {
		return integer(value), nil
	}
	return datum.Null, pgerr.New(pgerr.NotInPrerequisiteState, "currval of sequence %q is not yet defined in this session", found.Name)
}

// setval returns once it has taken effect on every node. As in PostgreSQL, no rollback undoes it.
func (c Cluster) setval(env *expr.Env, sequences *catalog.Sequences, found catalog.NamedSequence, value int64, called bool) error {
	if err := sessionOf(env).CheckWritable("setval()"); err != nil {
		return err
	}
	asked := found.ID
	var err error
	if found.Sequence, err = sessionOf(env).LockCounter(env.Context, found.Sequence); err != nil {
		return err
	}
	switch least, greatest := found.Limits(); {
	case value < least || value > greatest:
		return pgerr.New(pgerr.NumericValueOutOfRange, "setval: value %d is out of bounds for sequence %q (%d..%d)", value, found.Name, least, greatest)
	}
	locks := sessionOf(env).AdvisoryLocks()
	jobs := c.Jobs.Fenced(locks.Fence)
	if !isSuperuser(env) {
		jobs = jobs.Restricted()
	}
	sequences.GiveBack(&sessionOf(env).Drawn().Ahead)
	err = sequences.Set(env.Context, found.Sequence, value, called, locks.Fence(), func(v catalog.Setval) error {
		return jobs.Setval(env.Context, found.Name, v)
	})
	for _, id := range []catalog.SequenceID{asked, found.ID} {
		switch drawn := sessionOf(env).Drawn(); {
		case err != nil || !called:
		case drawn.last == id:
			drawn.value = value
		default:
			drawn.keep(id, value)
		}
	}
	return err
}
