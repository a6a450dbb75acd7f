package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
)

// An alterer applies the subcommands of one ALTER TABLE to a copy of the table's definition. The
// indexes that it adds or changes have the id 0 until finish, which also works out what must be
// done to the rows.
type alterer struct {
	tableBuilder
	old         *catalog.Table
	conversions []catalog.Conversion
	retyped     []int    // slots
	unproven    []string // the checks that older rows may violate, besides those that are new
	oldChecks   int      // how many of the table's checks, from the first, it had before
	keyless     bool     // its primary key has been dropped
}

func (c *Context) newAlterer(t *catalog.Table) *alterer {
	return &alterer{tableBuilder: tableBuilder{Context: c, binder: c.newTableBinder(), table: t.Clone()}, old: t, oldChecks: len(t.Checks)}
}

// idleTable finds a table that is to be altered. The definition of one that a job is changing cannot be built on.
func (c *Context) idleTable(name *pg.RangeVar) (*catalog.Table, error) {
	t, err := c.Options.Table(c.Schema(), name)
	if err != nil {
		return nil, err
	}
	return t, c.checkIdle(t)
}

func (c *Context) checkIdle(t *catalog.Table) error {
	if c.Schema().Drafts(t.ID) {
		return nil
	}
	return c.Schema().CheckIdle(t)
}

// maxSubcommands does for ALTER TABLE what maxConstraints does for a new table.
const maxSubcommands = catalog.MaxColumns + maxConstraints

func (c *Context) alterTable(s *pg.AlterTableStmt) error {
	t, err := c.idleTable(s.Relation)
	if err == nil {
		err = checkKind(t, pg.ObjectType_OBJECT_TABLE)
	}
	if err != nil {
		return c.skipIf(s.MissingOk, pgerr.UndefinedTable, err)
	}
	commands := make([]*pg.AlterTableCmd, len(s.Cmds))
	for i, item := range s.Cmds {
		commands[i] = item.GetAlterTableCmd()
	}
	slices.SortStableFunc(commands, func(a, b *pg.AlterTableCmd) int { return cmp.Compare(passOf(a), passOf(b)) })
	if len(commands) > maxSubcommands {
		return pgerr.New(pgerr.ProgramLimitExceeded, "ALTER TABLE can have at most %d subcommands", maxSubcommands)
	}
	a, roleChanges := c.newAlterer(t), len(c.Schema().RoleChanges())
	for i, command := range commands {
		if err := a.binder.Meter.Step((len(a.table.Columns) + len(a.table.Checks) + len(a.table.Indexes)) * bind.CompareWork); err != nil {
			return err
		}
		err := a.apply(command)
		if err == nil && command.Subtype == pg.AlterTableType_AT_AlterColumnType && (i+1 == len(commands) || commands[i+1].Subtype != command.Subtype) {
			err = a.rebindUsers()
		}
		if err != nil {
			return err
		}
	}
	err = a.finish()
	if err == nil && c.Alteration != nil && len(c.Schema().RoleChanges()) > roleChanges { // a job that alters a table changes no role
		return pgerr.Unsupported("OWNER TO with a subcommand that visits the rows, if the former owner has been granted a privilege").
			WithHint("Change the owner in a statement of its own.")
	}
	return err
}

// passOf orders the subcommands as PostgreSQL does: drops, changes of type, new columns, and then the rest.
func passOf(command *pg.AlterTableCmd) int {
	switch command.Subtype {
	case pg.AlterTableType_AT_DropColumn, pg.AlterTableType_AT_DropConstraint, pg.AlterTableType_AT_DropNotNull, pg.AlterTableType_AT_DropIdentity:
		return 0
	case pg.AlterTableType_AT_ColumnDefault:
		if command.Def == nil {
			return 0
		}
	case pg.AlterTableType_AT_AlterColumnType:
		return 1
	case pg.AlterTableType_AT_AddColumn:
		return 2
	case pg.AlterTableType_AT_ValidateConstraint:
		return 4
	}
	return 3
}

