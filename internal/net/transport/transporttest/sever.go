package transporttest

import (
	"context"
	"net"

	"ledgerline/internal/base"
	"ledgerline/internal/net/dial"
)

// Sever loses all that one node writes on the sockets that it has opened to another, or ends that. It needs Detours.
func (n *Network) Sever(from, to base.NodeID, severed bool) {
	if severed {
		n.severed.Store([2]base.NodeID{from, to}, nil)
	} else {
		n.severed.Delete([2]base.NodeID{from, to})
	}
}

func (n *Network) severableDial(from base.NodeID) dial.Func {
	return func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dial.Func(nil).Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		c := &severableConn{Conn: conn, network: n, ends: [2]base.NodeID{from}}
		n.mu.RLock()
		defer n.mu.RUnlock()
		for id := range n.addresses {
			if n.addresses[id] == address {
				c.ends[1] = id
			}
		}
		return c, nil
	}
}

// A severableConn never recovers once it has lost a write.
type severableConn struct {
	net.Conn
	network *Network
	ends    [2]base.NodeID
	lost    bool
}

func (c *severableConn) Write(p []byte) (int, error) {
	if _, severed := c.network.severed.Load(c.ends); severed || c.lost {
		c.lost = true
		return len(p), nil
	}
	return c.Conn.Write(p)
}
