package pgwire

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/activity"
)

// startupTimeout bounds the time from a connection to its login.
const startupTimeout = 30 * time.Second

// The first word of a startup packet is a protocol version, or one of these.
const (
	cancelRequest = 1234<<16 | 5678
	sslRequest    = 1234<<16 | 5679
	gssRequest    = 1234<<16 | 5680
)

// readStartup reads packets up to the client's startup message, and returns its
// parameters. They are nil if the client came only to cancel a statement.
func (c *conn) readStartup() (map[string]string, error) {
	var answered []uint32
	for {
		packet, err := c.in.nextStartup()
		if err != nil {
			return nil, c.readFailed(err)
		}
		switch code := binary.BigEndian.Uint32(packet); {
		case code == sslRequest && c.server.Credentials != nil && !slices.Contains(answered, code):
			answered = []uint32{sslRequest, gssRequest}
			if err := c.startTLS(); err != nil {
				return nil, err
			}
		case (code == sslRequest || code == gssRequest) && !slices.Contains(answered, code):
			answered = append(answered, code)
			c.out = append(c.out, 'N')
			if err := c.flush(); err != nil {
				return nil, err
			}
		case code == cancelRequest:
			var request pgproto3.CancelRequest
			if request.Decode(packet) == nil {
				c.server.cancel(activity.PID(request.ProcessID), request.SecretKey)
			}
			return nil, nil
		case code>>16 == 3:
			return c.negotiate(packet)
		default:
			return nil, pgerr.New(pgerr.FeatureNotSupported,
				"unsupported frontend protocol %d.%d: server supports 3.0 to 3.0", code>>16, uint16(code))
		}
	}
}

// negotiate decodes a startup message of any version 3.x, and tells a client
// that asked for more than 3.0 what it will get.
func (c *conn) negotiate(packet []byte) (map[string]string, error) {
	newer := binary.BigEndian.Uint32(packet) != pgproto3.ProtocolVersion30
	binary.BigEndian.PutUint32(packet, pgproto3.ProtocolVersion30)
	var startup pgproto3.StartupMessage
	if startup.Decode(packet) != nil {
		return nil, violation("invalid startup packet layout")
	}
	var unknown []string
	for name := range startup.Parameters {
		if strings.HasPrefix(name, "_pq_.") {
			unknown = append(unknown, name)
			delete(startup.Parameters, name)
		}
	}
	if newer || unknown != nil {
		// The field is documented as the minor version, but PostgreSQL sends
		// the whole one, and libpq insists on that.
		c.send(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30, UnrecognizedOptions: unknown})
	}
	if startup.Parameters["user"] == "" {
		return nil, pgerr.New(pgerr.InvalidAuthorization, "no PostgreSQL user name specified in startup packet")
	}
	return startup.Parameters, nil
}
