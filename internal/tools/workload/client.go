package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/rpc"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/tools/workload/orders"
)

const (
	// clientThreads is few, because idle threads spin in search of work, which
	// costs more than the work. A client also leaves half of the cores alone. For
	// more traffic, run more processes.
	clientThreads = 2

	// connectingAtOnce bounds the connections that a client opens together.
	connectingAtOnce = 8

	// poolTimeout bounds the time to open them all. The rest open when they are first used.
	poolTimeout = 5 * time.Second

	// maxAdoptedReads bounds the rows that the servers read when every client
	// scans the table for its share.
	maxAdoptedReads = 2_000_000_000

	// probedInserts is how many ids show whether a share has ever had traffic.
	probedInserts = 16

	// fetchBatch bounds the orders that one statement asks for.
	fetchBatch = 200
)

// The first byte on a connection to a client says what the caller wants.
const (
	wantsControl = 's'
	wantsEcho    = 'e'
)

var errNoShare = errors.New("it has no share")

// A client sends one share of the traffic, and remembers what became of it.
type client struct {
	ctx     context.Context
	dsns    []string
	floor   string // its address, if there is one
	alarm   *alarm
	backlog chan request

	overflow []string     // nodes that get half of the connections, if there are any
	near     chan request // reaches the free connections of the other half; nil without overflow

	mu      sync.Mutex
	share   Share
	model   *orders.Model // nil until the share is known
	senders int
	watched []string
	current *phase
}

// A Session is a client as one coordinator sees it, by package rpc.
type Session struct {
	*client
	phases map[int]*phase // by number; guarded by mu
}

// A Share names a part of a loaded table.
type Share struct{ Seed, Rows, Part, Parts int64 }

// An Assignment is a client's part in a run.
type Assignment struct {
	Share
	Used        bool // the table may have changed since the load
	Connections int
	Watched     []string // the nodes whose metrics it reads
}

// ServeClient makes this process a client of the given nodes until ctx ends. It takes commands
// from the coordinator that connected last, and sends traffic only while that is connected.
// The nodes of overflow get requests only while all its connections to those of dsns are busy.
// floor is the address of a server of package floor, or "".
func ServeClient(ctx context.Context, listener net.Listener, dsns, overflow []string, floor string) error {
	runtime.GOMAXPROCS(min(clientThreads, (runtime.GOMAXPROCS(0)+1)/2))
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	alarm, err := newAlarm()
	if err != nil {
		return err
	}
	defer alarm.Close()
	c := &client{ctx: ctx, dsns: dsns, floor: floor, alarm: alarm, backlog: make(chan request, maxBacklog)}
	if len(overflow) > 0 {
		c.overflow, c.near = overflow, make(chan request)
	}
	go c.monitor()
	var control sync.Mutex
	var coordinator net.Conn
	for {
		conn, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		go func() {
			defer conn.Close()
			var wants [1]byte
			_, _ = conn.Read(wants[:])
			switch wants[0] {
			case wantsEcho:
				echo(conn)
			case wantsControl:
				control.Lock()
				if coordinator != nil {
					_ = coordinator.Close()
				}
				coordinator = conn
				control.Unlock()
				c.serveCoordinator(conn)
			}
		}()
	}
}

func (c *client) serveCoordinator(conn io.ReadWriteCloser) {
	s := &Session{client: c, phases: make(map[int]*phase)}
	server := rpc.NewServer()
	if server.Register(s) == nil {
		server.ServeConn(conn)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range s.phases {
		p.end()
		p.abandoned.Store(true)
	}
}

// Assign makes the client's connections, and says whether it knows its share.
// If not, Adopt must follow.
func (s *Session) Assign(a Assignment, known *bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a.Share != s.share || !a.Used {
		s.share, s.model = a.Share, nil
	}
	if !a.Used {
		model, err := s.newModel()
		if err != nil {
			return err
		}
		s.model = model
	}
	s.watched, *known = a.Watched, s.model != nil

	for ; s.senders > a.Connections; s.senders-- {
		s.backlog <- request{}
	}
	var group errgroup.Group
	group.SetLimit(connectingAtOnce)
	ctx, cancel := context.WithTimeout(s.ctx, poolTimeout)
	defer cancel()
	for ; s.senders < a.Connections; s.senders++ {
		sender := &sender{dsns: s.dsns, node: int(a.Part)*a.Connections + s.senders, random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
		sender.floorAddress = s.floor
		if s.senders%2 == 0 {
			sender.near = s.near
		} else if s.overflow != nil {
			sender.dsns = s.overflow
		}
		if s.overflow != nil {
			sender.node /= 2 // so that each half reaches all its nodes
		}
		group.Go(func() error {
			err := sender.connect(ctx)
			go s.work(sender)
			if ctx.Err() != nil {
				return nil
			}
			return err
		})
	}
	return group.Wait()
}

func (c *client) newModel() (*orders.Model, error) {
	share, err := orders.NewData(c.share.Seed, c.share.Rows).Share(c.share.Part, c.share.Parts)
	if err != nil {
		return nil, err
	}
	return orders.NewModel(share), nil
}

// Adopt initialises the model from what earlier runs have written to the share. Where that
// costs too much, a client can join late only if its share has had no traffic.
func (s *Session) Adopt(struct{}, *struct{}) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	model, err := s.newModel()
	if err != nil {
		return err
	}
	if model.Rows*model.Parts <= maxAdoptedReads {
		err = model.Adopt(s.scan(model.Share))
	} else {
		err = s.fetch("", model.FirstInserts(probedInserts))(func(*orders.Order) error {
			return errors.New("it does not know what was written to its share, and the table is too large to read")
		})
	}
	if err == nil {
		err = model.AdoptCommon(s.fetch("", model.Common))
	}
	if err == nil {
		s.model = model
	}
	return err
}

// scan reads a whole share.
func (c *client) scan(share *orders.Share) orders.Scan {
	return c.query("", fmt.Sprintf("seller_id %% %d = %d", share.Parts, share.Part))
}

// fetch reads some orders by key.
func (c *client) fetch(snapshot string, ids []int64) orders.Scan {
	var conditions []string
	for ; len(ids) > 0; ids = ids[min(len(ids), fetchBatch):] {
		conditions = append(conditions, "order_id IN ("+list(ids[:min(len(ids), fetchBatch)])+")")
	}
	return c.query(snapshot, conditions...)
}

func list(ids []int64) string {
	texts := make([]string, len(ids))
	for i, id := range ids {
		texts[i] = strconv.FormatInt(id, 10)
	}
	return strings.Join(texts, ", ")
}

// query reads the orders of each condition in turn, at a snapshot as connectAt takes it.
func (c *client) query(snapshot string, conditions ...string) orders.Scan {
	return func(visit func(*orders.Order) error) error {
		first := rand.IntN(len(c.dsns))
		conn, err := connectAt(c.ctx, slices.Concat(c.dsns[first:], c.dsns[:first]), snapshot)
		if err != nil {
			return err
		}
		defer conn.Close(c.ctx)
		var order orders.Order
		for i := 0; i < len(conditions) && err == nil; i++ {
			result := conn.PgConn().ExecParams(c.ctx, "SELECT "+orders.Columns+" FROM orders WHERE "+conditions[i], nil, nil, nil, allBinary)
			err = eachRow(result, func(row [][]byte) (err error) {
				if order, err = decodeOrder(row); err != nil {
					return err
				}
				return visit(&order)
			})
		}
		return err
	}
}
