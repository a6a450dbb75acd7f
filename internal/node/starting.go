package node

import (
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/net/port"
	"ledgerline/internal/sql/pgwire"
)

var (
	errStarting    = pgerr.New(pgerr.CannotConnectNow, "the database system is starting up")
	errUnjoined    = pgerr.New(pgerr.CannotConnectNow, `the database system is starting up: this node waits to join its cluster, or for "ledgerline init" to found one`)
	errBehind      = pgerr.New(pgerr.CannotConnectNow, "the node serves SQL, but is still catching up")
	errLeaving     = pgerr.New(pgerr.CannotConnectNow, "the database system is shutting down")
	errNoDiskSpace = pgerr.New(pgerr.DiskFull, "the database system is waiting for disk space, to start up")
)

// turnClientsAway tells new SQL clients that the node is starting or stopping, as
// PostgreSQL does, until something else listens for them.
func (n *node) turnClientsAway() {
	go pgwire.Refuse(n.port.Listener(port.SQL), n.credentials, n.budget.logins(), n.whyClosed)
}
