package security

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/base/certs"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/tools/nodehttp"
	"ledgerline/internal/tools/supervisor"
	"ledgerline/internal/tools/testcluster"
)

// A fixture is a secure cluster with the user app, and an authority that the cluster does not trust.
type fixture struct {
	*testcluster.Cluster
	admin     *testcluster.Conn
	authority *certs.Authority
	stranger  certs.Dir
}

const appPassword = "correct horse"

func TestASecureCluster(t *testing.T) {
	t.Parallel()
	f := fixture{Cluster: testcluster.Start(t, testcluster.Options{Secure: true, Flags: []string{"--memory", "256MB"}}), stranger: certs.Dir(t.TempDir())}
	f.admin, f.authority = f.Node(1).Connect(), must(certs.OpenAuthority(f.Certs()))
	f.admin.Do("CREATE USER app PASSWORD '" + appPassword + "'")
	other := must(certs.CreateAuthority(f.stranger))
	if err := errors.Join(other.IssueNode(f.stranger, "127.0.0.1"), other.IssueClient(f.stranger, "ledgerline"), f.authority.IssueClient(f.Certs(), "app")); err != nil {
		t.Fatal(err)
	}
	t.Run("SQL logins", f.sqlLogins)
	t.Run("psql", f.psql)
	t.Run("paths between nodes", f.nodePaths)
	t.Run("HTTP logins", f.httpLogins)
	t.Run("channel binding", f.channelBinding)
	t.Run("input before a login", f.inputBeforeLogin)
	t.Run("the end of a cancel request", f.cancelEndsWithAlert)
	t.Run("silent clients", f.silentClients)
	t.Run("privileges", f.privileges)
	t.Run("other spellings of a name", f.spellings)
	t.Run("what a user can learn", f.leaks)
	t.Run("views, sequences and cursors", f.indirectAccess)
	t.Run("changes reach open sessions", f.revocation)
	t.Run("open blocks undo no change", f.openBlocks)
	t.Run("a new user of an old name", f.namesakes)
	t.Run("a client that has gone", f.disconnect)
	t.Run("renewal and restart", f.renewal)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (f fixture) dsn(user, password string) string {
	return supervisor.SecureDSN(f.Node(2).Address(), f.Certs(), user, password)
}

func login(t *testing.T, dsn string) error {
	conn, err := pgx.Connect(t.Context(), dsn)
	if err == nil {
		defer conn.Close(t.Context())
		_, err = conn.Exec(t.Context(), "SELECT 1")
	}
	return err
}

func presenting(pair certs.Pair) string { return "&sslcert=" + pair.Cert + "&sslkey=" + pair.Key }

func (f fixture) sqlLogins(t *testing.T) {
	f.admin.Do("CREATE ROLE locked PASSWORD 'x'; CREATE USER passwordless")
	noPassword := "postgres://ledgerline@" + f.Node(2).Address() + "/ledgerline?sslmode=require"
	for name, c := range map[string]struct {
		dsn  string
		want pgerr.Code
	}{
		"the right password":         {f.dsn("app", appPassword), ""},
		"with channel binding":       {f.dsn("app", appPassword) + "&channel_binding=require", ""},
		"without channel binding":    {f.dsn("app", appPassword) + "&channel_binding=disable", ""},
		"the user's certificate":     {f.dsn("app", ""), ""},
		"no TLS":                     {supervisor.DSN(f.Node(2).Address()), pgerr.InvalidAuthorization},
		"no password":                {noPassword, pgerr.InvalidPassword},
		"a wrong password":           {f.dsn("app", "wrong"), pgerr.InvalidPassword},
		"another user's password":    {f.dsn("ledgerline", appPassword), pgerr.InvalidPassword},
		"an unknown user":            {f.dsn("nobody", "x"), pgerr.InvalidPassword},
		"PUBLIC":                     {f.dsn("public", "x"), pgerr.InvalidPassword},
		"a user with no password":    {strings.Replace(noPassword, "ledgerline@", "passwordless@", 1), pgerr.InvalidPassword},
		"a role that cannot log in":  {f.dsn("locked", "x"), pgerr.InvalidAuthorization},
		"another user's certificate": {noPassword + presenting(f.Certs().Client("app")), pgerr.InvalidPassword},
		"a node's certificate":       {noPassword + presenting(f.Certs().Node()), pgerr.InvalidPassword},
	} {
		if err := login(t, c.dsn); testcluster.Code(err) != c.want || c.want == "" && err != nil {
			t.Errorf("%s: got %v, want SQLSTATE %q", name, err, c.want)
		}
	}
	config := must(pgx.ParseConfig(noPassword))
	config.TLSConfig = f.tlsConfig(f.stranger.Client("ledgerline"))
	if _, err := pgx.ConnectConfig(t.Context(), config); err == nil {
		t.Error("a stranger's certificate logs in")
	}
	if log := f.Node(1).Log() + strings.Join(f.admin.Rows("SELECT * FROM ledgerline.jobs"), ""); strings.Contains(log, appPassword) {
		t.Error("a password is in the log, or in the list of jobs")
	}
}

func (f fixture) psql(t *testing.T) {
	if _, err := exec.LookPath("psql"); err != nil {
		t.Skip(err)
	}
	for _, dsn := range []string{f.dsn("app", appPassword) + "&channel_binding=require", f.dsn("app", "")} {
		if out, err := exec.Command("psql", "-XAtw", dsn, "-c", "SELECT current_user").CombinedOutput(); string(out) != "app\n" {
			t.Errorf("%s: %v: %s", dsn, err, out)
		}
	}
}

// tlsConfig presents a certificate whether or not the server would trust it. A zero pair presents none.
func (f fixture) tlsConfig(pair certs.Pair) *tls.Config {
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	config.RootCAs.AppendCertsFromPEM(must(os.ReadFile(f.Certs().CA().Cert)))
	if pair != (certs.Pair{}) {
		certificate := must(tls.LoadX509KeyPair(pair.Cert, pair.Key))
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	}
	return config
}

// dial uses no TLS if config is nil.
func (f fixture) dial(t *testing.T, config *tls.Config) net.Conn {
	conn := must(net.Dial("tcp", f.Node(1).Address()))
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(testcluster.WaitTimeout))
	if config != nil {
		return tls.Client(conn, config)
	}
	return conn
}

