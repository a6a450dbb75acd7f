package backup

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/base/pgerr"
)

// A backup may have the user that restores it, with another password or fewer rights. That user gets
// those in the transaction that ends the restore, so until then the same command can always go on.

var (
	setsAttributes = regexp.MustCompile(`^ALTER ROLE ` + identifier + ` (NO)?SUPERUSER `)
	// otherAttributes matches those of a CREATE ROLE that cannot lock a restore out.
	otherAttributes = regexp.MustCompile(`( REPLICATION)?( CREATEDB)?$`)
)

// sparingOwnUsers takes the statements that may lock the restore out from among the others.
func (r *restore) sparingOwnUsers(definitions []definition) (others []definition, attributes []string) {
	var users []string
	for _, dsn := range r.DSNs {
		if config, err := pgconn.ParseConfig(dsn); err == nil {
			users = append(users, config.User)
		}
	}
	for _, d := range definitions {
		switch {
		case !slices.Contains(users, d.Name):
		case setsAttributes.MatchString(d.Statement):
			attributes = append(attributes, d.Statement)
			continue
		case d.Kind == "role": // without certificates, a name stands for the administrator until there is such a role
			d.Statement = "CREATE ROLE " + pgx.Identifier{d.Name}.Sanitize() + " SUPERUSER LOGIN" + otherAttributes.FindString(d.Statement)
		}
		others = append(others, d)
	}
	return others, attributes
}

// finish removes the marks of a restore. If the reply is lost, to be locked out shows that it has committed.
func (r *restore) finish(ctx context.Context, attributes []string) error {
	statement := strings.Join(append([]string{"DROP TABLE IF EXISTS " + r.postponedTable() + ", " + r.marker}, attributes...), "; ")
	sent, err := r.end(ctx, func(ctx context.Context, conn *pgx.Conn) error { return conn.PgConn().Exec(ctx, statement).Close() })
	const badLogin = "28"
	if _, atLogin := errors.AsType[*pgconn.ConnectError](err); attributes != nil && (sent > 0 && atLogin && inClass(err, badLogin) || sent > 1 && hasCode(err, pgerr.InsufficientPrivilege)) {
		return nil
	}
	return err
}
