package sql

import (
	"cmp"
	"context"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/xdg-go/scram"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/jobs/change"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/access/password"
	"ledgerline/internal/sql/activity"
	"ledgerline/internal/sql/settings"
)

// A Login is what the catalog says of a name under which a client tries to log in.
type Login struct {
	User      access.User
	PID       activity.PID // of the session; the caller sets it
	Allowed   bool         // the role exists, and may log in
	Superuser bool
	Internal  bool                    // it is the node's own, as for the console, and its statements are not recorded
	Keys      scram.StoredCredentials // made up, unless the role has a password
}

// Login looks a name up under the node's schema lease. So a password stops working on every node
// before the statement that changes it returns.
func (e *Engine) Login(ctx context.Context, name string) (Login, error) {
	schema, err := planner{engine: e}.confirmedSchema(ctx)
	if err != nil {
		return Login{}, err
	}
	role := schema.Role(name)
	if role == nil {
		role = new(catalog.Role)
	}
	return Login{
		User: access.User{Name: name, ID: role.ID}, Allowed: role.Login, Superuser: role.Superuser,
		Keys: password.Keys(role.Verifier, name, e.Plane.Cluster().ID),
	}, nil
}

// authorize returns an error unless the session's user may run a query under a schema. It is called
// before a query is planned, and again before each execution, under that execution's schema.
func (s *Session) authorize(q *query, schema *catalog.Schema) error {
	user := s.variables.user
	s.restrictedBy = nil
	if err := cmp.Or(s.block.checkHome(schema), s.block.checkNotDemoted(schema.Published())); err != nil {
		return err
	}
	role := user.Role(schema)
	if user.Unverified { // its login has not looked the role up
		s.countsAs = role.ID
	}
	if role.Superuser {
		return nil
	}
	if err := s.engine.Leases.AwaitNotaries(context.Background()); err != nil { // an old etcd would have old rights
		return err
	}
	s.restrictedBy = schema
	if !s.block.internal {
		if err := cmp.Or(user.CheckExists(schema), s.block.checkConnect(schema)); err != nil {
			return err
		}
	}
	needs := q.needs.Load()
	if needs == nil {
		if q.variables != nil && q.variables.Pins.IsStored() {
			needs = access.NeedsOfStored(q.tree)
		} else {
			needs = access.NeedsOf(q.tree)
		}
		q.needs.Store(needs)
	}
	return s.engine.rules.Check(needs, user, schema, s.settings.Planner)
}

// isSuperuser is for the settings that only a superuser may change. Neither a routine's owner nor its caller gains them from the other.
func (s *Session) isSuperuser() bool {
	schema := s.engine.Leases.Latest()
	return s.block.user.Role(schema).Superuser && s.variables.user.Role(schema).Superuser
}

// authorizeUtility is authorize for a statement that has no plan.
func (s *Session) authorizeUtility(ctx context.Context, q *query) error {
	if access.SessionOnly(q.tree) {
		s.block.noteMove()
		return nil
	}
	schema, err := s.planner.confirmedSchema(ctx)
	if err != nil {
		return err
	}
	return s.authorize(q, schema)
}

// changeRoles applies a statement about roles to a private schema.
func (s *Session) changeRoles(edit *catalog.Edit, tree *pg.Node, notice func(*pgerr.Error)) (command string, err error) {
	c := changePlanner{options: s.settings.Planner, schema: edit.Schema(), user: s.variables.user, cluster: s.engine.Cluster}
	if err := c.plan(tree); err != nil {
		return "", err
	}
	for _, roleChange := range c.roleChanges {
		if err := edit.ChangeRole(roleChange); pgerr.Is(err, c.skipOn) {
			notice(pgerr.New(c.skipOn, "%v, skipping", err))
		} else if err != nil {
			return "", err
		}
	}
	return c.command, nil
}