// nodePaths speaks each protocol that is only for nodes. That a node's certificate gets an answer
// shows that the requests are well formed.
func (f fixture) nodePaths(t *testing.T) {
	get := func(path string) string { return "GET " + path + " HTTP/1.0\r\n\r\n" }
	isOK := func(answer []byte) bool { return bytes.Contains(answer, []byte(" 200 ")) }
	isAnything := func(answer []byte) bool { return len(answer) > 0 }
	expired := certs.Dir(t.TempDir())
	past := *f.authority
	past.Lifetime = -time.Hour
	if err := past.IssueNode(expired, "127.0.0.1"); err != nil {
		t.Fatal(err)
	}
	for request, served := range map[string]func([]byte) bool{
		transport.Magic + strings.Repeat("\x00", 32): isAnything,
		"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n":           isAnything,
		get("/members"):                              isOK,
		get("/raft/probing"):                         isOK,
		get("/etcd/status"):                          isOK,
		get("/identity"):                             isOK,
		get("/latency"):                              isOK,
		get("/health"):                               isOK,
	} {
		for caller, config := range map[string]*tls.Config{
			"no TLS": nil, "no certificate": f.tlsConfig(certs.Pair{}), "a stranger's node": f.tlsConfig(f.stranger.Node()),
			"a client": f.tlsConfig(f.Certs().Client("app")), "the administrator": f.tlsConfig(f.Certs().Client("ledgerline")),
			"an expired node": f.tlsConfig(expired.Node()), "a node": f.tlsConfig(f.Certs().Node()),
		} {
			conn, answer := f.dial(t, config), make([]byte, 100)
			io.WriteString(conn, request)
			n, _ := conn.Read(answer)
			if served(answer[:n]) != (caller == "a node") {
				t.Errorf("%q from %s got %q", request, caller, answer[:n])
			}
			conn.Close()
		}
	}
}