func (a *alterer) apply(command *pg.AlterTableCmd) error {
	switch command.Subtype {
	case pg.AlterTableType_AT_AddColumn:
		return a.addNewColumn(command.Def.GetColumnDef(), command.MissingOk)
	case pg.AlterTableType_AT_DropColumn:
		return a.skipIf(command.MissingOk, pgerr.UndefinedColumn, a.onColumn(command, a.dropColumn))
	case pg.AlterTableType_AT_ColumnDefault:
		return a.onColumn(command, a.changeDefault)
	case pg.AlterTableType_AT_SetNotNull, pg.AlterTableType_AT_DropNotNull:
		return a.onColumn(command, a.changeNotNull)
	case pg.AlterTableType_AT_AlterColumnType:
		return a.onColumn(command, a.changeType)
	case pg.AlterTableType_AT_AddIdentity:
		return a.onColumn(command, a.addIdentity)
	case pg.AlterTableType_AT_SetIdentity:
		return a.onColumn(command, a.setIdentity)
	case pg.AlterTableType_AT_DropIdentity:
		return a.onColumn(command, a.dropIdentity)
	case pg.AlterTableType_AT_AddConstraint:
		c := command.Def.GetConstraint()
		return bind.At(a.addNewConstraint(constraint{Constraint: c}), c.Location)
	case pg.AlterTableType_AT_DropConstraint:
		return a.skipIf(command.MissingOk, pgerr.UndefinedObject, a.dropConstraint(command.Name, cascades(command.Behavior)))
	case pg.AlterTableType_AT_AlterConstraint:
		return a.alterConstraint(command.Def.GetConstraint())
	case pg.AlterTableType_AT_ValidateConstraint:
		return a.validateConstraint(command.Name)
	case pg.AlterTableType_AT_ChangeOwner:
		owner, err := a.owner(command.Newowner)
		if err != nil {
			return err
		}
		return a.transfer(a.table, owner)
	case pg.AlterTableType_AT_SetRelOptions, pg.AlterTableType_AT_ResetRelOptions:
		return a.setTableOptions(a.table, command.Def.GetList().Items, command.Subtype == pg.AlterTableType_AT_ResetRelOptions)
	case pg.AlterTableType_AT_SetOptions:
		return a.onColumn(command, a.setColumnOptions)
	case pg.AlterTableType_AT_SetStatistics, pg.AlterTableType_AT_SetStorage, pg.AlterTableType_AT_SetCompression, pg.AlterTableType_AT_ResetOptions:
		return a.onColumn(command, func(int, *pg.AlterTableCmd) error { return nil }) // they only tune PostgreSQL
	case pg.AlterTableType_AT_EnableTrig, pg.AlterTableType_AT_EnableTrigAll, pg.AlterTableType_AT_EnableTrigUser:
		return enableTriggers(a.table, command.Name, true)
	case pg.AlterTableType_AT_DisableTrigAll:
		if len(a.table.ForeignKeys) > 0 || a.Schema().IsReferenced(a.table.ID) {
			return pgerr.Unsupported("disabling foreign keys").WithHint("Use DISABLE TRIGGER USER.")
		}
		fallthrough
	case pg.AlterTableType_AT_DisableTrig, pg.AlterTableType_AT_DisableTrigUser:
		return enableTriggers(a.table, command.Name, false)
	case pg.AlterTableType_AT_ReplicaIdentity: // the whole row has the columns of any index
		kind := command.Def.GetReplicaIdentityStmt().IdentityType
		a.table.FullIdentity = kind == "f" || kind == "i"
		return nil
	case pg.AlterTableType_AT_ClusterOn:
		return nil // it only instructs CLUSTER, which is refused
	case pg.AlterTableType_AT_SetLogged:
		a.table.Unlogged = false
		return nil
	case pg.AlterTableType_AT_SetUnLogged:
		return a.setUnlogged()
	case pg.AlterTableType_AT_DropOids, pg.AlterTableType_AT_DropCluster, pg.AlterTableType_AT_DisableRowSecurity:
		return nil // that is so already
	}
	return pgerr.Unsupported("ALTER TABLE ... %s", wordsOf(strings.TrimPrefix(command.Subtype.String(), "AT_")))
}

// wordsOf turns EnableRowSecurity into ENABLE ROW SECURITY.
func wordsOf(name string) string {
	var words strings.Builder
	for i, letter := range name {
		if i > 0 && letter < 'a' {
			words.WriteByte(' ')
		}
		words.WriteRune(letter)
	}
	return strings.Replace(strings.ToUpper(words.String()), "TRIG", "TRIGGER", 1)
}

func (a *alterer) onColumn(command *pg.AlterTableCmd, apply func(slot int, command *pg.AlterTableCmd) error) error {
	slot, ok := a.table.Column(command.Name)
	if !ok {
		return pgerr.New(pgerr.UndefinedColumn, "column %q of relation %q does not exist", command.Name, a.table.Name)
	}
	return apply(slot, command)
}

func (a *alterer) addNewConstraint(c constraint) error {
	if c.Indexname != "" {
		return a.adoptIndex(c)
	}
	return a.addConstraint(c)
}

