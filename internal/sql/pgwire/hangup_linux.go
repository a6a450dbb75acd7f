package pgwire

import "golang.org/x/sys/unix"

// peerClosed is the poll event for a socket whose peer will send nothing more.
const peerClosed = unix.POLLRDHUP