func (f fixture) httpLogins(t *testing.T) {
	adminPassword := must(pgx.ParseConfig(f.Node(1).DSN)).Password
	status := func(path string, pair certs.Pair, user, password string) int {
		request := must(http.NewRequest(http.MethodGet, f.Node(1).HTTP+path, nil))
		if user != "" {
			request.SetBasicAuth(user, password)
		}
		response := must((&http.Transport{TLSClientConfig: f.tlsConfig(pair), DisableKeepAlives: true}).RoundTrip(request))
		response.Body.Close()
		return response.StatusCode
	}
	var none certs.Pair
	for _, path := range []string{"/", "/static/console.js", "/api/views/jobs", "/api/latency", "/debug/pprof/", "/debug/pprof/heap", "/debug/store", "/pid"} {
		got := [...]int{
			status(path, none, "", ""), status(path, none, "ledgerline", ""), status(path, none, "ledgerline", "wrong"),
			status(path, none, "app", appPassword), status(path, f.Certs().Client("app"), "", ""),
			status(path, f.Certs().Client("app"), "ledgerline", ""),
			status(path, none, "ledgerline", adminPassword), status(path, f.Certs().Client("ledgerline"), "", ""),
		}
		if want := [...]int{401, 401, 401, 403, 403, 401, 200, 200}; got != want {
			t.Errorf("%s: got %v, want %v", path, got, want)
		}
	}
	if _, err := f.Node(1).Request(http.MethodGet, "/pid", testcluster.WaitTimeout); err != nil {
		t.Errorf("the tools cannot log in with a certificate: %v", err)
	}
	if report := must(nodehttp.Node{DSN: f.dsn("app", "")}.Get(t.Context(), "/status")); bytes.Contains(report, []byte(f.Certs())) {
		t.Errorf("an outsider is shown the node's command: %s", report)
	}
	for _, path := range []string{"/ready", "/metrics", "/status"} {
		if got := status(path, none, "", ""); got != http.StatusOK {
			t.Errorf("%s: got %d", path, got)
		}
	}
	for _, path := range []string{"/debug/../members", "/debug/%2e%2e/members", "/debug/..%2fmembers", "//members"} {
		if got := status(path, f.Certs().Client("ledgerline"), "", ""); got == http.StatusOK {
			t.Errorf("%s reaches etcd", path)
		}
	}
}

func words(values ...uint32) (encoded []byte) {
	for _, value := range values {
		encoded = binary.BigEndian.AppendUint32(encoded, value)
	}
	return encoded
}

var sslRequest = words(8, 1234<<16|5679)

// startTLS returns a SQL connection on which the startup message is due.
func (f fixture) startTLS(t *testing.T) net.Conn {
	conn := f.dial(t, nil)
	conn.Write(sslRequest)
	must(conn.Read(make([]byte, 1)))
	return tls.Client(conn, f.tlsConfig(certs.Pair{}))
}

