// Package floor is a server that sends the Tallow mix's messages and syncs its log, and does nothing else: it has no
// SQL, storage, locks or time quorum. What it takes on a fleet is the least that those machines and their network allow.
//
// Every machine runs one. A statement calls as many leaders, drawn at random, as it would touch shards of a table with
// two indexes. A leader answers a write once two of the three machines of its pool have synced it.
//
// The database is judged against this server, so any work that is added here makes those marks easier.
package floor

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"time"
)

// A Statement is one round trip between a client and its server.
type Statement byte

// The statements.
const (
	ByKey Statement = iota
	BySeller
	Insert
	Update
	Delete
	Begin
	Lock
	Commit // of a block that has locked two rows

	fromPeer // begins a link, in place of a statement
)

// The bytes of a message with and without a row.
const rowBytes, smallBytes = 170, 40

const (
	poolSize      = 3
	sellerRows    = 10
	redialPause   = 200 * time.Millisecond
	maxReplyBytes = sellerRows * rowBytes
)

// A cost is what a statement does, in this order.
type cost struct{ reads, fetches, prepares, replyBytes int }

var costs = [...]cost{
	ByKey:    {reads: 1, replyBytes: rowBytes},
	BySeller: {reads: 1, fetches: sellerRows, replyBytes: maxReplyBytes},
	Insert:   {prepares: 3, replyBytes: smallBytes},
	Update:   {prepares: 1, replyBytes: smallBytes},
	Delete:   {reads: 1, prepares: 3, replyBytes: smallBytes},
	Begin:    {replyBytes: smallBytes},
	Lock:     {reads: 1, replyBytes: smallBytes},
	Commit:   {prepares: 2, replyBytes: smallBytes},
}

// zeros is the content of every message.
var zeros [maxReplyBytes]byte

// Config says where a server stands in its fleet.
type Config struct {
	Servers []string // the addresses of all, in the same order everywhere
	Index   int      // of this one
	Dir     string   // for its log
}

type server struct {
	Config
	log    *groupLog
	links  []*link       // by index; nil for this server
	linked chan struct{} // closed when links is complete
}

// Serve serves until ctx ends or the log fails. It answers once it has reached every other server, and
// does not outlast the loss of one: statements that need that server are never answered.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	defer listener.Close()
	if len(config.Servers) < poolSize || config.Index < 0 || config.Index >= len(config.Servers) {
		return errors.New("a floor needs at least three servers, and the index of one of them")
	}
	log, err := openLog(config.Dir)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := &server{Config: config, log: log, links: make([]*link, len(config.Servers)), linked: make(chan struct{})}
	go s.linkAll(ctx)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go s.serveConn(ctx, conn)
		}
	}()
	return log.run(ctx)
}

func (s *server) linkAll(ctx context.Context) {
	for i, address := range s.Servers {
		for i != s.Index && s.links[i] == nil {
			if ctx.Err() != nil {
				return
			} else if c, err := Dial(ctx, address); err != nil || c.request(fromPeer) != nil {
				time.Sleep(redialPause)
			} else {
				s.links[i] = newLink(ctx, c.Conn)
				go s.links[i].receive(s)
			}
		}
	}
	close(s.linked)
}

func (s *server) serveConn(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	for request := make([]byte, smallBytes); ; {
		if _, err := io.ReadFull(conn, request); err != nil || Statement(request[0]) > fromPeer {
			return
		} else if Statement(request[0]) == fromPeer {
			newLink(ctx, conn).receive(s)
			return
		}
		<-s.linked
		c := costs[request[0]]
		s.callLeaders(read, c.reads)
		s.callLeaders(read, c.fetches)
		for _, leader := range s.callLeaders(prepare, c.prepares) {
			if c.prepares > 1 {
				leader.send(outcome, 0, nil)
			}
		}
		_, _ = conn.Write(zeros[:c.replyBytes]) // If this fails, so does the next read.
	}
}

// callLeaders calls so many leaders at once, and returns the links to those on other machines.
func (s *server) callLeaders(k kind, count int) (called []*link) {
	if count == 0 {
		return nil
	}
	answers := make(chan struct{}, count)
	for range count {
		if leader := s.links[rand.IntN(len(s.links))]; leader != nil {
			leader.send(k, 0, answers)
			called = append(called, leader)
		} else if k == prepare {
			go s.replicate(func() { answers <- struct{}{} })
		} else {
			answers <- struct{}{}
		}
	}
	for range count {
		<-answers
	}
	return called
}

// replicate calls then once a majority of this machine's pool has synced an entry.
func (s *server) replicate(then func()) {
	<-s.linked
	synced, first := make(chan struct{}, poolSize), min(s.Index-s.Index%poolSize, len(s.links)-poolSize)
	for _, follower := range s.links[first : first+poolSize] {
		if follower != nil {
			follower.send(entry, 0, synced)
		}
	}
	s.log.append(func() { synced <- struct{}{} })
	for range poolSize/2 + 1 {
		<-synced
	}
	then()
}

// A Conn is a client's connection to a server.
type Conn struct {
	net.Conn
	buffer [maxReplyBytes]byte
}

// Dial connects to a server.
func Dial(ctx context.Context, address string) (*Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return &Conn{Conn: conn}, nil
}

// Execute sends the statements one after another, and waits for the answer to each.
func (c *Conn) Execute(statements ...Statement) error {
	for _, statement := range statements {
		if err := c.request(statement); err != nil {
			return err
		}
		if _, err := io.ReadFull(c, c.buffer[:costs[statement].replyBytes]); err != nil {
			return err
		}
	}
	return nil
}

func (c *Conn) request(statement Statement) error {
	c.buffer[0] = byte(statement)
	_, err := c.Write(c.buffer[:smallBytes])
	return err
}
