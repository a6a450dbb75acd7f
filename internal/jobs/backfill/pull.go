package backfill

import (
	"context"
	"errors"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/jobs/backfill/bulk"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/storage/spool"
)

// pageBytes is about the most that one pull returns. Pulls are RPCs on the shared connection:
// among hundreds of nodes each pair has only a few kilobytes to exchange, which cost less than
// opening a connection. A page is small enough that foreground RPCs do not wait long behind it.
const pageBytes = 128 << 10

// extentPageBytes is the same for blocks that stay in their files.
const extentPageBytes = 2 << 20

// maxBlockReaders bounds the pulls that have a block file open.
const maxBlockReaders = 8

// pullRetryTimeout is longer than a slow first connection takes, and shorter than a partition.
const pullRetryTimeout = 5 * time.Second

var (
	errCorruptBlock = errors.New("a block of entries failed its checksum")
	errRescanned    = errors.New("the node has scanned again since the page before")
)

// A pullRequest asks a node for the next page of the entries that some source shards have for one
// destination shard. The node first scans any source that it has not scanned.
type pullRequest struct {
	Job         jobID
	Sources     []base.ShardID
	Destination base.ShardID
	After       pagePosition
	// Others are the other destinations that the caller is loading. The reply includes all the
	// blocks of each one that fits in what is left of SpareBytes.
	Others     []base.ShardID
	SpareBytes int
	MayFeed    bool // the caller would rather open a feed for a large destination
}

func (r *pullRequest) Wire(c *wire.Codec) {
	r.Job.Wire(c)
	wire.Slice(c, &r.Sources, wire.Uint[base.ShardID])
	wire.Uint(c, &r.Destination)
	r.After.Wire(c)
	wire.Slice(c, &r.Others, wire.Uint[base.ShardID])
	wire.Int(c, &r.SpareBytes)
	if c.Since(wire.V7, r.MayFeed) {
		c.Bool(&r.MayFeed)
	}
}

// A pagePosition says where among a destination's blocks a page starts. The zero value is the first block.
type pagePosition struct {
	Blocks      int
	Incarnation uint64 // see localWork
}

func (b *pagePosition) Wire(c *wire.Codec) {
	wire.Int(c, &b.Blocks)
	wire.Uint(c, &b.Incarnation)
}

// A page is some of a destination's blocks.
type page struct {
	Destination base.ShardID
	Blocks      []block
	Next        *pagePosition // nil on the last page
	NeedsFeed   bool          // the page is empty, because the destination is large: see feed.go

	// These fields are not sent.
	firstCall bool          // it answered the first call to a node, which costs firstCallCost
	extents   []bulk.Extent // more blocks, in this node's files
	feed      *bulk.Feed    // if set, the blocks are to be read from it, and receipts told of that
	receipts  chan<- bulk.Receipt
}

func (p *page) Wire(c *wire.Codec) {
	wire.Uint(c, &p.Destination)
	wire.Messages(c, &p.Blocks)
	wire.Optional(c, &p.Next)
	if c.Since(wire.V7, p.NeedsFeed) {
		c.Bool(&p.NeedsFeed)
	}
}

type block struct {
	Data     []byte
	Checksum uint32
}

func (b *block) Wire(c *wire.Codec) {
	c.Bytes(&b.Data)
	wire.Uint(c, &b.Checksum)
}

// A pullReply has the destination's page, and the pages of some of the other destinations.
type pullReply struct {
	Page   page
	Others []page
}

func (r *pullReply) Wire(c *wire.Codec) {
	r.Page.Wire(c)
	wire.Messages(c, &r.Others)
}

// An exchange is a node's first pull from another, made for all its destinations.
type exchange struct {
	sources []base.ShardID
	done    chan struct{}
	pages   map[base.ShardID]*page // not yet taken; under localWork.mu
}

