// Package certs makes, renews and loads the X.509 certificates of a secure cluster.
//
// A directory of certificates holds some of these files:
//
//	ca.crt            the certificate authorities that are trusted, usually one
//	ca.key            the key that signs certificates; no node needs it
//	node.crt, .key    what a node presents, both as a server and to other nodes
//	client.USER.crt   what a person or a tool presents to log in as USER, with its .key
//
// One authority signs both kinds of certificate, so a valid signature does not make a peer a node.
// A node's certificate has the common name NodeName and is valid for servers. A client's has
// neither property.
package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

const (
	// NodeName is the common name in the certificate of every node.
	NodeName = "ledgerline-node"

	// reloadInterval is how long a node may take to notice a renewed certificate.
	reloadInterval = time.Second
)

// A Dir is the path of a directory of certificates.
type Dir string

// A Pair is the paths of a certificate and of its private key.
type Pair struct{ Cert, Key string }

func (d Dir) pair(name string) Pair {
	return Pair{Cert: filepath.Join(string(d), name+".crt"), Key: filepath.Join(string(d), name+".key")}
}

// CA returns the paths of the certificate authority's files.
func (d Dir) CA() Pair { return d.pair("ca") }

// Node returns the paths of the node's files.
func (d Dir) Node() Pair { return d.pair("node") }

// Client returns the paths of a user's files.
func (d Dir) Client(user string) Pair { return d.pair("client." + user) }

// Credentials are a node's certificate and the authorities that it trusts. They follow the files,
// so a renewal needs no restart.
type Credentials struct {
	Dir Dir

	mu       sync.Mutex
	current  *loaded
	loadedAt time.Time
	failing  bool // the last reload failed, and that has been logged
}

type loaded struct {
	certificate tls.Certificate
	authorities *x509.CertPool
	expires     time.Time // the earliest expiry in the certificate's chain
	server      *tls.Config
}

// Load reads a node's credentials, and checks that other nodes would accept them from the given host.
func Load(dir Dir, host string) (*Credentials, error) {
	current, err := dir.load()
	if err != nil {
		return nil, err
	}
	if err := current.certificate.Leaf.VerifyHostname(host); err != nil {
		return nil, fmt.Errorf("%s is not for the address that this node advertises: %w", dir.Node().Cert, err)
	}
	return &Credentials{Dir: dir, current: current, loadedAt: time.Now()}, nil
}

func (d Dir) load() (*loaded, error) {
	files := d.Node()
	if info, err := os.Stat(files.Key); err == nil && info.Mode().Perm()&0o007 != 0 {
		return nil, fmt.Errorf("%s is open to every user of this machine: run chmod o-rwx on it", files.Key)
	}
	certificate, err := tls.LoadX509KeyPair(files.Cert, files.Key)
	if err != nil {
		return nil, fmt.Errorf("loading the node's certificate: %w", err)
	}
	trusted, err := os.ReadFile(d.CA().Cert)
	if err != nil {
		return nil, err
	}
	l := &loaded{certificate: certificate, authorities: x509.NewCertPool(), expires: certificate.Leaf.NotAfter}
	l.authorities.AppendCertsFromPEM(trusted)
	options := x509.VerifyOptions{Roots: l.authorities, Intermediates: x509.NewCertPool()}
	for _, encoded := range certificate.Certificate[1:] {
		if intermediate, err := x509.ParseCertificate(encoded); err == nil {
			options.Intermediates.AddCert(intermediate)
		}
	}
	chains, err := certificate.Leaf.Verify(options)
	if err != nil {
		return nil, fmt.Errorf("%s is not valid under %s: %w", files.Cert, d.CA().Cert, err)
	}
	if !isNode(certificate.Leaf) {
		return nil, fmt.Errorf("%s must have the common name %s, and be valid for both servers and clients", files.Cert, NodeName)
	}
	l.expires = slices.MinFunc(chains[0], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
	l.server = &tls.Config{
		Certificates: []tls.Certificate{certificate}, ClientCAs: l.authorities, ClientAuth: tls.VerifyClientCertIfGiven,
		MinVersion: tls.VersionTLS12, SessionTicketsDisabled: true,
		DynamicRecordSizingDisabled: true, // small first records suit browsers, and only add writes here
	}
	return l, nil
}

// get keeps the previous credentials for as long as the files are unusable, as they may be in the
// middle of a renewal.
func (c *Credentials) get() *loaded {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.loadedAt) < reloadInterval {
		return c.current
	}
	fresh, err := c.Dir.load()
	if err == nil {
		c.current = fresh
	} else if !c.failing {
		slog.Error("cannot reload the certificates; keeping the previous ones", "error", err)
	}
	c.loadedAt, c.failing = time.Now(), err != nil
	return c.current
}

// Expires returns when the node's certificate stops being valid.
func (c *Credentials) Expires() time.Time { return c.get().expires }

// Server returns the configuration for one incoming connection. The client need not present a
// certificate, but one that it does present must be valid. PeerOf then says who it is.
func (c *Credentials) Server() *tls.Config { return c.get().server }

// ToNode returns the configuration for a connection to the node at a host.
func (c *Credentials) ToNode(host string) *tls.Config {
	config := c.toServer(host)
	config.MinVersion = tls.VersionTLS13
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if !PeerOf(state).Node {
			return errors.New("the peer's certificate is not a node's")
		}
		return nil
	}
	return config
}

// ToGRPCServer is ToNode for the operator's own etcd, whose certificate is not a node's.
func (c *Credentials) ToGRPCServer(host string) *tls.Config {
	config := c.toServer(host)
	config.NextProtos = []string{"h2"}
	return config
}

func (c *Credentials) toServer(host string) *tls.Config {
	current := c.get()
	return &tls.Config{
		ServerName: host, Certificates: []tls.Certificate{current.certificate}, RootCAs: current.authorities,
		MinVersion: tls.VersionTLS12, DynamicRecordSizingDisabled: true,
	}
}

// A Peer is what the other end of a TLS connection has proved to be. It is zero if that end
// presented no certificate.
type Peer struct {
	Node bool
	User string // if it is not a node
}

// PeerOf returns the peer of a completed handshake.
func PeerOf(state tls.ConnectionState) Peer {
	if len(state.VerifiedChains) == 0 {
		return Peer{}
	}
	certificate := state.VerifiedChains[0][0]
	if isNode(certificate) {
		return Peer{Node: true}
	}
	return Peer{User: certificate.Subject.CommonName}
}

func isNode(certificate *x509.Certificate) bool {
	return certificate.Subject.CommonName == NodeName &&
		slices.Contains(certificate.ExtKeyUsage, x509.ExtKeyUsageServerAuth) &&
		slices.Contains(certificate.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
}
