package pgwire

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/xdg-go/scram"
	"golang.org/x/time/rate"

	"ledgerline/internal/base/certs"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/machine"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/promauto"
	"ledgerline/internal/net/pending"
	"ledgerline/internal/sql"
	"ledgerline/internal/sql/access"
)

const (
	typeSASLResponse = 'p'

	mechanism = "SCRAM-SHA-256"
	// boundMechanism ties the exchange to the server's certificate, so that a client which does
	// not verify that certificate still detects a man in the middle.
	boundMechanism = mechanism + "-PLUS"
)

var (
	failedLogins = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_login_failures_total", Help: "Logins, over SQL or HTTP, with a wrong user name or password.",
	})
	// failureLog keeps a guesser from filling the disk with log lines.
	failureLog = machine.NewLocal(func(s *rate.Sometimes) { s.First, s.Interval = 20, time.Second })
)

// NoteFailedLogin counts and logs a wrong user name or password.
func NoteFailedLogin(user, from string) {
	const maxNameBytes = 63
	failedLogins.Inc()
	failureLog.Get().Do(func() { slog.Warn("a login failed", "user", user[:min(len(user), maxNameBytes)], "from", from) })
}

// startTLS answers an SSLRequest on a node that has certificates.
func (c *conn) startTLS() error {
	// Bytes that came before the handshake may be an attacker's, and must not pass for the client's.
	if c.in.Buffered() > 0 {
		return violation("received unencrypted data after SSL request")
	}
	c.out = append(c.out, 'S')
	if err := c.flush(); err != nil {
		return err
	}
	config := c.server.Credentials.Server()
	encrypted, err := pending.Handshake(c.socket, config)
	if err != nil {
		_ = c.socket.Close() // no error could reach the client
		return errConnectionLost
	}
	c.in.Reset(encrypted)
	c.stream, c.serverCertificate = encrypted, config.Certificates[0].Leaf
	c.control.encrypted.Store(true)
	return nil
}

// endTLS sends TLS's closing alert. Without it, libpq takes the end of a cancel request for a failure.
func (c *conn) endTLS() {
	const patience = time.Second // with a client that does not read
	if encrypted, ok := c.stream.(*tls.Conn); ok {
		defer time.AfterFunc(patience, func() { _ = c.socket.Close() }).Stop()
		_ = encrypted.CloseWrite()
	}
}

// authenticate finds out whether the client is the user that it names. A node without certificates
// takes its word. Any other wants TLS, and then either that user's certificate or the password.
func (c *conn) authenticate(name string) (sql.Login, error) {
	if c.server.Credentials == nil {
		return sql.Login{User: access.User{Name: name, Unverified: true}, Superuser: true}, nil
	}
	encrypted, ok := c.stream.(*tls.Conn)
	if !ok {
		return sql.Login{}, pgerr.New(pgerr.InvalidAuthorization, "this node accepts only TLS connections").WithHint("Connect with sslmode=verify-full.")
	}
	ctx, cancel := context.WithTimeout(c.server.open, startupTimeout)
	defer cancel()
	fault.Reach("pgwire.login")
	login, err := c.server.Engine.Login(ctx, name)
	if err != nil {
		return login, err
	}
	if certs.PeerOf(encrypted.ConnectionState()).User != name {
		proved, err := c.exchangeSCRAM(login.Keys)
		if err != nil {
			return login, err
		}
		if !proved {
			NoteFailedLogin(name, c.socket.RemoteAddr().String())
			return login, pgerr.New(pgerr.InvalidPassword, "password authentication failed for user %q", name)
		}
	}
	if !login.Allowed {
		return login, pgerr.New(pgerr.InvalidAuthorization, "role %q is not permitted to log in", name)
	}
	return login, nil
}

// exchangeSCRAM reports whether the client knows the password that has the given keys.
func (c *conn) exchangeSCRAM(keys scram.StoredCredentials) (proved bool, err error) {
	body, err := c.challenge(&pgproto3.AuthenticationSASL{AuthMechanisms: []string{boundMechanism, mechanism}})
	if err != nil {
		return false, err
	}
	var first pgproto3.SASLInitialResponse
	if first.Decode(body) != nil || first.AuthMechanism != mechanism && first.AuthMechanism != boundMechanism {
		return false, violation("client selected an invalid SASL authentication mechanism")
	}
	if bindsChannel := bytes.HasPrefix(first.Data, []byte("p=")); bindsChannel != (first.AuthMechanism == boundMechanism) {
		return false, violation("the SCRAM message does not match the selected mechanism")
	}
	server, err := scram.SHA256.NewServer(func(string) (scram.StoredCredentials, error) { return keys, nil })
	if err != nil {
		return false, err
	}
	conversation := server.NewConversationWithChannelBinding(endpointBinding(c.serverCertificate))
	reply, err := conversation.Step(string(first.Data))
	if err != nil {
		return false, violation("malformed SCRAM message")
	}
	if body, err = c.challenge(&pgproto3.AuthenticationSASLContinue{Data: []byte(reply)}); err != nil {
		return false, err
	}
	reply, err = conversation.Step(string(body))
	if err != nil || !conversation.Valid() {
		return false, nil
	}
	c.send(&pgproto3.AuthenticationSASLFinal{Data: []byte(reply)})
	return true, nil
}

// challenge sends a message, and returns the body of the client's answer.
func (c *conn) challenge(message pgproto3.BackendMessage) ([]byte, error) {
	c.send(message)
	if err := c.flush(); err != nil {
		return nil, err
	}
	kind, err := c.in.ReadByte()
	if err == nil && kind != typeSASLResponse {
		return nil, violation("expected SASL response, got message type %d", kind)
	}
	var body []byte
	if err == nil {
		body, err = c.in.nextStartup()
	}
	if err != nil {
		return nil, c.readFailed(err)
	}
	return body, nil
}

// endpointBinding hashes the server's certificate as RFC 5929 says: with the hash function of its signature.
func endpointBinding(certificate *x509.Certificate) scram.ChannelBinding {
	hash := sha256.New()
	switch certificate.SignatureAlgorithm {
	case x509.SHA384WithRSA, x509.SHA384WithRSAPSS, x509.ECDSAWithSHA384:
		hash = sha512.New384()
	case x509.SHA512WithRSA, x509.SHA512WithRSAPSS, x509.ECDSAWithSHA512:
		hash = sha512.New()
	}
	hash.Write(certificate.Raw)
	return scram.ChannelBinding{Type: scram.ChannelBindingTLSServerEndpoint, Data: hash.Sum(nil)}
}