// adoptIndex runs ADD CONSTRAINT ... USING INDEX. For a primary key the index is only a pattern,
// because the rows themselves must move.
func (a *alterer) adoptIndex(c constraint) error {
	at := slices.IndexFunc(a.table.Indexes, func(ix *catalog.Index) bool { return ix.Name == c.Indexname && !ix.Hidden })
	if at < 0 {
		return pgerr.New(pgerr.UndefinedObject, "index %q does not exist", c.Indexname)
	}
	ix := *a.table.Indexes[at]
	switch {
	case c.Deferrable, c.Initdeferred:
		return errDeferrable
	case ix.Constraint || ix.Primary:
		return pgerr.New(pgerr.NotInPrerequisiteState, "index %q is already associated with a constraint", ix.Name)
	case !ix.Unique:
		return pgerr.New(pgerr.WrongObjectType, "%q is not a unique index", ix.Name)
	case ix.Predicate != nil:
		return pgerr.New(pgerr.WrongObjectType, "%q is a partial index", ix.Name)
	case slices.ContainsFunc(ix.Keys, func(k catalog.Key) bool { _, plain := k.Column(); return !plain }):
		return pgerr.New(pgerr.WrongObjectType, "index %q contains expressions", ix.Name)
	case len((&catalog.Index{Keys: ix.Keys}).Columns()) < len(ix.Keys):
		return pgerr.New(pgerr.DuplicateColumn, "a column appears twice in index %q", ix.Name)
	case slices.ContainsFunc(ix.Keys, func(k catalog.Key) bool { return k.Order.Desc || k.Order.NullsFirst }):
		return pgerr.New(pgerr.WrongObjectType, "index %q does not have default sorting behavior", ix.Name)
	}
	ix.Name, ix.Constraint = cmp.Or(c.Conname, ix.Name), true
	if c.Contype == pg.ConstrType_CONSTR_UNIQUE {
		a.table.Indexes[at] = &ix
		return nil
	}
	a.table.Indexes = slices.Delete(a.table.Indexes, at, at+1)
	return a.setPrimaryKey(&catalog.Index{Name: ix.Name, Keys: ix.Keys, Include: ix.Include, Routing: ix.Routing, BucketWidth: ix.BucketWidth, Unique: true, Constraint: true, Primary: true})
}

func (a *alterer) dropConstraint(name string, cascade bool) error {
	if c, ok := a.table.Constraint(name); ok {
		c.Remove()
		a.oldChecks = len(a.table.Checks) // drops come first
		return nil
	}
	ix := constraintIndex(a.table, name)
	if ix == nil || ix.Primary && a.keyless {
		return a.errNoConstraint(name)
	}
	return a.dropIndexOfTable(ix, cascade)
}

func (a *alterer) dropIndexOfTable(ix *catalog.Index, cascade bool) error {
	if err := a.beforeDropIndex(a.table, ix, cascade); err != nil {
		return err
	}
	if ix.Primary { // it holds its place until settlePrimaryKey, but no foreign key may count on it
		a.keyless = true
		a.table.ChangeIndex(ix.ID, func(ix *catalog.Index) { ix.Unique = false })
	} else {
		a.table.RemoveIndex(ix.ID)
	}
	return nil
}

func (a *alterer) errNoConstraint(name string) error {
	return pgerr.New(pgerr.UndefinedObject, "constraint %q of relation %q does not exist", name, a.table.Name)
}

func (a *alterer) validateConstraint(name string) error {
	provenByFormerValues := func(check catalog.Check) bool { return check.Name == name && check.Expr.DiffersIn(a.binder.Revision) }
	if at := slices.IndexFunc(a.writtenKeys, func(key writtenKey) bool { return key.Conname == name }); at >= 0 {
		a.writtenKeys[at].state = catalog.Valid
		return nil
	}
	c, ok := a.table.Constraint(name)
	switch {
	case !ok && constraintIndex(a.table, name) != nil:
		return pgerr.New(pgerr.WrongObjectType, "constraint %q of relation %q is not a foreign key or check constraint", name, a.table.Name)
	case !ok:
		return a.errNoConstraint(name)
	case *c.State == catalog.NotValid, *c.State == catalog.Valid && slices.ContainsFunc(a.table.Checks, provenByFormerValues):
		*c.State, a.unproven = catalog.Valid, append(a.unproven, name)
	}
	if at := slices.IndexFunc(a.table.ForeignKeys, func(fk catalog.ForeignKey) bool { return fk.Name == name }); at >= 0 {
		a.table.ForeignKeys[at].Losses = a.Edit.Schema().Losses()
	}
	return nil
}