// addRoleChanges adds a job for each change. It tries them all first, each on top of the last, so that a statement about
// several roles does not stop half way.
func (c *changePlanner) addRoleChanges(text string, changes ...catalog.RoleChange) error {
	trial := c.schema.Edit()
	for _, roleChange := range changes {
		if roleChange.Replication != nil && c.cluster.Plane.Version() < wire.V7 {
			if *roleChange.Replication {
				return pgerr.Unsupported("REPLICATION before every node has been upgraded").WithHint("Finish the upgrade.")
			}
			roleChange.Replication = nil
		}
		if err := trial.ChangeRole(roleChange); err != nil && !pgerr.Is(err, c.skipOn) {
			return err
		}
		c.roleChanges = append(c.roleChanges, roleChange)
		c.add(func(ctx context.Context, jobs *change.Jobs) (change.JobID, error) {
			fault.Reach("sql.changing-role")
			return jobs.ChangeRole(ctx, text, roleChange)
		})
	}
	return nil
}

// defineRole records only the command and the role's name as the job's statement, because the rest
// may hold a password.
func (c *changePlanner) defineRole(command string, err error, changes ...catalog.RoleChange) error {
	c.command = command
	if err != nil {
		return err
	}
	return c.addRoleChanges(command+" "+changes[0].Name, changes...)
}

func (c *changePlanner) dropRoles(statement *pg.DropRoleStmt) error {
	c.setCommand("DROP ROLE", statement.MissingOk, pgerr.UndefinedObject)
	var changes []catalog.RoleChange
	for _, item := range statement.Roles {
		name := access.RoleName(item.GetRoleSpec(), c.user)
		if name == c.user.Name {
			return pgerr.New(pgerr.ObjectInUse, "current user cannot be dropped")
		}
		if err := c.schema.CheckDefinesNone(c.schema.Role(name)); err != nil {
			return err
		}
		changes = append(changes, catalog.RoleChange{Name: name, Drop: true})
	}
	return c.addRoleChanges(c.text, changes...)
}

var grantCommands = map[bool]string{true: "GRANT", false: "REVOKE"}

// changeRoles adds the changes of a statement, unless translating it has failed.
func (c *changePlanner) changeRoles(command string, err error, changes ...catalog.RoleChange) error {
	c.command = command
	if err != nil {
		return err
	}
	return c.addRoleChanges(c.text, changes...)
}

func (c *changePlanner) alterSetting(command string, role *pg.RoleSpec, database string, statement *pg.VariableSetStmt) (err error) {
	set := catalog.SettingChange{Setting: catalog.Setting{Name: settings.Name(strings.ToLower(statement.Name))}}
	switch statement.Kind {
	case pg.VariableSetKind_VAR_SET_VALUE:
		set.Value, err = settingText(strings.ToLower(set.Name), statement.Args)
		err = cmp.Or(err, settings.CheckDefault(set.Setting, c.cluster.Plane.Version()))
	case pg.VariableSetKind_VAR_SET_DEFAULT, pg.VariableSetKind_VAR_RESET, pg.VariableSetKind_VAR_RESET_ALL:
		set.Reset = true
	default:
		err = pgerr.Unsupported("this form of %s ... SET", command)
	}
	roleChange, refusal := access.AlterSetting(role, database, set, c.user, c.schema)
	err = cmp.Or(refusal, err)
	if err != nil || c.user.Role(c.schema).Superuser {
		return c.changeRoles(command, err, roleChange)
	}
	changes, err := withoutSuperusersSettings(roleChange, c.schema)
	return c.changeRoles(command, err, changes...)
}

// withoutSuperusersSettings returns what another user may do of a change to a role's settings. As in PostgreSQL, its RESET ALL
// leaves the superusers' settings alone.
func withoutSuperusersSettings(change catalog.RoleChange, schema *catalog.Schema) (changes []catalog.RoleChange, _ error) {
	if !change.Set.Reset {
		return []catalog.RoleChange{change}, settings.CheckOpenToAll(change.Set.Setting)
	}
	spares := false
	for _, stored := range schema.Role(change.Name).Settings {
		if stored.Database != change.Set.Database || change.Set.Name != "" && change.Set.Name != stored.Name {
			continue
		}
		if err := settings.CheckOpenToAll(stored); err == nil {
			one := change
			one.Set = &catalog.SettingChange{Setting: catalog.Setting{Database: stored.Database, Name: stored.Name}, Reset: true}
			changes = append(changes, one)
		} else if change.Set.Name != "" {
			return nil, err
		} else {
			spares = true
		}
	}
	if !spares {
		return []catalog.RoleChange{change}, nil
	}
	return changes, nil
}
