package main

import (
	"bytes"
	"net"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/supervisor"
)

const (
	chunkBytes = 64 << 10
	// maxChunks bounds what is on its way in one direction of a connection.
	maxChunks = 1024
)

// separate has the nodes reach each other through relays, which delay every byte.
// Clients still connect directly. The relays last as long as the process.
func separate(nodes []*supervisor.Node, delay time.Duration) error {
	var relays []string
	for _, node := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		address := strings.TrimPrefix(node.HTTP, "http://")
		relays = append(relays, listener.Addr().String())
		go relay(listener, address, delay)
		// Datagrams would pass the relays by. A node whose port for them is taken uses TCP alone.
		if datagrams, err := net.ListenPacket("udp", address); err == nil {
			go discard(datagrams)
		}
	}
	for i, node := range nodes {
		node.Argv[slices.Index(node.Argv, "--join")+1] = strings.Join(relays, ",")
		node.Argv = append(node.Argv, "--advertise", relays[i])
	}
	return nil
}

func discard(datagrams net.PacketConn) {
	for err := error(nil); err == nil; {
		_, _, err = datagrams.ReadFrom(make([]byte, 1))
	}
}

func relay(listener net.Listener, target string, delay time.Duration) {
	for {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		callee, err := net.Dial("tcp", target)
		if err != nil {
			caller.Close()
			continue
		}
		go carry(caller, callee, delay)
		go carry(callee, caller, delay)
	}
}

// carry copies one direction of a connection, late.
func carry(from, to net.Conn, delay time.Duration) {
	type chunk struct {
		due  time.Time
		data []byte
	}
	chunks := make(chan chunk, maxChunks)
	defer close(chunks)
	go func() {
		defer to.Close()
		for c := range chunks {
			time.Sleep(time.Until(c.due))
			_, _ = to.Write(c.data) // the other direction's read fails too, and ends both
		}
	}()
	for buffer := make([]byte, chunkBytes); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		chunks <- chunk{time.Now().Add(delay), bytes.Clone(buffer[:n])}
	}
}
