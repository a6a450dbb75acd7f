package node

import (
	"net"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline/internal/pgerr"
	"ledgerline/internal/port"
)

// refusalTimeout bounds the conversation with a client that is turned away.
const refusalTimeout = 5 * time.Second

var (
	errStarting = pgerr.New(pgerr.CannotConnectNow, "the database system is starting up")
	errBehind   = pgerr.New(pgerr.CannotConnectNow, "the node serves SQL, but is still catching up")
	errLeaving  = pgerr.New(pgerr.CannotConnectNow, "the database system is shutting down")
	errNoRoom   = pgerr.New(pgerr.DiskFull, "the database system is waiting for disk space, to start up")
)

// turnClientsAway tells new SQL clients that the node is starting or stopping, as
// PostgreSQL does, until something else listens for them.
func (n *node) turnClientsAway() { go refuseClients(n.port.Listener(port.SQL), n.whyClosed) }

func refuseClients(l net.Listener, why func() *pgerr.Error) {
	for {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		go refuseClient(conn, why())
	}
}

func refuseClient(conn net.Conn, why *pgerr.Error) {
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(refusalTimeout))
	client := pgproto3.NewBackend(conn, conn)
	for {
		switch message, _ := client.ReceiveStartupMessage(); message.(type) {
		case *pgproto3.SSLRequest, *pgproto3.GSSEncRequest:
			conn.Write([]byte{'N'})
		default:
			client.Send(&pgproto3.ErrorResponse{Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: string(why.Code), Message: why.Message})
			client.Flush()
			return
		}
	}
}
