// Package nodehttp calls a node's HTTP server. A node has one port, so the connection string that
// reaches its SQL also says where that server is, how to verify it, and how to log in.
package nodehttp

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// A StatusError is an answer other than 200 OK.
type StatusError struct {
	URL    string
	Status int
	Body   string
}

func (e *StatusError) Error() string {
	return fmt.Sprintf("%s: %s: %s", e.URL, http.StatusText(e.Status), strings.TrimSpace(e.Body))
}

// A Node is a connection string, or for a node without TLS a URL that begins with http://.
type Node struct {
	DSN string
	// Address, if set, replaces the one in DSN. That reaches another node with the same login.
	Address string
}

// Connect opens a SQL connection to the node.
func (n Node) Connect(ctx context.Context) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig(n.DSN)
	if err != nil {
		return nil, err
	}
	if host, port, err := net.SplitHostPort(n.Address); err == nil {
		number, _ := strconv.ParseUint(port, 10, 16)
		move := func(way *pgconn.FallbackConfig) {
			way.Host, way.Port = host, uint16(number)
			if way.TLSConfig != nil {
				way.TLSConfig.ServerName = host
			}
		}
		config.Host, config.Port = host, uint16(number)
		move(&pgconn.FallbackConfig{TLSConfig: config.TLSConfig})
		for _, way := range config.Fallbacks {
			move(way)
		}
	}
	return pgx.ConnectConfig(ctx, config)
}

// Get returns the body at a path.
func (n Node) Get(ctx context.Context, path string) ([]byte, error) {
	return n.Do(ctx, http.MethodGet, path)
}

// Do sends a request without a body, on a connection of its own. As a SQL driver would, it tries
// with and then without TLS if the connection string allows both.
func (n Node) Do(ctx context.Context, method, path string) (body []byte, err error) {
	dsn := n.DSN
	if address, ok := strings.CutPrefix(dsn, "http://"); ok {
		dsn = "postgres://" + address + "?sslmode=disable"
	}
	config, err := pgconn.ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	first := &pgconn.FallbackConfig{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}
	for _, way := range append([]*pgconn.FallbackConfig{first}, config.Fallbacks...) {
		body, err = n.try(ctx, config, way, method, path)
		if _, answered := errors.AsType[*StatusError](err); err == nil || answered {
			break
		}
	}
	return body, err
}

func (n Node) try(ctx context.Context, config *pgconn.Config, way *pgconn.FallbackConfig, method, path string) ([]byte, error) {
	address, scheme, encryption := net.JoinHostPort(way.Host, strconv.Itoa(int(way.Port))), "http://", way.TLSConfig
	if encryption != nil {
		scheme = "https://"
		encryption.ServerName, encryption.NextProtos = "", nil // package http takes the name from the URL
		if cert, key := n.setting("sslcert"), n.setting("sslkey"); cert != "" {
			certificate, err := tls.LoadX509KeyPair(cert, key)
			if err != nil {
				return nil, err
			}
			encryption.Certificates = []tls.Certificate{certificate}
		}
	}
	if n.Address != "" {
		address = n.Address
	}
	request, err := http.NewRequestWithContext(ctx, method, scheme+address+path, nil)
	if err != nil {
		return nil, err
	}
	if encryption == nil {
		request.Host = "localhost" // such a node refuses a name that is not its own, and the DSN may have an alias
	}
	// Unlike SCRAM, HTTP shows the server the password. So it goes only to one that has been verified.
	if verified := encryption != nil && (!encryption.InsecureSkipVerify || encryption.VerifyPeerCertificate != nil); verified && config.Password != "" {
		request.SetBasicAuth(config.User, config.Password)
	}
	response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: encryption}}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = &StatusError{URL: request.URL.String(), Status: response.StatusCode, Body: string(body)}
	}
	return body, err
}

// setting returns a path that the connection string names, in either of its forms. pgx does not
// show the client's certificate in the configuration that it returns.
func (n Node) setting(name string) string {
	_, query, _ := strings.Cut(n.DSN, "?") // url.Parse refuses some lists of hosts
	if options, _ := url.ParseQuery(query); options.Has(name) {
		return options.Get(name)
	}
	for field := range strings.FieldsSeq(n.DSN) {
		if value, ok := strings.CutPrefix(field, name+"="); ok {
			return strings.Trim(value, "'")
		}
	}
	return os.Getenv("PG" + strings.ToUpper(name))
}
