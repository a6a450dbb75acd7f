package shard

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"github.com/cockroachdb/crlib/crbytes"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/resource/admission"
	"ledgerline/internal/storage/store"
)

// SampleMethod belongs to format version 3.
var SampleMethod = transport.NewMethod[SampleRequest, Sample](211, "shard.sample")

// A SampleRequest asks a shard's leader for about so many random entries of an index.
type SampleRequest struct {
	Shard   base.ShardID
	Index   base.IndexID
	Entries int
	Bytes   int            // bounds the reply
	After   base.Timestamp // the sample waits for the commits up to this time
}

// Wire implements wire.Message.
func (r *SampleRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	wire.Uint(c, &r.Index)
	wire.Int(c, &r.Entries)
	wire.Int(c, &r.After)
	wire.Int(c, &r.Bytes)
}

// A Sample has the newest versions of some entries, at no one snapshot. Its weights add
// up to an estimate of the shard's entries, which is exact if there are few.
type Sample struct {
	shardapi.Redirect
	Entries []SampledEntry
}

// A SampledEntry stands for Weight entries.
type SampledEntry struct {
	Key, Value []byte // both nil if the entry is too large to send
	Weight     int64
}

// Wire implements wire.Message.
func (s *Sample) Wire(c *wire.Codec) {
	s.Redirect.Wire(c)
	wire.Slice(c, &s.Entries, func(c *wire.Codec, e *SampledEntry) {
		c.Bytes(&e.Key)
		c.Bytes(&e.Value)
		wire.Int(c, &e.Weight)
	})
}

const (
	// A shard's part of an index is read whole if it has at most countedPerEntry keys for each entry
	// that is wanted, and is within maxCountedKeys and maxCountedBytes.
	countedPerEntry, maxCountedKeys, maxCountedBytes = 256, 32 << 10, 4 << 20
	// leafKeys and leafBytes bound a range that a larger sample reads whole.
	leafKeys, leafBytes = 16, 8 << 10
	// readPerEntry is how many bytes a sample means to read for each entry that is wanted. Wide rows get fewer descents.
	readPerEntry = 64 << 10
	// maxSampledBytes bounds a reply. maxSampleEntries bounds a request.
	maxSampledBytes, maxSampleEntries = 512 << 10, 4096
	// maxSampleDepth bounds the halvings of a range, and so keeps a weight from overflowing.
	maxSampleDepth = 48
	// readsPerYield is a few hundred microseconds of work.
	readsPerYield = 16
)

// A sampler draws entries from the store without reading all of them.
//
// It halves the range of keys again and again. At the first few levels it goes into both halves. Below
// them it goes into one at random and doubles the weight, until a range is small enough to read. This is
// Knuth's estimator of the size of a tree. It has no bias however the keys are spread, and unlike the
// sizes of files it sees the memtable and is not misled by old versions.
type sampler struct {
	ctx       context.Context
	store     *store.Store
	reader    *store.Reader
	request   *SampleRequest
	random    *rand.Rand
	timeSlice admission.TimeSlice
	sample    Sample
	yield     func() // keeps it to the pace of background work
	reads     int    // since it last had a new reader

	bytesRead, maxRead int // beyond maxRead, each range that is left gets only one descent
	perLeaf            int // entries to take from each range that is read whole

	wide map[string]int // by key, the sizes of the values that were too wide to keep while it was not known whether they would be sent
}

// A readLimit is the size up to which a range is read whole. A single key always is.
type readLimit struct{ keys, bytes int }

var leafLimit = readLimit{leafKeys, leafBytes}

func (l *leader) sampleUnlocking(ctx context.Context, request *SampleRequest) (sample *Sample, err error) {
	if err := l.admitRead(ctx, request.After, []shardapi.Span{shardapi.PrefixSpan(request.Index, nil)}); err != nil {
		return nil, err
	}
	err = l.runUnlocking(func() (err error) {
		sample, err = newSampler(ctx, l.host.store, request).draw()
		return err
	})
	return sample, err
}

func newSampler(ctx context.Context, from *store.Store, request *SampleRequest) *sampler {
	request.Entries, request.Bytes = min(max(request.Entries, 1), maxSampleEntries), min(max(request.Bytes, 1), maxSampledBytes)
	// The same data gives the same sample, so plans do not change for no reason.
	return &sampler{ctx: ctx, store: from, request: request, yield: from.NewYield(), wide: map[string]int{}, random: rand.New(rand.NewPCG(uint64(request.Shard), 0))}
}

