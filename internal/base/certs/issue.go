package certs

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	// DefaultLifetime is that of a node's or a client's certificate.
	DefaultLifetime = 366 * 24 * time.Hour

	authorityLifetime = 10 * DefaultLifetime
	// clockSkew is how far a machine's wall clock may be behind and still accept a new certificate.
	clockSkew = 24 * time.Hour
)

// An Authority signs certificates.
type Authority struct {
	Lifetime time.Duration // of the certificates that it signs

	dir         Dir
	certificate tls.Certificate
}

// CreateAuthority makes a new authority in a directory that has none.
func CreateAuthority(dir Dir) (*Authority, error) {
	if _, err := os.Stat(dir.CA().Cert); err == nil {
		return nil, fmt.Errorf("%s: %w", dir.CA().Cert, fs.ErrExist)
	}
	// A key that is left over is a former authority's. It may have leaked, or be the only copy.
	if err := os.Rename(dir.CA().Key, dir.CA().Key+".former-"+rand.Text()[:8]); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	key, err := createKey(dir.CA().Key)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		// The suffix tells two authorities apart while one replaces the other.
		Subject:   pkix.Name{CommonName: "Ledgerline CA " + rand.Text()[:8]},
		NotBefore: time.Now().Add(-clockSkew), NotAfter: time.Now().Add(authorityLifetime),
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	if err := writePEM(dir.CA().Cert, "CERTIFICATE", encoded, 0o644); err != nil {
		return nil, err
	}
	return OpenAuthority(dir)
}

// OpenAuthority loads the authority in a directory. If ca.crt lists several, it is the first.
func OpenAuthority(dir Dir) (*Authority, error) {
	certificate, err := tls.LoadX509KeyPair(dir.CA().Cert, dir.CA().Key)
	if err != nil {
		return nil, fmt.Errorf("loading the certificate authority: %w", err)
	}
	return &Authority{Lifetime: DefaultLifetime, dir: dir, certificate: certificate}, nil
}

// IssueNode writes the certificate of a node that is reached by the given host names or IP addresses.
func (a *Authority) IssueNode(to Dir, hosts ...string) error {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: NodeName},
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if host == "" || strings.ContainsAny(host, ":/, ") {
			return fmt.Errorf("%q is not a host name or an IP address", host)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return a.issue(to, to.Node(), template)
}

// IssueClient writes a certificate that logs in as a user.
func (a *Authority) IssueClient(to Dir, user string) error {
	if user == "" || user == NodeName || strings.ContainsAny(user, `/\`) {
		return fmt.Errorf("there can be no certificate for the user %q", user)
	}
	return a.issue(to, to.Client(user), &x509.Certificate{
		Subject: pkix.Name{CommonName: user}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
}

// Renew signs the node's and the clients' certificates in a directory again. The keys of this authority's own
// stay, so each renewal replaces a single file, which a running node picks up.
func (a *Authority) Renew(dir Dir) error {
	infos, err := dir.List()
	for _, info := range infos {
		switch info.Kind {
		case "node":
			err = errors.Join(err, a.IssueNode(dir, info.Names...))
		case "client":
			err = errors.Join(err, a.IssueClient(dir, info.Names[0]))
		}
	}
	return err
}

// issue also copies ca.crt to the directory, which then has all that its owner needs.
func (a *Authority) issue(to Dir, files Pair, template *x509.Certificate) error {
	key, err := a.keyFor(files)
	if err != nil {
		return err
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-clockSkew), time.Now().Add(a.Lifetime)
	template.KeyUsage, template.BasicConstraintsValid = x509.KeyUsageDigitalSignature, true
	encoded, err := x509.CreateCertificate(rand.Reader, template, a.certificate.Leaf, key.Public(), a.certificate.PrivateKey)
	if err != nil {
		return err
	}
	trusted, err := a.trustedBy(to)
	if err != nil {
		return err
	}
	return errors.Join(replaceFile(to.CA().Cert, trusted, 0o644), writePEM(files.Cert, "CERTIFICATE", encoded, 0o644))
}

// trustedBy returns the new ca.crt of a directory. If that lists this authority already, the others in it
// stay: while one is being replaced, some peers still have its certificates.
func (a *Authority) trustedBy(dir Dir) ([]byte, error) {
	trusted, err := os.ReadFile(a.dir.CA().Cert)
	if err != nil {
		return nil, err
	}
	present, err := os.ReadFile(dir.CA().Cert)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	own, listed := certificatesIn(trusted), certificatesIn(present)
	for _, certificate := range listed {
		if slices.Contains(listed, string(a.certificate.Leaf.Raw)) && !slices.Contains(own, certificate) {
			trusted = fmt.Appendf(bytes.TrimSpace(trusted), "\n%s", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: []byte(certificate)}))
		}
	}
	return trusted, nil
}

// certificatesIn returns the DER form of each.
func certificatesIn(text []byte) (all []string) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			all = append(all, string(block.Bytes))
		}
	}
	return all
}

// keyFor returns a pair's key if this authority has certified it before, and otherwise replaces it. An authority is
// replaced because a key has leaked, and a certificate is no secret: whoever has the key would have the new one too.
func (a *Authority) keyFor(files Pair) (crypto.Signer, error) {
	pair, err := tls.LoadX509KeyPair(files.Cert, files.Key)
	if _, unread := errors.AsType[*fs.PathError](err); unread && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if key, ok := pair.PrivateKey.(crypto.Signer); ok && pair.Leaf.CheckSignatureFrom(a.certificate.Leaf) == nil {
		return key, nil
	}
	return createKey(files.Key)
}

// createKey uses P-256, which unlike Ed25519 every browser and driver accepts.
func createKey(path string) (crypto.Signer, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return key, writePEM(path, "PRIVATE KEY", encoded, 0o600)
}

func writePEM(path, kind string, encoded []byte, mode fs.FileMode) error {
	return replaceFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: encoded}), mode)
}

// replaceFile writes a file such that a running node never reads half of it.
func replaceFile(path string, content []byte, mode fs.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".new-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(content)
	if err := errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// An Info describes a certificate.
type Info struct {
	File    string    `json:"file"`
	Kind    string    `json:"kind"`  // authority, node or client
	Names   []string  `json:"names"` // a node's hosts, or else the common name
	Expires time.Time `json:"expires"`
}

// List describes the certificates in the directory.
func (d Dir) List() (infos []Info, err error) {
	entries, err := os.ReadDir(string(d))
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".crt" {
			continue
		}
		info, err := describe(filepath.Join(string(d), entry.Name()))
		if err != nil {
			return nil, err
		}
		infos = append(infos, info)
	}
	return infos, nil
}

func describe(path string) (Info, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Info{}, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return Info{}, fmt.Errorf("%s is not in PEM form", path)
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return Info{}, fmt.Errorf("%s: %w", path, err)
	}
	info := Info{File: path, Kind: "client", Names: []string{certificate.Subject.CommonName}, Expires: certificate.NotAfter}
	switch {
	case certificate.IsCA:
		info.Kind = "authority"
	case isNode(certificate):
		info.Kind, info.Names = "node", certificate.DNSNames
		for _, ip := range certificate.IPAddresses {
			info.Names = append(info.Names, ip.String())
		}
	}
	return info, nil
}
