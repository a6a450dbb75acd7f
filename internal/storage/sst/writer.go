package sst

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base/packed"
)

const (
	// writeBytes is how much goes to the file with one system call.
	writeBytes = 64 << 10
	// trailerBytes is what Pebble counts for a key's sequence number and kind.
	trailerBytes = 8
	// The kinds of index, as the properties name them.
	oneLevelIndex, twoLevelIndex = 0, 2
)

// A KeyShape is what all the keys of a file have in common. The key that is
// added as k is stored with the prefix Head, k and a zero; and then Suffix.
type KeyShape struct{ Head, Suffix []byte }

// A Writer makes a file for Pebble to ingest. It has no filter. The file's
// index stays in memory until it is closed.
type Writer struct {
	file        vfs.File
	out         *bufio.Writer // keeps its first error
	offset      uint64
	options     sstable.WriterOptions
	compressor  block.Compressor
	checksummer block.Checksummer
	compressed  []byte

	block    dataBlock
	previous []byte // the last key added
	last     []byte // the last key of the last block, as stored
	index    colblk.IndexBlockWriter
	leaves   []leaf

	entries, keyBytes, valueBytes, dataBlocks uint64
}

// A leaf is a full block of the index.
type leaf struct{ last, encoded []byte }

// NewWriter takes over an empty file. The options are the database's.
func NewWriter(file vfs.File, options sstable.WriterOptions, shape KeyShape) *Writer {
	w := &Writer{file: file, out: bufio.NewWriterSize(file, writeBytes), options: options, compressor: block.MakeCompressor(options.Compression)}
	w.checksummer.Init(block.ChecksumTypeCRC32c)
	w.block.shape = shape
	w.block.reset()
	w.index.Init()
	return w
}

// Add appends an entry, whose key must be above all before it.
func (w *Writer) Add(key, value []byte) error { return w.AddAll([][]byte{key}, [][]byte{value}) }

// AddAll is Add for many entries.
func (w *Writer) AddAll(keys, values [][]byte) error {
	if err := w.checkOrder(keys); err != nil {
		return err
	}
	for len(keys) > 0 {
		taken := w.block.fill(keys, values, w.options.BlockSize)
		keys, values = keys[taken:], values[taken:]
		if w.block.bytes() < w.options.BlockSize {
			continue
		}
		if err := w.finishBlock(); err != nil {
			return err
		}
	}
	return nil
}

func (w *Writer) checkOrder(keys [][]byte) error {
	if len(keys) == 0 {
		return nil
	}
	previous := w.previous
	if w.entries == 0 && w.block.rows() == 0 {
		previous, keys = keys[0], keys[1:]
	}
	before := packed.Word(previous)
	for _, key := range keys {
		word := packed.Word(key)
		if word <= before && bytes.Compare(key, previous) <= 0 {
			return fmt.Errorf("sst: key %x was added after %x", string(key), string(previous))
		}
		previous, before = key, word
	}
	w.previous = append(w.previous[:0], previous...)
	return nil
}

// RawBytes returns about how much the entries so far would take uncompressed, as Pebble counts that.
func (w *Writer) RawBytes() uint64 { return w.keyBytes + w.valueBytes }

func (w *Writer) finishBlock() error {
	b, shape := &w.block, &w.block.shape
	handle, err := w.writeCompressed(b.encode(), blockkind.SSTableData)
	w.last = append(append(append(w.last[:0], shape.Head...), b.keys.At(b.rows()-1)...), shape.Suffix...)
	w.index.AddBlockHandle(w.last, handle, nil)
	if w.index.Size() >= w.options.IndexBlockSize {
		w.finishLeaf()
	}
	w.dataBlocks++
	w.entries += uint64(b.rows())
	w.keyBytes += uint64(len(b.keys.Data) + b.rows()*(len(shape.Head)+len(shape.Suffix)+trailerBytes))
	w.valueBytes += uint64(len(b.values.Data))
	b.reset()
	return err
}

func (w *Writer) finishLeaf() {
	w.leaves = append(w.leaves, leaf{last: bytes.Clone(w.last), encoded: bytes.Clone(w.index.Finish(w.index.Rows()))})
	w.index.Reset()
}

