package socket

import (
	"net"
	"net/netip"
	"syscall"
)

// receiveBufferBytes is asked of the kernel, which may give less. Datagrams are
// dropped if it fills while the process is busy with something else.
const receiveBufferBytes = 4 << 20

// Datagrams is a UDP socket. One goroutine at a time receives, and any may send.
type Datagrams struct {
	conn   *net.UDPConn
	raw    syscall.RawConn
	sixes  bool // it takes addresses in the form of IPv6
	in     transfer
	waited bool
}

// ListenDatagrams opens a socket at an address.
func ListenDatagrams(address netip.AddrPort) (*Datagrams, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	_ = conn.SetReadBuffer(receiveBufferBytes) // any size will do
	d := &Datagrams{conn: conn, sixes: conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Is6()}
	d.raw, _ = conn.SyscallConn() // it fails only for a nil connection
	d.in.step = func(descriptor uintptr) bool {
		d.in.n, d.in.err = read(descriptor, d.in.data)
		d.waited = d.waited || d.in.err == syscall.EAGAIN
		return d.in.err != syscall.EAGAIN
	}
	return d, nil
}

// Port returns the port that the socket is bound to.
func (d *Datagrams) Port() uint16 { return uint16(d.conn.LocalAddr().(*net.UDPAddr).Port) }

// Close ends a Receive that is under way.
func (d *Datagrams) Close() error { return d.conn.Close() }

// Receive returns the next datagram, cut to the size of buffer, and whether it
// had to be waited for. It fails only once the socket is closed.
func (d *Datagrams) Receive(buffer []byte) (datagram []byte, waited bool, err error) {
	for d.in.data, d.waited = buffer, false; ; {
		if err := d.raw.Read(d.in.step); err != nil {
			return nil, false, err
		}
		if d.in.err == nil {
			return buffer[:d.in.n], d.waited, nil
		}
	}
}

// A Route sends datagrams to one address, for one goroutine at a time.
type Route struct {
	raw  syscall.RawConn
	step func(descriptor uintptr)
	data []byte
	err  error
}

// RouteTo returns a route from this socket, or nil if it cannot reach such an address.
func (d *Datagrams) RouteTo(address netip.AddrPort) *Route {
	ip := address.Addr().Unmap()
	if d.sixes {
		ip = netip.AddrFrom16(ip.As16())
	} else if !ip.Is4() {
		return nil
	}
	r, to := &Route{raw: d.raw}, newDestination(netip.AddrPortFrom(ip, address.Port()))
	r.step = func(descriptor uintptr) { r.err = to.write(descriptor, r.data) }
	return r
}

// Send reports whether the kernel took the datagram. It never waits.
func (r *Route) Send(datagram []byte) bool {
	r.data = datagram
	return r.raw.Control(r.step) == nil && r.err == nil
}
