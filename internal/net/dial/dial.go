// Package dial opens a node's outgoing connections. The node makes one Func, and passes it to
// every layer that calls other nodes, so no such layer knows whether there is TLS.
package dial

import (
	"context"
	"crypto/tls"
	"net"

	"ledgerline/internal/base/machine"
	"ledgerline/internal/net/socket"
)

// A Func connects to HOST:PORT.
type Func func(ctx context.Context, address string) (net.Conn, error)

// Dial calls f. A nil Func makes a plain TCP connection.
func (f Func) Dial(ctx context.Context, address string) (net.Conn, error) {
	if f == nil {
		conn, err := machine.Current().Dial(ctx, address)
		return socket.Wrap(conn), err
	}
	return f(ctx, address)
}

// WithTLS returns a Func that completes a TLS handshake on each of f's connections.
func (f Func) WithTLS(configFor func(host string) *tls.Config) Func {
	return func(ctx context.Context, address string) (net.Conn, error) {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		plain, err := f.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		encrypted := tls.Client(plain, configFor(host))
		if err := encrypted.HandshakeContext(ctx); err != nil {
			plain.Close()
			return nil, err
		}
		return abruptClose{encrypted}, nil
	}
}

// abruptClose closes a TLS connection without the closing alert, whose write can block for
// seconds if the peer has stopped reading. The protocols between nodes frame their own messages.
type abruptClose struct{ *tls.Conn }

func (c abruptClose) Close() error { return c.NetConn().Close() }
