package backup

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// alignExistingRoles is for the backup's roles that the cluster has already. Their definitions only add memberships,
// and CREATEDB and REPLICATION come only with a role's making. It comes before those definitions, as a membership may stand in their way.
func (r *restore) alignExistingRoles(ctx context.Context, definitions []definition) error {
	type role struct {
		Name                  string
		CreateDB, Replication bool
	}
	type membership struct{ Member, Group string } // the group is as SQL writes it
	var roles []role
	var memberships []membership
	err := r.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) (err error) {
		if roles, err = collect[role](ctx, conn, "SELECT rolname::text, rolcreatedb, rolreplication FROM pg_catalog.pg_roles"); err == nil {
			memberships, err = collect[membership](ctx, conn, `SELECT m.rolname::text, pg_catalog.quote_ident(g.rolname) FROM pg_catalog.pg_auth_members a
				JOIN pg_catalog.pg_roles m ON m.oid = a.member JOIN pg_catalog.pg_roles g ON g.oid = a.roleid`)
		}
		return err
	})
	if err != nil {
		return err
	}
	var changes []definition
	for _, d := range definitions {
		if d.Kind != "role" {
			continue
		}
		name := pgx.Identifier{d.Name}.Sanitize()
		rest, createDB := strings.CutSuffix(d.Statement, " CREATEDB")
		replicates := strings.HasSuffix(rest, " REPLICATION")
		change := func(statement string) {
			r.say("The role %q differs from the backup's: %s", d.Name, statement)
			changes = append(changes, definition{Kind: "option", Name: d.Name, Statement: statement})
		}
		if slices.ContainsFunc(roles, func(r role) bool { return r.Name == d.Name && r.Replication != replicates }) {
			change("ALTER ROLE " + name + map[bool]string{true: " REPLICATION", false: " NOREPLICATION"}[replicates])
		}
		if slices.ContainsFunc(roles, func(r role) bool { return r.Name == d.Name && r.CreateDB != createDB }) {
			change("ALTER ROLE " + name + map[bool]string{true: " CREATEDB", false: " NOCREATEDB"}[createDB])
		}
		for _, m := range memberships {
			grants := func(g definition) bool {
				return g.Name == m.Member && strings.HasPrefix(entering.ReplaceAllString(g.Statement, ""), "GRANT "+m.Group+" TO ")
			}
			if m.Member == d.Name && !slices.ContainsFunc(definitions, grants) {
				change("REVOKE " + m.Group + " FROM " + name)
			}
		}
	}
	return r.define(ctx, changes)
}
