package bulk

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"os"
)

// SecretBytes is the length of a Peer's Secret.
const SecretBytes = 32

// A Peer is a connection to a session on another node. It stays the caller's, who ends a call that waits for the peer by
// shutting the connection down.
type Peer struct {
	Conn io.ReadWriter
	// File is Conn's socket. If it is nil, the session runs in the node's own process.
	File *os.File
	// Secret, if it is set, has the sessions run TLS, in which each proves that it knows the secret. The nodes
	// agree on it over their own TLS, so a worker process needs no certificate.
	Secret []byte
}

// canLeave reports whether another process could serve the peer, if there is one.
func (p Peer) canLeave() bool { return p.Conn == nil || p.File != nil }

var (
	errWrongPeer = errors.New("the peer does not know the connection's secret")
	errPeerStays = errors.New("the connection cannot be handed to the worker process")
)

// encrypt returns TLS over conn. Both ends derive the same key pair from the secret, and accept no other.
func encrypt(conn io.ReadWriter, secret []byte, client bool) io.ReadWriter {
	seed := sha256.Sum256(secret)
	key := ed25519.NewKeyFromSeed(seed[:])
	certificate := func() (*tls.Certificate, error) {
		template := new(x509.Certificate)
		encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
		return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, err
	}
	config := &tls.Config{
		MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate() },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate() },
		// There is no authority and no name to verify. VerifyConnection checks the key instead.
		InsecureSkipVerify: true, ClientAuth: tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 || !key.Public().(ed25519.PublicKey).Equal(state.PeerCertificates[0].PublicKey) {
				return errWrongPeer
			}
			return nil
		},
	}
	if client {
		return tls.Client(bareConn{conn: conn}, config)
	}
	return tls.Server(bareConn{conn: conn}, config)
}

// A bareConn has the two methods of a net.Conn that TLS calls, as long as nobody closes it or sets a deadline.
type bareConn struct {
	net.Conn
	conn io.ReadWriter
}

func (c bareConn) Read(p []byte) (int, error)  { return c.conn.Read(p) }
func (c bareConn) Write(p []byte) (int, error) { return c.conn.Write(p) }
