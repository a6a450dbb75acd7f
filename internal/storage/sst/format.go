// Package sst writes and scans Pebble's SST files (sstables) in bulk, a block at a time,
// for the SST ingestion and the table scan of an index build.
//
// Pebble's writer and iterator serve any mix of keys, and spend most of their
// time on that: the writer computes its block's size after every key, and the iterator
// assembles every key through several layers. An index build needs neither.
//
// This is the only package that knows the layout of an SST file. It is that of
// sstable.TableFormatPebblev6 with the default key schema, which Pebble cannot
// change without giving it a new name:
//
//	data blocks | index blocks | properties | metaindex | footer
//
// A key is a prefix and a suffix (the MVCC timestamp), as the comparer splits it. Both
// must order as bytes.Compare does.
//
// Invariants:
//
//   - Pebble reads a Writer's file as it would its own, and a Scanner returns
//     what Pebble's iterator would. The tests compare each with Pebble.
//   - A Writer refuses keys out of order, and a Scanner returns nothing from a
//     block that fails its checksum.
package sst

import (
	"context"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

const format = sstable.TableFormatPebblev6

// ObsoleteKeyProperty is the block property that Pebble gives every file that it writes. A Writer
// gives it too, so that one filter can have an iterator skip all files.
const ObsoleteKeyProperty = "obsolete-key"

// A data block is the length of its longest key, a header, and these columns.
const (
	prefixColumn = iota
	suffixColumn
	trailerColumn   // Pebble's sequence number and kind
	newPrefixColumn // set where a row's prefix is not that of the row before
	valueColumn
	externalColumn // set where the value is kept outside the block
	obsoleteColumn // set where an earlier row has the same key
	columns

	longestKeyBytes = 4
)

// The footer is the kind of checksum, the handles of the metaindex and of the
// index's root, padding, and then these.
const (
	footerChecksumAt = 1 + 4*binary.MaxVarintLen64
	footerVersionAt  = footerChecksumAt + 4
	footerMagicAt    = footerVersionAt + 4
	footerBytes      = footerMagicAt + 8
)

func encodeFooter(checksummer *block.Checksummer, metaindex, root block.Handle) []byte {
	footer := make([]byte, footerBytes)
	footer[0] = byte(checksummer.Type)
	root.EncodeVarints(footer[1+metaindex.EncodeVarints(footer[1:]):])
	magic, version := format.AsTuple()
	binary.LittleEndian.PutUint32(footer[footerVersionAt:], version)
	copy(footer[footerMagicAt:], magic)

	rest := append(footer[:footerChecksumAt:footerChecksumAt], footer[footerVersionAt:]...)
	last := len(rest) - 1
	binary.LittleEndian.PutUint32(footer[footerChecksumAt:], checksummer.Checksum(rest[:last], rest[last]))
	return footer
}

// readRoot returns the root of the index, from a footer that Pebble has checked.
func readRoot(file objstorage.Readable) (block.Handle, error) {
	footer := make([]byte, footerBytes)
	err := file.ReadAt(context.Background(), footer, file.Size()-footerBytes)
	_, n := block.DecodeHandle(footer[1:])
	root, _ := block.DecodeHandle(footer[1+n:])
	return root, err
}
