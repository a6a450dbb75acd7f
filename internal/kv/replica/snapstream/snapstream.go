// Package snapstream carries the contents of a Raft snapshot over a connection. The
// sender reads keys and values from a view of its store, and the receiver writes them
// into SST files, ready for ingestion. Package replica decides when that happens.
package snapstream

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/storage/store"
)

// A key span is sent as chunks of keys and values, followed by an empty chunk. A chunk is its length (4
// bytes), a hash (8 bytes) and an encoded message.
const (
	chunkHeaderLen = 12
	chunkBytes     = 256 << 10 // a chunk ends with the first pair that passes this
	maxChunkBytes  = 128 << 20 // more than any one value that a command can write
	tableBytes     = 32 << 20  // an SST file ends with the first chunk that passes this

	// chunkTimeout keeps a paused sender from occupying one of a node's few slots for incoming snapshots.
	chunkTimeout = 20 * time.Second
)

type pair struct{ key, value []byte }

type pairs []pair

// Wire implements wire.Message.
func (p *pairs) Wire(c *wire.Codec) {
	wire.Slice(c, (*[]pair)(p), func(c *wire.Codec, p *pair) {
		c.Bytes(&p.key)
		c.Bytes(&p.value)
	})
}

// WriteMessage sends m as one chunk.
func WriteMessage(w io.Writer, m wire.Message) error {
	chunk := wire.Append(make([]byte, chunkHeaderLen), m)
	binary.LittleEndian.PutUint32(chunk, uint32(len(chunk)-chunkHeaderLen))
	binary.LittleEndian.PutUint64(chunk[4:], xxhash.Sum64(chunk[chunkHeaderLen:]))
	_, err := w.Write(chunk)
	return err
}

// ReadMessage receives one chunk, checks its hash, and decodes it into m.
func ReadMessage(r net.Conn, m wire.Message) error {
	if err := r.SetReadDeadline(time.Now().Add(chunkTimeout)); err != nil {
		return err
	}
	header := make([]byte, chunkHeaderLen)
	if _, err := io.ReadFull(r, header); err != nil {
		return err
	}
	length := binary.LittleEndian.Uint32(header)
	if length > maxChunkBytes {
		return wire.ErrMalformed
	}
	body := make([]byte, length)
	if _, err := io.ReadFull(r, body); err != nil {
		return err
	}
	if xxhash.Sum64(body) != binary.LittleEndian.Uint64(header[4:]) {
		return wire.ErrMalformed
	}
	return wire.Unmarshal(body, m)
}

// WriteSpan sends all of a view, whose first key is at or after from.
func WriteSpan(w io.Writer, view *store.View, from []byte, throttle *Throttle) error {
	var chunk pairs
	var buffer []byte
	more := true
	fill := func(iter *pebble.Iterator) error {
		for more = more && iter.SeekGE(from); more && len(buffer) < chunkBytes; more = iter.Next() {
			value, err := iter.ValueAndErr()
			if err != nil {
				return err
			}
			start, split := len(buffer), len(buffer)+len(iter.Key())
			buffer = append(append(buffer, iter.Key()...), value...)
			chunk = append(chunk, pair{buffer[start:split], buffer[split:]})
			throttle.pair()
		}
		if more {
			from = bytes.Clone(iter.Key())
		}
		return iter.Error()
	}
	for {
		chunk, buffer = chunk[:0], buffer[:0]
		if err := errors.Join(view.Use(fill), throttle.chunk(chunk)); err != nil {
			return err
		}
		if err := WriteMessage(w, &chunk); err != nil || len(chunk) == 0 {
			return err
		}
	}
}

// ReadSpan writes what WriteSpan sent into SST files in dir, and returns their paths.
func ReadSpan(r net.Conn, to *store.Store, fs vfs.FS, dir string, throttle *Throttle) (paths []string, err error) {
	var chunk pairs
	if err := errors.Join(fs.MkdirAll(dir, 0o700), ReadMessage(r, &chunk)); err != nil {
		return nil, err
	}
	for len(chunk) > 0 {
		path := fs.PathJoin(dir, fmt.Sprintf("%d.sst", len(paths)))
		table, err := to.NewTableWriter(path)
		if err != nil {
			return nil, err
		}
		chunk, err = fillTable(table, chunk, r, throttle)
		if err := errors.Join(err, table.Close()); err != nil {
			return nil, err
		}
		paths = append(paths, path)
	}
	return paths, nil
}

// fillTable writes a chunk and those after it, and returns the first that does
// not fit.
func fillTable(table *sstable.Writer, chunk pairs, r net.Conn, throttle *Throttle) (pairs, error) {
	for len(chunk) > 0 && table.Raw().EstimatedSize() < tableBytes {
		for _, p := range chunk {
			if err := table.Set(p.key, p.value); err != nil {
				return nil, err
			}
			throttle.pair()
		}
		if err := throttle.chunk(chunk); err != nil {
			return nil, err
		}
		chunk = nil
		if err := ReadMessage(r, &chunk); err != nil {
			return nil, err
		}
	}
	return chunk, nil
}