// channelBinding opens exchanges that a man in the middle could have altered. The node must end each at once.
func (f fixture) channelBinding(t *testing.T) {
	for _, c := range []struct{ mechanism, header string }{
		{"SCRAM-SHA-256", "y"}, {"SCRAM-SHA-256-PLUS", "n"}, {"SCRAM-SHA-256", "p=tls-server-end-point"}, {"SCRAM-SHA-256-PLUS", "p=tls-unique"},
	} {
		conn := f.startTLS(t)
		client := pgproto3.NewFrontend(conn, conn)
		client.Send(&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": "app"}})
		client.Send(&pgproto3.SASLInitialResponse{AuthMechanism: c.mechanism, Data: []byte(c.header + ",,n=,r=nonce")})
		if err := client.Flush(); err != nil {
			t.Fatal(err)
		}
		must(client.Receive()) // the offer of mechanisms
		if _, refused := must(client.Receive()).(*pgproto3.ErrorResponse); !refused {
			t.Errorf("%s with %q is not refused", c.mechanism, c.header)
		}
	}
}

// inputBeforeLogin sends messages without end. The node must hang up long before they could hurt it.
func (f fixture) inputBeforeLogin(t *testing.T) {
	startup := must((&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": "app"}}).Encode(nil))
	anonymous := f.tlsConfig(certs.Pair{})
	filler := bytes.Repeat([]byte("a"), 1<<14)
	record := append([]byte{0x16, 3, 3, 0x40, 0}, filler...)
	for name, c := range map[string]struct {
		conn            net.Conn
		first, repeated []byte
	}{
		"a huge startup message": {f.dial(t, nil), words(1<<30, 3<<16), filler},
		"the same under TLS":     {f.startTLS(t), words(1<<30, 3<<16), filler},
		"endless SSL requests":   {f.startTLS(t), nil, bytes.Repeat(sslRequest, 1000)},
		"data behind SSLRequest": {f.dial(t, nil), append(words(8, 1234<<16|5679), startup...), filler},
		"a huge SASL message":    {f.startTLS(t), append(append(startup[:len(startup):len(startup)], 'p'), words(1<<30)...), filler},
		"a query before a login": {f.startTLS(t), append(append(startup[:len(startup):len(startup)], 'Q'), words(1<<29)...), filler},
		"a huge TLS hello":       {f.dial(t, nil), []byte{0x16, 3, 3, 0, 4, 1, 0, 0xff, 0xff}, record},
		"an endless header":      {f.dial(t, anonymous), []byte("GET / HTTP/1.1\r\nX: "), filler},
		"an endless body":        {f.dial(t, anonymous), []byte("GET /ready HTTP/1.1\r\nHost: a\r\nContent-Length: 99999999999\r\n\r\n"), filler},
	} {
		const tooMuch = 64 << 20 // far more than the kernel's buffers hold
		_, err := c.conn.Write(c.first)
		for sent := 0; err == nil && sent < tooMuch; sent += len(c.repeated) {
			_, err = c.conn.Write(c.repeated)
		}
		if err == nil || os.IsTimeout(err) {
			t.Errorf("%s: the node did not hang up: %v", name, err)
		}
	}
}

// cancelEndsWithAlert reads below TLS, where the closing alert is the only thing that can come.
func (f fixture) cancelEndsWithAlert(t *testing.T) {
	socket, config := f.dial(t, nil), f.tlsConfig(certs.Pair{})
	must(socket.Write(sslRequest))
	must(socket.Read(make([]byte, 1)))
	config.SessionTicketsDisabled = true
	must(tls.Client(socket, config).Write(words(16, 1234<<16|5678, 0, 0)))
	if rest, err := io.ReadAll(socket); len(rest) == 0 {
		t.Errorf("the node hung up without a word: %v", err)
	}
}

// silentClients holds more connections open than the node has room for, at each stage of a login.
func (f fixture) silentClients(t *testing.T) {
	const room = 2000 // at this memory setting
	var oldest []net.Conn
	for _, opening := range [][]byte{nil, sslRequest} {
		for i := range room + 100 {
			conn := f.dial(t, nil)
			conn.Write(opening)
			if i == 0 {
				oldest = append(oldest, conn)
			}
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second) // less than it takes the silent ones to time out
	defer cancel()
	conn, err := f.Node(1).Dial(ctx)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close(ctx)
	for _, conn := range oldest {
		conn.SetDeadline(time.Now().Add(20 * time.Second))
		if _, err := io.ReadAll(conn); os.IsTimeout(err) {
			t.Error("the oldest silent connection is still open")
		}
	}
}

// disconnect closes a TLS connection politely, while its statement holds a lock.
func (f fixture) disconnect(t *testing.T) {
	f.admin.Do("CREATE TABLE held (id int PRIMARY KEY); INSERT INTO held VALUES (1)")
	holder := testcluster.Connect(t, f.Node(2).DSN)
	holder.Do("BEGIN; SELECT * FROM held FOR UPDATE")
	conn := holder.PgConn().Conn()
	conn.Write(must((&pgproto3.Query{String: "SELECT pg_sleep(1000)"}).Encode(nil)))
	conn.Close()
	f.admin.Do("DELETE FROM held")
}

func (f fixture) renewal(t *testing.T) {
	f.authority.Lifetime = 1000 * time.Hour
	if err := f.authority.Renew(f.Certs()); err != nil {
		t.Fatal(err)
	}
	testcluster.Eventually(t, "the renewed certificate", func() error {
		conn := must(tls.Dial("tcp", f.Node(1).Address(), f.tlsConfig(certs.Pair{})))
		defer conn.Close()
		if time.Until(conn.ConnectionState().PeerCertificates[0].NotAfter) > f.authority.Lifetime {
			return errors.New("the node still presents the old one")
		}
		return nil
	})
	f.Node(2).Kill()
	f.Node(2).WipeDisk()
	f.Node(2).Restart()
	if err := errors.Join(login(t, f.dsn("app", appPassword)), login(t, f.Node(2).DSN)); err != nil {
		t.Error(err)
	}
}