// firstPage returns the first page of a destination's blocks on a node. The
// first destination to ask that node asks for the others too. So two nodes
// exchange one call if they have little for each other, and full pages if not.
func (local *localWork) firstPage(ctx context.Context, node base.NodeID, request pullRequest) (*page, error) {
	local.mu.Lock()
	e, asked := local.exchanges[node]
	if !asked {
		e = &exchange{sources: request.Sources, done: make(chan struct{}), pages: make(map[base.ShardID]*page)}
		local.exchanges[node] = e
		defer close(e.done)
		for id, t := range local.tasks {
			if id.kind.gathers() && id.shard != request.Destination && !t.ended() {
				request.Others = append(request.Others, id.shard)
			}
		}
	}
	local.mu.Unlock()
	if asked && slices.Equal(e.sources, request.Sources) {
		select {
		case <-e.done:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		local.mu.Lock()
		p := e.pages[request.Destination]
		delete(e.pages, request.Destination)
		local.mu.Unlock()
		if p != nil {
			return p, nil
		}
	}
	reply, err := local.pull(ctx, node, &request)
	if err != nil {
		return nil, err
	}
	local.mu.Lock()
	defer local.mu.Unlock()
	for _, p := range reply.Others {
		e.pages[p.Destination] = &p
	}
	reply.Page.firstCall = true
	return &reply.Page, nil
}

// isUnreachable reports whether the dispatcher's last poll of a node has failed.
func (local *localWork) isUnreachable(node base.NodeID) bool {
	silent := local.unreachable.Load()
	return silent != nil && slices.Contains(*silent, node)
}

// call sends a pull, and retries it for up to pullRetryTimeout while the dispatcher can reach that
// node. Among all the pairs of a large cluster some will lose a call, and giving up costs another
// scan.
func (local *localWork) call(ctx context.Context, node base.NodeID, request *pullRequest) (*pullReply, error) {
	for began := time.Now(); ; async.Sleep(ctx, retryPause) {
		reply, err := pullMethod.Call(ctx, local.service.config.Transport, node, request)
		unreachable := errors.Is(err, transport.ErrNotSent) || errors.Is(err, transport.ErrLost)
		if !unreachable || ctx.Err() != nil || local.isUnreachable(node) || time.Since(began) > pullRetryTimeout {
			return reply, err
		}
	}
}

func (local *localWork) pull(ctx context.Context, node base.NodeID, request *pullRequest) (*pullReply, error) {
	reply, err := local.call(ctx, node, request)
	if err != nil || node == local.service.config.Transport.Self() {
		return reply, err
	}
	local.pulls.Add(1)
	for _, p := range append([]page{reply.Page}, reply.Others...) {
		for _, b := range p.Blocks {
			if spool.Checksum(b.Data) != b.Checksum {
				return nil, errCorruptBlock
			}
			local.pulledBytes.Add(int64(len(b.Data)))
		}
	}
	return reply, nil
}

// handlePull needs no pacing of its own, because its caller is paced.
func (s *Service) handlePull(ctx context.Context, from base.NodeID, request *pullRequest) (*pullReply, error) {
	return shard.UnlessSidelined(ctx, s.config.Shards, func(ctx context.Context) (*pullReply, error) { return s.readPages(ctx, from, request) })
}

func (s *Service) readPages(ctx context.Context, from base.NodeID, request *pullRequest) (*pullReply, error) {
	local := s.find(request.Job)
	if local == nil {
		return nil, errNoJob
	}
	if request.After.Blocks > 0 && request.After.Incarnation != local.incarnation {
		return nil, errRescanned
	}
	scans, err := local.scansOf(ctx, request.Sources)
	if err != nil {
		return nil, err
	}
	reply := new(pullReply)
	read := func(destination base.ShardID, after int) (page, error) {
		if from == s.config.Transport.Self() {
			return local.findPage(scans, destination, after, extentPageBytes)
		}
		return local.readPage(ctx, scans, destination, after)
	}
	if request.MayFeed && (bytesFor(scans, request.Destination) >= feedBytes || fault.On("spool.spill")) {
		reply.Page.NeedsFeed = true
	} else if reply.Page, err = read(request.Destination, request.After.Blocks); err != nil {
		return nil, err
	}
	spare := request.SpareBytes
	for _, other := range request.Others {
		if size := bytesFor(scans, other); size <= spare {
			p, err := read(other, 0)
			if err != nil {
				return nil, err
			}
			reply.Others, spare = append(reply.Others, p), spare-size
		}
	}
	return reply, nil
}

// scansOf returns the entries of some shards, and starts the scans that it must.
func (local *localWork) scansOf(ctx context.Context, sources []base.ShardID) ([]*partition, error) {
	wanted := make([]assignment, len(sources))
	for i, source := range sources {
		wanted[i].Shard = source
	}
	tasks, err := local.start(scanTask, wanted, nil)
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

func bytesFor(scans []*partition, destination base.ShardID) (size int) {
	for _, scan := range scans {
		size += scan.bytes[destination]
	}
	return size
}

// readPage is findPage for another node: it reads the blocks that are in files.
func (local *localWork) readPage(ctx context.Context, scans []*partition, destination base.ShardID, after int) (page, error) {
	p, err := local.findPage(scans, destination, after, pageBytes)
	if err != nil || len(p.extents) == 0 {
		return p, err
	}
	select {
	case local.service.readingBlocks <- struct{}{}:
		defer func() { <-local.service.readingBlocks }()
	case <-ctx.Done():
		return page{}, context.Cause(ctx)
	}
	err = bulk.ReadExtents(p.extents, func(data []byte) error {
		p.Blocks = append(p.Blocks, block{slices.Clone(data), spool.Checksum(data)})
		return nil
	})
	p.extents = nil
	return p, err
}

// findPage returns a page of a destination's blocks, skipping the given number of them. It leaves up to
// about extentBytes of them in their files.
func (local *localWork) findPage(scans []*partition, destination base.ShardID, after, extentBytes int) (page, error) {
	p := page{Destination: destination}
	skip, spooled, all := after, 0, 0
	for _, scan := range scans {
		blocks := scan.blocks[destination]
		skipped := min(skip, len(blocks))
		skip -= skipped
		for _, b := range blocks[skipped:] {
			if spooled >= pageBytes || all >= extentBytes {
				p.Next = &pagePosition{Blocks: after + len(p.Blocks) + len(p.extents), Incarnation: local.incarnation}
				return p, nil
			}
			if b.extent.Path != "" {
				p.extents, all = append(p.extents, b.extent), all+b.extent.Length
			} else if data, err := scan.spool.Get(b.spooled, new([]byte)); err != nil {
				return page{}, err
			} else {
				p.Blocks, spooled, all = append(p.Blocks, block{data, spool.Checksum(data)}), spooled+len(data), all+len(data)
			}
			fault.Reach("backfill.shuffle")
		}
	}
	return p, nil
}

func (p *page) blockData() (blocks [][]byte) {
	for _, b := range p.Blocks {
		blocks = append(blocks, b.Data)
	}
	return blocks
}
