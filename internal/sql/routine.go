package sql

import (
	"context"
	"slices"
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/ddl"
	"ledgerline/internal/sql/plpgsql"
	"ledgerline/internal/table"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// This file calls routines. Package plpgsql runs their bodies, and nested.go the statements in those.

const (
	// maxStackBytes bounds recursion, by an estimate of the goroutine's stack. It allows several hundred calls of a small function.
	maxStackBytes = 16 << 20
	// callBytes is the stack that a call takes, and levelBytes what each level of its nested statements adds.
	callBytes, levelBytes = 12 << 10, 2 << 10
	// maxProgramBytes bounds a node's parsed bodies.
	maxProgramBytes = 8 << 20
)

var errStackDepth = pgerr.New(pgerr.StatementTooComplex, "stack depth limit exceeded").WithHint("Functions or triggers call each other too deeply.")

// A callStack is the state of the routines that a session is running.
type callStack struct {
	env        *expr.Env // which they share; nil if there are none
	view       *view     // nil if the innermost is volatile
	isDefiner  bool      // the session has the privileges of one's owner
	isConfined bool      // see confineToOwner
	isExpiry   bool      // the session deletes expired rows: see attached_code.go
	bytes      int       // of stack
	triggers   int       // how many of them are triggers
	noticed    bool      // one has sent the client a notice, so that its statement cannot be retried unseen
	cursors    int       // counts those that have been given names
	used       sightings
	batch      *footprinter // nil unless the session runs a bulk job's batches
	role       plpgsql.Role // of the innermost statement that one is running
}

// A view is what a routine that is not volatile sees of the tables: just what its caller does.
type view struct {
	statement *table.Statement // nil until it is needed, if the caller is no statement
	writes    int              // if not 0, that new statement sees only so many of the transaction's
	release   func()
}

// Call implements expr.Routines.
func (v *variables) Call(env *expr.Env, call *expr.RoutineCall, args []datum.Datum, emit func([]datum.Datum) error) error {
	s := v.session
	schema, object, err := s.routine(env.Context, catalog.TableID(call.ID))
	if err == nil {
		err = s.checkExecute(schema, object)
	}
	if err != nil || object.Routine.Strict && slices.ContainsFunc(args, datum.Datum.IsNull) {
		return err
	}
	r := object.Routine
	run := plpgsql.Call{Result: plpgsql.Type{Scalar: call.Columns[0].Type}, IsSet: r.Set, Collation: call.Collation, Emit: emit}
	if call.IsRow {
		run.Result = plpgsql.Type{IsRow: true, Fields: call.Columns}
	}
	if r.Result.Row != 0 {
		if fields, err := s.rowFields(schema, r.Result.Row); err != nil {
			return err
		} else if !slices.EqualFunc(call.Columns, fields, func(a, b expr.Field) bool { return a.Name == b.Name && ddl.KeepsValues(a.Type, b.Type) }) {
			return errChangedDuringCall(schema.ObjectByID(r.Result.Row))
		}
	}
	types, outputs := call.Args, call.Columns
	for _, p := range r.Params {
		arg := plpgsql.Argument{Name: p.Name, Number: len(run.Arguments) + 1, IsOutput: p.IsOutput()}
		if p.IsOutput() {
			arg.Type.Scalar, outputs = outputs[0].Type, outputs[1:]
		}
		if p.IsInput() {
			arg.Type.Scalar = types[0]
			arg.Value, types, args = plpgsql.Value{Type: arg.Type, Datum: args[0]}, types[1:], args[1:]
		} else if r.Language == catalog.SQL {
			continue
		}
		if p.Type.Row != 0 {
			arg.Type = plpgsql.Type{IsRow: true}
			if arg.Type.Fields, err = s.rowFields(schema, p.Type.Row); err != nil {
				return err
			}
		}
		run.Arguments = append(run.Arguments, arg)
	}
	if err := s.invoke(env, schema, object, run); err != nil || r.Set || r.Language == catalog.SQL || !run.Result.Scalar.Is(datum.Void) {
		return err
	}
	return emit([]datum.Datum{datum.NewText("")})
}

// rowFields returns those of a row type, which the caller will keep.
func (s *Session) rowFields(schema *catalog.Schema, id catalog.TableID) ([]expr.Field, error) {
	if err := s.calls.used.add(schema, id); err != nil {
		return nil, err
	}
	return bind.RowFields(schema, id)
}

// TriggerDepth implements expr.Routines.
func (v *variables) TriggerDepth() int { return v.session.calls.triggers }

// routine returns the present definition of one.
func (s *Session) routine(ctx context.Context, id catalog.TableID) (*catalog.Schema, *catalog.Table, error) {
	schema, err := s.planner.schema(ctx)
	if err == nil && schema.ObjectByID(id) == nil && len(schema.Reservers()) > 0 {
		if err = s.planner.awaitInstalls(ctx, schema); err == nil {
			schema, err = s.planner.schema(ctx)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	if schema.ObjectByID(id) == nil {
		return nil, nil, pgerr.New(pgerr.SerializationFailure, "could not serialize access: a function was dropped while the statement was running")
	}
	return schema, schema.ObjectByID(id), s.calls.used.add(schema, id)
}

// checkExecute returns an error unless the user may call some routines.
func (s *Session) checkExecute(schema *catalog.Schema, routines ...*catalog.Table) error {
	for _, object := range routines {
		if err := schema.CheckExecute(s.variables.user.Role(schema), object); err != nil {
			return err
		}
	}
	return nil
}

// invoke runs a routine for whoever evaluates in an Env.
func (s *Session) invoke(caller *expr.Env, schema *catalog.Schema, object *catalog.Table, call plpgsql.Call) error {
	c, r := &s.calls, object.Routine
	fromStatement := caller != c.env
	call.IsNonAtomic = s.isNonAtomic(r)
	defer s.enterRoutines(caller)()
	program, err := s.engine.programs.get(r, c.env)
	if err != nil {
		return err
	}
	stack := callBytes + levelBytes*program.Height
	pop, err := c.push(stack, stack+program.Footprint)
	if err != nil {
		return err
	}
	defer pop()
	defer func(outer *view) { c.view = outer }(c.view)
	if r.Volatility == expr.Volatile {
		c.view = nil
	} else if c.view == nil {
		seen := &view{release: func() {}}
		c.view = seen
		if fromStatement {
			seen.statement = s.block.statement
		}
		defer func() { seen.release() }()
	}
	if object.ID != 0 {
		defer s.enterDatabaseOf(schema, object)()
	}
	restoreUser, err := s.enterRoutine(schema, object)
	if err != nil {
		return err
	}
	defer restoreUser()
	if len(r.Settings) > 0 {
		restore, err := s.settings.Override(r.Settings)
		if err != nil {
			return err
		}
		c.env.Zone = s.Location()
		defer func() {
			restore()
			c.env.Zone = s.Location() // a routine may be in the middle of an expression
		}()
	}
	return program.Run(routineHost{s}, call)
}

// isNonAtomic reports whether PostgreSQL would let a routine commit, if it were called now. That takes a chain of
// plain procedures and DO blocks, which the client has begun outside a transaction block.
func (s *Session) isNonAtomic(r *catalog.Routine) bool {
	if !r.Procedure && r.Name != anonymousBlock || r.Language != catalog.PLpgSQL || r.Definer || len(r.Settings) > 0 {
		return false
	} else if s.calls.env != nil {
		return s.calls.role == plpgsql.NonAtomicCall
	}
	return s.block.kind != explicit && s.block.scriptTime.IsZero()
}

// enterDatabaseOf has names mean those of an object's database until leave is called. A superuser can write to another than its session's.
func (s *Session) enterDatabaseOf(schema *catalog.Schema, object *catalog.Table) (leave func()) {
	home, was := schema.DatabaseOf(object.Namespace), s.settings.Planner.Path.Database
	if home == nil || home == schema.Database(was) {
		return func() {}
	}
	s.settings.SearchIn(home.Name)
	return func() { s.settings.SearchIn(was) }
}

// becomeOwner gives the session the privileges of an object's owner, in place of its own, until restore is called.
func (s *Session) becomeOwner(schema *catalog.Schema, object *catalog.Table) (restore func(), _ error) {
	owner, user, wasDefiner, pathUser := schema.ActingOwner(object), s.variables.user, s.calls.isDefiner, s.settings.Planner.Path.User
	if owner == nil {
		return nil, pgerr.New(pgerr.InsufficientPrivilege, "permission denied: the owner of %s has been dropped", object.Label())
	}
	if txn := s.block.txn; txn != nil && txn.HasImported() && !schema.Owns(user.Role(schema), object) { // it may be from before the GRANT
		return nil, pgerr.New(pgerr.SnapshotTooOld, "only its owner can run %s with the owner's privileges at an imported snapshot", object.Label())
	}
	s.variables.user, s.calls.isDefiner = access.User{Name: owner.Name, ID: owner.ID}, true
	s.settings.SearchAs(owner.Name)
	return func() {
		s.variables.user, s.calls.isDefiner = user, wasDefiner
		s.settings.SearchAs(pathUser)
	}, nil
}

var errConfined = pgerr.New(pgerr.InsufficientPrivilege, "cannot change the session's state within a security-restricted operation")

// confineToOwner is becomeOwner for routines that the user has not chosen to call. They must leave nothing in the
// session that would later run with its privileges, or change what its names mean.
func (s *Session) confineToOwner(schema *catalog.Schema, object *catalog.Table) (restore func(), _ error) {
	settings, wasConfined := s.settings.Snapshot(), s.calls.isConfined
	becomeUser, err := s.becomeOwner(schema, object)
	if err != nil {
		return nil, err
	}
	s.calls.isConfined = true
	return func() {
		becomeUser()
		s.settings.Restore(settings)
		s.calls.isConfined = wasConfined
	}, nil
}

// enterRoutines gives the session an Env for routines until leave is called, unless it has one.
func (s *Session) enterRoutines(caller *expr.Env) (leave func()) {
	if s.calls.env != nil {
		return func() {}
	}
	env := s.planner.newEnv(caller.Context)
	env.Session, env.TransactionTime, env.StatementTime = &s.variables, caller.TransactionTime, caller.StatementTime
	s.calls.env = env
	return func() {
		env.Memory.Close()
		s.calls.env = nil
	}
}

// push accounts for a call or a statement until pop is called. Its memory includes its stack.
func (c *callStack) push(stack, memory int) (pop func(), _ error) {
	if c.bytes+stack > maxStackBytes {
		return nil, errStackDepth
	}
	if err := c.env.Memory.Grow(memory, "calls of functions"); err != nil {
		return nil, err
	}
	c.bytes += stack
	return func() {
		c.bytes -= stack
		c.env.Memory.Shrink(memory)
	}, nil
}

// runDo runs DO.
func (s *Session) runDo(ctx context.Context, statement *pg.DoStmt) error {
	void := datum.Void.Type()
	r := &catalog.Routine{Name: anonymousBlock, Language: catalog.PLpgSQL, Volatility: expr.Volatile, Result: catalog.RoutineType{Scalar: &void}}
	for _, item := range statement.Args {
		if option := item.GetDefElem(); option.Defname == "as" {
			r.Body = option.Arg.GetString_().GetSval()
		} else if language := option.Arg.GetString_().GetSval(); language != catalog.PLpgSQL {
			return pgerr.Unsupported("DO in the language %q", language)
		}
	}
	env := s.ddlEnv(ctx)
	defer env.Memory.Close()
	return s.invoke(env, nil, &catalog.Table{Routine: r}, plpgsql.Call{Result: plpgsql.Type{Scalar: void}})
}

const anonymousBlock = "inline_code_block"

// A programCache has the parsed bodies of a node's routines. When it is full it starts anew.
type programCache struct {
	mu       sync.RWMutex
	programs map[*catalog.Routine]*plpgsql.Program
	bytes    int
}

// get charges env while it parses.
func (c *programCache) get(r *catalog.Routine, env *expr.Env) (*plpgsql.Program, error) {
	c.mu.RLock()
	program := c.programs[r]
	c.mu.RUnlock()
	if program != nil {
		return program, nil
	}
	program, err := plpgsql.Parse(r, &env.Meter)
	if err != nil || r.Name == anonymousBlock || program.Footprint > maxProgramBytes {
		return program, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bytes += program.Footprint
	if c.bytes > maxProgramBytes || c.programs == nil {
		c.programs, c.bytes = map[*catalog.Routine]*plpgsql.Program{}, program.Footprint
	}
	c.programs[r] = program
	return program, nil
}
