package wire

import (
	"encoding/binary"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/tools/testcluster"
)

func startNode(t *testing.T) *testcluster.Node {
	t.Parallel()
	return testcluster.Start(t, testcluster.Options{Nodes: 1}).Nodes[0]
}

// A rawClient sends whatever it is told to, and describes what comes back.
type rawClient struct {
	t        *testing.T
	socket   *net.TCPConn
	frontend *pgproto3.Frontend
	key      pgproto3.CancelRequest
}

func dial(t *testing.T, node *testcluster.Node) *rawClient {
	t.Helper()
	socket, err := net.Dial("tcp", strings.TrimPrefix(node.HTTP, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(testcluster.WaitTimeout))
	return &rawClient{t: t, socket: socket.(*net.TCPConn), frontend: pgproto3.NewFrontend(socket, socket)}
}

func startup(version uint32, parameters ...string) *pgproto3.StartupMessage {
	message := &pgproto3.StartupMessage{ProtocolVersion: version, Parameters: map[string]string{"user": "ledgerline", "database": "ledgerline"}}
	for i := 0; i < len(parameters); i += 2 {
		message.Parameters[parameters[i]] = parameters[i+1]
	}
	return message
}

func connect(t *testing.T, node *testcluster.Node) *rawClient {
	t.Helper()
	c := dial(t, node)
	c.exchange("AuthenticationOk BackendKeyData Ready(I)", startup(pgproto3.ProtocolVersion30))
	return c
}

// raw is bytes that are sent as they are.
type raw string

func (r raw) Encode(dst []byte) ([]byte, error) { return append(dst, r...), nil }

// framed returns a well-framed message with any body.
func framed(kind byte, body string) raw {
	return raw(binary.BigEndian.AppendUint32([]byte{kind}, uint32(4+len(body)))) + raw(body)
}

type message interface{ Encode([]byte) ([]byte, error) }

func encode(messages ...message) (encoded []byte) {
	for _, m := range messages {
		encoded, _ = m.Encode(encoded)
	}
	return encoded
}

func (c *rawClient) send(messages ...message) {
	c.t.Helper()
	if _, err := c.socket.Write(encode(messages...)); err != nil {
		c.t.Fatal(err)
	}
}

// exchange sends messages, and checks that the next ones received are as described.
func (c *rawClient) exchange(want string, messages ...message) {
	c.t.Helper()
	c.send(messages...)
	var got []string
	for _, wanted := range strings.Fields(want) {
		got = append(got, c.receive())
		if got[len(got)-1] != wanted {
			c.t.Fatalf("got  %s\nwant %s", strings.Join(got, " "), want)
		}
	}
}

// receive describes the next message in one word. It skips parameter reports.
func (c *rawClient) receive() string {
	received, err := c.frontend.Receive()
	if timeout, ok := err.(net.Error); ok && timeout.Timeout() {
		return "Silence"
	} else if err != nil {
		return "Closed"
	}
	switch m := received.(type) {
	case *pgproto3.ParameterStatus:
		return c.receive()
	case *pgproto3.BackendKeyData:
		c.key = pgproto3.CancelRequest{ProcessID: m.ProcessID, SecretKey: m.SecretKey}
	case *pgproto3.ReadyForQuery:
		return fmt.Sprintf("Ready(%c)", m.TxStatus)
	case *pgproto3.ErrorResponse:
		return fmt.Sprintf("%s(%s)", m.Severity, m.Code)
	case *pgproto3.NoticeResponse:
		return m.Severity
	case *pgproto3.CommandComplete:
		return strings.ReplaceAll(string(m.CommandTag), " ", "_")
	case *pgproto3.ParameterDescription:
		return "Parameters" + strings.ReplaceAll(fmt.Sprint(m.ParameterOIDs), " ", ",")
	case *pgproto3.DataRow:
		return "Row" + strings.ReplaceAll(fmt.Sprintf("%q", m.Values), " ", ",")
	}
	return strings.TrimPrefix(fmt.Sprintf("%T", received), "*pgproto3.")
}

func query(text string) message       { return &pgproto3.Query{String: text} }
func parse(name, text string) message { return &pgproto3.Parse{Name: name, Query: text} }

func bind(portal, statement string, arguments ...string) *pgproto3.Bind {
	message := &pgproto3.Bind{DestinationPortal: portal, PreparedStatement: statement}
	for _, argument := range arguments {
		message.Parameters = append(message.Parameters, []byte(argument))
	}
	return message
}

func execute(portal string, maxRows uint32) message {
	return &pgproto3.Execute{Portal: portal, MaxRows: maxRows}
}

var (
	sync  = &pgproto3.Sync{}
	flush = &pgproto3.Flush{}
)
