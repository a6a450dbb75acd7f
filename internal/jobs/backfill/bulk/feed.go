package bulk

// Blocks are sent as one series, with a chunk for each. They need no acknowledgements: the sort reads them at its own pace.

const (
	// feedBytes is about what one AddFrom reads, so that a sort's helpers can share a Feed.
	feedBytes = 2 << 20
	// maxBlockFrameBytes is far above what one entry can take.
	maxBlockFrameBytes = 1 << 30
)

func (s *servedSession) sendBlocks(c *command) error {
	t := s.connect(false)
	if len(c.Blocks)+len(c.Extents) == 0 {
		return t.endSeries()
	}
	defer t.borrowBuffer()()
	return eachBlock(c, func(block []byte) error {
		if err := t.send(&chunk{Data: block}); err != nil {
			return err
		}
		s.progress.Sent += int64(len(block))
		return s.yield()
	})
}

// lendPeer lets other sessions read from this one's peer, which can only be given to a session when that begins.
func (s *servedSession) lendPeer(loan uint64) {
	s.loan = loan
	s.loans.Store(loan, s.connect(true))
}

func (s *servedSession) addFromPeer(loan uint64) error {
	receipt := &s.result.Receipt
	*receipt = Receipt{}
	lent, ok := s.loans.Load(loan)
	if !ok {
		receipt.Problem = "the feed has been closed"
		return nil
	}
	t := lent.(*transfer)
	t.socket.pacer = s.pacer
	defer t.borrowBuffer()()
	for receipt.Bytes < feedBytes {
		var k chunk
		if err := t.receiveWithin(maxBlockFrameBytes, &k); err != nil {
			receipt.Problem = err.Error()
			return nil
		} else if len(k.Data) == 0 {
			receipt.Ended = true
			return nil
		}
		receipt.Bytes += int64(len(k.Data))
		if err := s.add(k.Data); err != nil {
			return err
		}
	}
	return nil
}