func (s *sampler) draw() (_ *Sample, err error) {
	defer func() { err = errors.Join(err, s.closeReader()) }()
	wanted := s.request.Entries
	counted := readLimit{min(countedPerEntry*wanted, maxCountedKeys), min(readPerEntry*wanted, maxCountedBytes)}
	if size, err := s.store.FileBytes(store.IndexSpan(s.request.Shard, s.request.Index)); err == nil && size > uint64(counted.bytes) {
		counted = leafLimit
	}
	first, whole, err := s.read(nil, nil, false, counted, wanted, 1)
	if !whole && err == nil {
		var last []byte
		if last, _, err = s.read(nil, nil, true, readLimit{}, 0, 0); err == nil {
			err = s.descendWithinBudget(keyRange{first, last})
		}
	}
	s.sample.Even(wanted, s.random)
	return &s.sample, cmp.Or(err, s.fit())
}

// descendWithinBudget samples a range with as many descents as its budget of bytes pays for. A trial shows what one costs.
func (s *sampler) descendWithinBudget(r keyRange) error {
	wanted, before := s.request.Entries, s.bytesRead
	if err := s.descend(r, 1, 1, 0); err != nil {
		return err
	}
	budget := wanted * readPerEntry
	leaves := max(1, min(wanted/2, budget/(s.bytesRead-before+1))) // a descent ends with a range in each half
	s.maxRead, s.perLeaf = s.bytesRead+2*budget, max(1, wanted/2/leaves)
	return s.descend(r, leaves, 1, 0)
}

// A keyRange runs from one key that exists to another.
type keyRange struct{ first, last []byte }

// descend samples a range that is beyond leafLimit, at so many leaves.
func (s *sampler) descend(r keyRange, leaves int, weight int64, depth int) error {
	if depth == maxSampleDepth || bytes.Compare(r.first, r.last) >= 0 {
		return nil
	}
	if s.bytesRead > s.maxRead {
		leaves = 1
	}
	// Each half is read from the middle outwards, which also finds its key that is nearest to the middle.
	// A half that is small is done with at once. To choose at random between one key and a million would be a wild guess.
	middle := midpoint(r.first, r.last)
	below, lowerDone, err := s.read(r.first, middle, true, leafLimit, leaves*s.perLeaf, weight)
	if err != nil {
		return err
	}
	above, upperDone, err := s.read(middle, append(bytes.Clone(r.last), 0), false, leafLimit, leaves*s.perLeaf, weight)
	halves := [2]keyRange{{r.first, below}, {above, r.last}}
	switch {
	case err != nil, lowerDone && upperDone:
		return err
	case lowerDone:
		return s.descend(halves[1], leaves, weight, depth+1)
	case upperDone:
		return s.descend(halves[0], leaves, weight, depth+1)
	case leaves == 1:
		return s.descend(halves[s.random.IntN(2)], 1, 2*weight, depth+1)
	}
	lower, err := s.lowerShare(halves, leaves, depth)
	if err == nil {
		err = s.descend(halves[0], lower, weight, depth+1)
	}
	if err == nil {
		err = s.descend(halves[1], leaves-lower, weight, depth+1)
	}
	return err
}

// lowerShare returns how many of some leaves go to the lower half of a range. The halves can differ vastly in size:
// one may be the integers that take a single byte. So if there are many leaves, a trial descent sizes each.
func (s *sampler) lowerShare(halves [2]keyRange, leaves, depth int) (int, error) {
	const worthATrial = 8
	if leaves < worthATrial {
		return (leaves + s.random.IntN(2)) / 2, nil
	}
	sizes, taken := [2]float64{1, 1}, len(s.sample.Entries)
	for i, half := range halves {
		if err := s.descend(half, min(max(leaves/4, 2), worthATrial-1), 1, depth+1); err != nil {
			return 0, err
		}
		for _, e := range s.sample.Entries[taken:] {
			sizes[i] += float64(e.Weight)
		}
		s.sample.Entries = s.sample.Entries[:taken]
	}
	return min(max(int(float64(leaves)*sizes[0]/(sizes[0]+sizes[1])+0.5), 1), leaves-1), nil
}

// Even merges entries that stand for far less than their share, so that a count of entries means something too.
func (s *Sample) Even(wanted int, random *rand.Rand) {
	var kept []SampledEntry
	var chosen SampledEntry
	total, pending := s.Weight(), int64(0)
	for i, e := range s.Entries {
		pending += e.Weight
		if random.Int64N(pending) < e.Weight {
			chosen = e
		}
		if 2*pending*int64(wanted) >= total || i == len(s.Entries)-1 {
			chosen.Weight = pending
			kept, pending = append(kept, chosen), 0
		}
	}
	s.Entries = kept
}