// finish completes the new definition. It puts that in the schema if no row need be visited.
func (a *alterer) finish() error {
	t := a.table
	a.altered = append(a.altered, t.ID)
	if err := cmp.Or(checkNotGenerated(t, a.primaryKey), a.settlePrimaryKey(), a.checkRetypedKeys(), t.CheckExpiry()); err != nil {
		return err
	}
	alteration := &catalog.Alteration{Target: t, Conversions: a.conversions}
	if err := a.numberIndexes(alteration); err != nil {
		return err
	}
	if err := a.checkParts(); err != nil {
		return err
	}
	if alteration.Rewrites(a.old) {
		t.Rewritten = nil
	}
	a.Schema().NameIndexes(t)
	if err := cmp.Or(t.CheckColumns(), a.checkNames(), a.bindForeignKeys(t), a.Schema().NameConstraints(t)); err != nil {
		return err
	}
	a.Edit.NumberSequences(t)
	alteration.Asserts, alteration.References = a.asserts(), t.UnprovenReferences(a.old)
	if !alteration.Scans(a.old) {
		a.Edit.Put(t)
		return nil
	}
	a.Alteration = alteration
	return alteration.Fold(a.Env, a.old)
}

// settlePrimaryKey replaces the primary index, if the statement has added or dropped a primary key.
func (a *alterer) settlePrimaryKey() error {
	t, key := a.table, a.primaryKey
	old := t.Primary()
	switch {
	case key == nil && !a.keyless:
		return nil
	case key == nil:
		key = t.AddRowID()
		key.Primary, key.Unique = true, true
		rowID := &t.Columns[len(t.Columns)-1]
		rowID.Missing, rowID.Filled = nullOf(rowID.Type), true
	case !old.Constraint:
		t.DropColumn(old.Keys[0].Expr.Index)
	case !a.keyless:
		return errSecondPrimaryKey(t)
	}
	for _, k := range key.Keys {
		t.Columns[k.Expr.Index].NotNull = key.Constraint
	}
	key.RouteByDefault()
	t.Indexes[0] = key
	for _, ix := range t.Indexes[1:] {
		if ix.ID != 0 && ix.IsKeyOn(key.Columns()) {
			t.ChangeIndex(ix.ID, func(ix *catalog.Index) { ix.PrecedesPrimary = true })
		}
	}
	return nil
}

// numberIndexes gives new ids to the indexes that must be built: those that are new, and those whose entries change.
func (a *alterer) numberIndexes(alteration *catalog.Alteration) error {
	t := a.table
	for i, old := range t.Indexes {
		if alteration.Outlives(a.old, old) {
			continue
		}
		ix := *old
		if err := ix.Validate(); err != nil {
			return err
		}
		ix.ID, ix.State, ix.Published, ix.ReadableAt, ix.Round = base.IndexID(a.Edit.NewID()), catalog.Readable, true, 0, 0
		ix.Losses, ix.Origin = a.Edit.Schema().Losses(), a.Schema().OriginAfter(t.ID, old)
		ix.MarkCurrent()
		a.Schema().MarkSound(t.ID, &ix)
		if old.State == catalog.Absent && ix.Routed() && !ix.Primary { // it is new
			ix.RoutedBy = catalog.ByUser
		}
		ix.RouteByDefault()
		t.Indexes[i] = &ix
	}
	return nil
}

// checkNames refuses a name that another object has, or that the table has twice.
func (a *alterer) checkNames() error {
	names, own := a.table.Names(), a.old.Names()
	for i, name := range names {
		if slices.Contains(names[:i], name) || a.Schema().Has(name) && !slices.Contains(own, name) {
			return pgerr.New(pgerr.DuplicateTable, "relation %q already exists", name)
		}
	}
	return nil
}

// asserts lists what the new definition requires of a row, and the old one does not prove.
func (a *alterer) asserts() (checks []catalog.Check) {
	t := a.table
	for slot, column := range t.Columns {
		if column.NotNull && !a.provesNotNull(slot) {
			checks = append(checks, t.NotNullCheck(slot))
		}
	}
	for i, check := range t.Checks {
		if check.State == catalog.Valid && (i >= a.oldChecks || slices.Contains(a.unproven, check.Name)) {
			t.Checks[i].Expr = check.Expr.Revised(a.binder.Revision) // it is proven by the corrected values
			checks = append(checks, t.Checks[i])
		}
	}
	return checks
}

// provesNotNull reports whether a column is known to have no NULL. As in PostgreSQL, a valid CHECK
// can prove it, so that SET NOT NULL needs no scan of its own.
func (a *alterer) provesNotNull(slot int) bool {
	if slot >= len(a.old.Columns) {
		column := a.table.Columns[slot]
		return column.Sequence != nil && column.Filled || !column.Missing.Value.IsNull()
	}
	if slices.ContainsFunc(a.conversions, func(c catalog.Conversion) bool { return c.Slot == slot }) {
		return false
	}
	notNull := a.old.NotNullCheck(slot).Expr
	return a.old.Columns[slot].NotNull || slices.ContainsFunc(a.old.Checks, func(check catalog.Check) bool {
		return check.State == catalog.Valid && slices.ContainsFunc(check.Expr.Conjuncts(), notNull.Equal)
	})
}
