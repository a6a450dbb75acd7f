package supervisor

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/base/certs"
	"ledgerline/internal/base/pgerr"
)

// Administrator is the superuser that every cluster has.
const Administrator = "ledgerline"

// secrets are what a secure cluster's nodes and clients log in with. All nodes are on one host, and
// so share one certificate.
type secrets struct {
	dir      certs.Dir
	password string // the administrator's
}

// CertsDir returns the directory of a secure cluster's certificates.
func (c *Cluster) CertsDir() certs.Dir { return certs.Dir(filepath.Join(c.Dir, "certs")) }

// loadSecrets creates what the directory lacks, and renews the certificates.
func loadSecrets(dir certs.Dir) (*secrets, error) {
	authority, err := certs.CreateAuthority(dir)
	if errors.Is(err, fs.ErrExist) {
		authority, err = certs.OpenAuthority(dir)
	}
	if err != nil {
		return nil, err
	}
	if err := errors.Join(authority.IssueNode(dir, "127.0.0.1", "localhost"), authority.IssueClient(dir, Administrator)); err != nil {
		return nil, err
	}
	path := filepath.Join(string(dir), "password")
	password, err := os.ReadFile(path)
	if len(password) == 0 {
		password = []byte(rand.Text() + "\n")
		err = os.WriteFile(path, password, 0o600)
	}
	return &secrets{dir: dir, password: strings.TrimSpace(string(password))}, err
}

// SecureDSN returns a connection string that verifies the node, and logs in with a password. If
// that is empty, it logs in with the user's certificate in dir.
func SecureDSN(address string, dir certs.Dir, user, password string) string {
	if password == "" {
		return CertifiedDSN(address, dir, user, dir.Client(user))
	}
	return verifiedDSN(address, dir, url.UserPassword(user, password))
}

// CertifiedDSN returns a connection string that verifies the node, and presents a certificate.
func CertifiedDSN(address string, dir certs.Dir, user string, identity certs.Pair) string {
	return verifiedDSN(address, dir, url.User(user)) + "&sslcert=" + escapePath(identity.Cert) + "&sslkey=" + escapePath(identity.Key)
}

func verifiedDSN(address string, dir certs.Dir, user *url.Userinfo) string {
	dsn := url.URL{Scheme: "postgres", User: user, Host: address, Path: "ledgerline", RawQuery: "sslmode=verify-full&sslrootcert=" + escapePath(dir.CA().Cert)}
	return dsn.String()
}

// escapePath escapes as libpq expects, which does not take a plus for a space. A slash needs no escape,
// and paths read better without.
func escapePath(path string) string {
	return strings.NewReplacer("+", "%20", "%2F", "/").Replace(url.QueryEscape(path))
}

// secure makes a node use the secrets.
func (s *secrets) secure(n *Node) {
	address := strings.TrimPrefix(n.HTTP, "http://")
	n.HTTP, n.Argv = "https://"+address, append(n.Argv, "--certs", string(s.dir))
	n.DSN, n.certifiedDSN = SecureDSN(address, s.dir, Administrator, s.password), SecureDSN(address, s.dir, Administrator, "")
}

// setPassword gives a secure cluster's administrator the password in the nodes' DSNs, unless that
// works already. The first node must be serving.
func (c *Cluster) setPassword(ctx context.Context) error {
	if c.secrets == nil {
		return nil
	}
	conn, err := pgconn.Connect(ctx, c.Nodes[0].DSN)
	if err == nil {
		return conn.Close(ctx)
	}
	if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || pgerr.Code(refusal.Code) != pgerr.InvalidPassword {
		return err
	}
	if conn, err = pgconn.Connect(ctx, c.Nodes[0].certifiedDSN); err != nil {
		return err
	}
	defer conn.Close(ctx)
	return conn.Exec(ctx, "ALTER USER CURRENT_USER PASSWORD '"+strings.ReplaceAll(c.secrets.password, "'", "''")+"'").Close()
}
