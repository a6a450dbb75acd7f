package security

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/certs"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/tools/supervisor"
	"ledgerline/internal/tools/testcluster"
)

// behindTLS returns an address at which a server demands a client's certificate, as an operator's
// etcd would.
func behindTLS(t *testing.T, server string, dir certs.Dir) string {
	config := must(certs.Load(dir, "127.0.0.1")).Server().Clone()
	config.ClientAuth, config.NextProtos = tls.RequireAndVerifyClientCert, []string{"h2"}
	listener := must(tls.Listen("tcp", "127.0.0.1:0", config))
	t.Cleanup(func() { listener.Close() })
	pipe := func(to, from net.Conn) {
		io.Copy(to, from)
		to.Close()
	}
	go func() {
		for {
			outer, err := listener.Accept()
			if err != nil {
				return
			}
			if inner, err := net.Dial("tcp", server); err == nil {
				go pipe(inner, outer)
				go pipe(outer, inner)
			}
		}
	}()
	return listener.Addr().String()
}

func newCerts(t *testing.T) certs.Dir {
	dir := certs.Dir(t.TempDir())
	authority := must(certs.CreateAuthority(dir))
	must(0, errors.Join(authority.IssueNode(dir, "127.0.0.1"), authority.IssueClient(dir, supervisor.Administrator)))
	return dir
}

// restartWithCerts does not wait for the node.
func restartWithCerts(n *testcluster.Node, dir certs.Dir, flags ...string) (dsn string) {
	n.Stop()
	n.Argv = slices.Concat(n.Argv, []string{"--certs", string(dir)}, flags)
	n.Start()
	return supervisor.SecureDSN(n.Address(), dir, supervisor.Administrator, "")
}

func TestANodeReachesTheOperatorsEtcdByMutualTLS(t *testing.T) {
	t.Parallel()
	etcd, dir := controltest.Start(t).Address, newCerts(t)
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Flags: []string{"--etcd", etcd}}).Node(1)
	n.Connect().Do("CREATE TABLE t (id int)")
	n.Argv = n.Argv[:slices.Index(n.Argv, "--etcd")]
	testcluster.Connect(t, restartWithCerts(n, dir, "--etcd", "https://"+behindTLS(t, etcd, dir))).Do("INSERT INTO t VALUES (1); DROP TABLE t")
}

func TestOnlyALoneNodeCanTakeUpTLSInPlace(t *testing.T) {
	t.Parallel()
	dir := newCerts(t)
	lone := testcluster.Start(t, testcluster.Options{Nodes: 1})
	lone.Node(1).Connect().Do("CREATE TABLE t (id int); INSERT INTO t VALUES (7)")
	for range 2 {
		lone.Add(lone.Node(1), "--certs", string(dir)).Start()
	}
	conn := testcluster.Connect(t, restartWithCerts(lone.Node(1), dir, "--join", lone.Node(2).Address()))
	testcluster.Eventually(t, "etcd to have three members", func() error {
		if conn.Int("SELECT count(*) FROM ledgerline.nodes WHERE etcd") != 3 || conn.Int("SELECT id FROM t") != 7 {
			return errors.New("it has not")
		}
		return nil
	})

	for _, n := range lone.Nodes {
		n.Kill()
	}
	for _, n := range lone.Nodes {
		at := slices.Index(n.Argv, "--certs")
		n.Argv = slices.Delete(n.Argv, at, at+2)
		n.Start()
	}
	testcluster.Eventually(t, "a node to refuse to go on without TLS", func() error {
		if !slices.ContainsFunc(lone.Nodes, func(n *testcluster.Node) bool { return !n.Running() && strings.Contains(n.Log(), "is fixed when") }) {
			return errors.New("none has")
		}
		return nil
	})
}
