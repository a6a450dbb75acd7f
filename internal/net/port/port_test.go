package port

import (
	"io"
	"net"
	"testing"

	"ledgerline/internal/net/transport"
)

func TestEachProtocolGetsItsConnectionsWhole(t *testing.T) {
	p, err := Listen("127.0.0.1:0", nil, 8, 1000)
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	for opening, protocol := range map[string]Protocol{
		"\x00\x00\x00\x08\x04\xd2\x16\x2f": SQL,
		"\x7f garbage":                     SQL,
		transport.Magic:                    Peer,
		"PRI * HTTP/2.0":                   GRPC,
		"POST /raft HTTP/1.1":              HTTP,
		"GET /ready HTTP/1.1":              HTTP,
	} {
		l := p.Listener(protocol)
		client, err := net.Dial("tcp", p.Address().String())
		if err != nil {
			t.Fatal(err)
		}
		for i := range len(opening) {
			client.Write([]byte{opening[i]})
		}
		client.Close()
		server, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := io.ReadAll(server); string(got) != opening {
			t.Errorf("sent %q, got %q", opening, got)
		}
		server.Close()
		l.Close() // so that a connection routed wrongly is not accepted later
	}
}