// Weight returns how many entries the sample stands for.
func (s *Sample) Weight() (total int64) {
	for _, e := range s.Entries {
		total += e.Weight
	}
	return total
}

// fit keeps only the weights of some entries, so that the others fit in the reply. It reads the wide values of those again.
func (s *sampler) fit() error {
	size, entries := 0, s.sample.Entries
	for _, e := range entries {
		size += len(e.Key) + len(e.Value) + s.wide[string(e.Key)]
	}
	for i := range entries {
		e := &entries[i]
		switch wide := s.wide[string(e.Key)]; {
		case i%(size/s.request.Bytes+1) != 0 || wide > 2*s.request.Bytes:
			e.Key, e.Value = nil, nil
		case wide > 0:
			if err := s.readValue(e); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *sampler) readValue(e *SampledEntry) error {
	if err := s.refreshReader(); err != nil {
		return err
	}
	version, err := s.reader.Get(s.request.Index, e.Key, store.Newest)
	e.Value = bytes.Clone(version.Value)
	if !version.Live {
		e.Key, e.Value = nil, nil
	}
	return err
}

// midpoint returns a key that is above first, and not above last. It goes by the eight bytes after their common prefix.
func midpoint(first, last []byte) []byte {
	common := crbytes.CommonPrefix(first, last)
	number := func(key []byte) uint64 {
		var padded [8]byte
		copy(padded[:], key[common:])
		return binary.BigEndian.Uint64(padded[:])
	}
	low, high := number(first), number(last)
	middle := binary.BigEndian.AppendUint64(bytes.Clone(last[:common]), low+(high-low)/2+1)
	if bytes.Compare(middle, last) > 0 {
		return last
	}
	return middle
}

// read returns the first key of a range. If the range is within the limit, it reports that it was
// read whole, and adds so many of its entries to the sample, which together have the weight of all.
func (s *sampler) read(start, end []byte, reverse bool, limit readLimit, wanted int, weight int64) (first []byte, whole bool, err error) {
	if err := s.refreshReader(); err != nil {
		return nil, false, err
	}
	cursor, live := s.reader.Scan(s.request.Index, start, end, store.Newest, reverse), 0
	var kept []SampledEntry
	for keys, before := 0, s.bytesRead; cursor.Step(); keys++ {
		s.bytesRead += len(cursor.Key) + len(cursor.Value)
		if keys == 0 {
			first = bytes.Clone(cursor.Key)
		}
		if keys == limit.keys || keys > 0 && s.bytesRead-before > limit.bytes {
			return first, false, nil
		}
		if cursor.Live {
			live++
			kept = s.consider(kept, cursor, live, wanted)
		}
	}
	for i, e := range kept {
		total := weight * int64(live)
		e.Weight = total*int64(i+1)/int64(len(kept)) - total*int64(i)/int64(len(kept))
		s.sample.Entries = append(s.sample.Entries, e)
	}
	return first, true, cursor.Err()
}

// refreshReader yields at the end of a time slice. A Reader must not stay open meanwhile, since it keeps memtables alive.
func (s *sampler) refreshReader() (err error) {
	s.reads++
	if s.reads > readsPerYield && s.store.Contended() {
		if err := s.closeReader(); err != nil {
			return err
		}
		s.yield()
	}
	if s.timeSlice.Expired(s.ctx) || s.reader != nil && s.reader.TurnIsOver() {
		if err := errors.Join(s.closeReader(), s.timeSlice.Wait(s.ctx)); err != nil {
			return err
		}
	}
	if s.reader == nil {
		s.reads = 0
		s.reader, err = s.store.AwaitReader(s.ctx, s.request.Shard, store.BlocksPerScan)
	}
	return err
}

func (s *sampler) closeReader() (err error) {
	if s.reader != nil {
		err, s.reader = s.reader.Close(), nil
	}
	return err
}

// consider is a step of reservoir sampling, for the given live entry of a range.
func (s *sampler) consider(kept []SampledEntry, cursor *store.Cursor, live, wanted int) []SampledEntry {
	place := s.random.IntN(live)
	if len(kept) < wanted {
		place, kept = len(kept), append(kept, SampledEntry{})
	}
	if place >= wanted {
		return kept
	}
	kept[place] = SampledEntry{Key: bytes.Clone(cursor.Key)}
	// An entry may take a few times its share of the reply.
	const generosity = 8
	if len(cursor.Value)*s.request.Entries <= generosity*s.request.Bytes {
		kept[place].Value = bytes.Clone(cursor.Value)
	} else {
		s.wide[string(cursor.Key)] = len(cursor.Value)
	}
	return kept
}
