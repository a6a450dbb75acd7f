package backfill

import (
	"context"
	"errors"
	"slices"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/spool"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

// pageBytes is about the most that one pull brings. Pulls are calls: among
// hundreds of nodes each pair has a few kilobytes to exchange, and a connection
// of their own would cost more than they do. A page is small enough that the
// traffic's calls do not wait long behind it.
const pageBytes = 128 << 10

// pullPatience outlasts a slow first contact, but not a partition.
const pullPatience = 5 * time.Second

var (
	errCorruptBlock = errors.New("a block of entries failed its checksum")
	errRescanned    = errors.New("the node has scanned again since the page before")
)

// A pullRequest asks a node for the next page of one destination's blocks from
// some shards, which it scans first if it has not.
type pullRequest struct {
	Job         jobID
	Sources     []store.ShardID
	Destination store.ShardID
	After       bookmark
	// Companions are the caller's other destinations. Each gets all its blocks
	// too, if they fit in what is left of SpareBytes.
	Companions []store.ShardID
	SpareBytes int
}

func (r *pullRequest) Wire(c *wire.Codec) {
	r.Job.Wire(c)
	wire.Slice(c, &r.Sources, wire.Uint[store.ShardID])
	wire.Uint(c, &r.Destination)
	r.After.Wire(c)
	wire.Slice(c, &r.Companions, wire.Uint[store.ShardID])
	wire.Int(c, &r.SpareBytes)
}

// A bookmark is a place among the blocks. The zero one is the start.
type bookmark struct {
	Blocks  int
	Edition uint64 // see job
}

func (b *bookmark) Wire(c *wire.Codec) {
	wire.Int(c, &b.Blocks)
	wire.Uint(c, &b.Edition)
}

// A page is some of a destination's blocks.
type page struct {
	Destination store.ShardID
	Blocks      []block
	Next        *bookmark // nil on the last page

	contact bool // it came in answer to a first call; not sent
}

func (p *page) Wire(c *wire.Codec) {
	wire.Uint(c, &p.Destination)
	wire.Messages(c, &p.Blocks)
	wire.Optional(c, &p.Next)
}

type block struct {
	Data     []byte
	Checksum uint32
}

func (b *block) Wire(c *wire.Codec) {
	c.Bytes(&b.Data)
	wire.Uint(c, &b.Checksum)
}

// A pullReply has the destination's page, and those of some of its companions.
type pullReply struct {
	Page       page
	Companions []page
}

func (r *pullReply) Wire(c *wire.Codec) {
	r.Page.Wire(c)
	wire.Messages(c, &r.Companions)
}

// An exchange is a node's first pull from another, made for all its destinations.
type exchange struct {
	sources []store.ShardID
	done    chan struct{}
	pages   map[store.ShardID]*page // not yet taken; under job.mu
}

// firstPage returns the first page of a destination's blocks on a node. The
// first destination to ask that node asks for the others too. So two nodes
// exchange one call if they have little for each other, and full pages if not.
func (j *job) firstPage(ctx context.Context, node transport.NodeID, request pullRequest) (*page, error) {
	j.mu.Lock()
	e, asked := j.exchanges[node]
	if !asked {
		e = &exchange{sources: request.Sources, done: make(chan struct{}), pages: make(map[store.ShardID]*page)}
		j.exchanges[node] = e
		defer close(e.done)
		for id, t := range j.tasks {
			if id.step.gathers() && id.shard != request.Destination && !t.ended() {
				request.Companions = append(request.Companions, id.shard)
			}
		}
	}
	j.mu.Unlock()
	if asked && slices.Equal(e.sources, request.Sources) {
		select {
		case <-e.done:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		j.mu.Lock()
		p := e.pages[request.Destination]
		delete(e.pages, request.Destination)
		j.mu.Unlock()
		if p != nil {
			return p, nil
		}
	}
	reply, err := j.pull(ctx, node, &request)
	if err != nil {
		return nil, err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, p := range reply.Companions {
		e.pages[p.Destination] = &p
	}
	reply.Page.contact = true
	return &reply.Page, nil
}

// call insists on a node for as long as the owner hears from it, up to
// pullPatience. Of all the pairs in a large cluster some will have a hiccup,
// and giving up means another scan.
func (j *job) call(ctx context.Context, node transport.NodeID, request *pullRequest) (*pullReply, error) {
	for began := time.Now(); ; sleep(ctx, retryPause) {
		reply, err := pullMethod.Call(ctx, j.service.config.Transport, node, request)
		unreachable := errors.Is(err, transport.ErrNotSent) || errors.Is(err, transport.ErrLost)
		if silent := j.silent.Load(); !unreachable || silent != nil && slices.Contains(*silent, node) || time.Since(began) > pullPatience {
			return reply, err
		}
	}
}

func (j *job) pull(ctx context.Context, node transport.NodeID, request *pullRequest) (*pullReply, error) {
	reply, err := j.call(ctx, node, request)
	if err != nil || node == j.service.config.Transport.Self() {
		return reply, err
	}
	j.pulls.Add(1)
	for _, p := range append([]page{reply.Page}, reply.Companions...) {
		for _, b := range p.Blocks {
			if spool.Checksum(b.Data) != b.Checksum {
				return nil, errCorruptBlock
			}
			j.pulledBytes.Add(int64(len(b.Data)))
		}
	}
	return reply, nil
}

// handlePull is not paced: its caller is.
func (s *Service) handlePull(ctx context.Context, _ transport.NodeID, request *pullRequest) (*pullReply, error) {
	j := s.find(request.Job)
	if j == nil {
		return nil, errNoJob
	}
	if request.After.Blocks > 0 && request.After.Edition != j.edition {
		return nil, errRescanned
	}
	scans, err := j.scansOf(ctx, request.Sources)
	if err != nil {
		return nil, err
	}
	reply := new(pullReply)
	if reply.Page, err = j.readPage(scans, request.Destination, request.After.Blocks); err != nil {
		return nil, err
	}
	spare := request.SpareBytes
	for _, companion := range request.Companions {
		size := 0
		for _, scan := range scans {
			size += scan.bytes[companion]
		}
		if size <= spare {
			p, err := j.readPage(scans, companion, 0)
			if err != nil {
				return nil, err
			}
			reply.Companions, spare = append(reply.Companions, p), spare-size
		}
	}
	return reply, nil
}

// scansOf returns the entries of some shards, and starts the scans that it must.
func (j *job) scansOf(ctx context.Context, sources []store.ShardID) ([]*partition, error) {
	wanted := make([]assignment, len(sources))
	for i, source := range sources {
		wanted[i].Shard = source
	}
	tasks, err := j.start(scanStep, wanted, nil)
	if err != nil {
		return nil, err
	}
	scans := make([]*partition, len(tasks))
	for i, t := range tasks {
		if err := t.wait(ctx); err != nil {
			return nil, err
		}
		scans[i] = t.entries
	}
	return scans, nil
}

// readPage returns a destination's blocks after the first few.
func (j *job) readPage(scans []*partition, destination store.ShardID, after int) (page, error) {
	p := page{Destination: destination}
	skip, size := after, 0
	var buffer []byte
	for _, scan := range scans {
		blocks := scan.blocks[destination]
		skipped := min(skip, len(blocks))
		skip -= skipped
		for _, b := range blocks[skipped:] {
			if size >= pageBytes {
				p.Next = &bookmark{Blocks: after + len(p.Blocks), Edition: j.edition}
				return p, nil
			}
			data, err := scan.spool.Get(b, &buffer)
			if err != nil {
				return page{}, err
			}
			buffer = nil // the page keeps it
			p.Blocks, size = append(p.Blocks, block{data, spool.Checksum(data)}), size+len(data)
			fault.Reach("backfill.shuffle")
		}
	}
	return p, nil
}