// Close completes the file, syncs it and closes it.
func (w *Writer) Close() error {
	defer w.compressor.Close()
	err := w.finish()
	if err == nil {
		err = w.file.Sync()
	}
	return errors.Join(err, w.file.Close())
}

// finish leaves the errors of its writes for Flush to report.
func (w *Writer) finish() error {
	if w.block.rows() > 0 {
		_ = w.finishBlock()
	}
	if w.index.Rows() > 0 || len(w.leaves) == 0 {
		w.finishLeaf()
	}
	dataBytes := w.offset
	var root block.Handle
	for _, l := range w.leaves {
		root, _ = w.writeCompressed(l.encoded, blockkind.SSTableIndex)
		w.index.AddBlockHandle(l.last, root, nil)
	}
	if len(w.leaves) > 1 {
		root, _ = w.writeCompressed(w.index.Finish(len(w.leaves)), blockkind.SSTableIndex)
	}
	encoded, err := w.encodeProperties(dataBytes, root)
	if err != nil {
		return err
	}
	properties, _ := w.write(block.NoCompressionIndicator, encoded)

	var names colblk.KeyValueBlockWriter
	names.Init()
	handle := make([]byte, 2*binary.MaxVarintLen64)
	names.AddKV([]byte("rocksdb.properties"), handle[:properties.EncodeVarints(handle)])
	metaindex, _ := w.write(block.NoCompressionIndicator, names.Finish(names.Rows()))
	_, _ = w.out.Write(encodeFooter(&w.checksummer, metaindex, root))
	return w.out.Flush()
}

// encodeProperties gives what Pebble needs to read the file and to plan its
// compactions. It must follow the writing of the index.
func (w *Writer) encodeProperties(dataBytes uint64, root block.Handle) ([]byte, error) {
	number := func(n uint64) []byte { return binary.AppendUvarint(nil, n) }
	indexType := uint32(oneLevelIndex)
	properties := map[string][]byte{
		ObsoleteKeyProperty:       {0}, // the collector's number, and no block is obsolete
		"pebble.colblk.schema":    []byte(w.options.KeySchema.Name),
		"rocksdb.comparator":      []byte(w.options.Comparer.Name),
		"rocksdb.compression":     []byte(w.options.Compression.Name),
		"rocksdb.merge.operator":  []byte(w.options.MergerName),
		"rocksdb.data.size":       number(dataBytes),
		"rocksdb.index.size":      number(w.offset - dataBytes),
		"rocksdb.num.data.blocks": number(w.dataBlocks),
		"rocksdb.num.entries":     number(w.entries),
		"rocksdb.raw.key.size":    number(w.keyBytes),
		"rocksdb.raw.value.size":  number(w.valueBytes),
	}
	if len(w.leaves) > 1 {
		indexType = twoLevelIndex
		properties["rocksdb.index.partitions"] = number(uint64(len(w.leaves)))
		properties["rocksdb.top-level.index.size"] = number(root.Length)
	}
	properties["rocksdb.block.based.table.index.type"] = binary.LittleEndian.AppendUint32(nil, indexType)

	rows := rowblk.Writer{RestartInterval: math.MaxInt32}
	for _, name := range slices.Sorted(maps.Keys(properties)) {
		if err := rows.AddRawString(name, properties[name]); err != nil {
			return nil, err
		}
	}
	return rows.Finish(), nil
}

func (w *Writer) writeCompressed(data []byte, kind block.Kind) (block.Handle, error) {
	var how block.CompressionIndicator
	how, w.compressed = w.compressor.Compress(w.compressed[:0], data, kind)
	return w.write(how, w.compressed)
}

func (w *Writer) write(how block.CompressionIndicator, data []byte) (block.Handle, error) {
	handle := block.Handle{Offset: w.offset, Length: uint64(len(data))}
	w.offset += handle.Length + block.TrailerLen
	trailer := block.MakeTrailer(byte(how), w.checksummer.Checksum(data, byte(how)))
	_, _ = w.out.Write(data)
	_, err := w.out.Write(trailer[:])
	return handle, err
}
