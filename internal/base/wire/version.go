package wire

import (
	"fmt"

	"ledgerline/internal/base/fault"
)

// A Version numbers the formats of everything that nodes store or send. One
// sequence serves for messages, data directories and the cluster version.
type Version uint8

const (
	// First is the first version whose encodings begin with their version.
	// Nothing reads the directories of version 1.
	First Version = 2
	// V3 adds what test/format's golden files list beyond version 2.
	V3 Version = 3
	// V4 adds the revised functions of regular expressions: see expr.Func.Former.
	V4 Version = 4
	// V5 adds the revised date_part, likewise, and a job's lock timeout, detachment and scanned ranges.
	V5 Version = 5
	// V6 adds what test/format's golden files list beyond version 5.
	V6 Version = 6
	// V7 adds what they list beyond version 6.
	V7 Version = 7
	// V8 adds what they list beyond version 7. No release has written it yet, so every new field and method joins it.
	V8 Version = 8

	// This binary joins a cluster, and opens a directory, of any version from Oldest to Newest. It serves
	// only once the cluster has risen to OldestServed, so no other code need allow for an earlier one.
	Oldest       = V3
	OldestServed = V6
	Newest       = V8
)

// A Range is the versions that a binary supports, both ends included.
type Range struct{ Oldest, Newest Version }

// Supported returns this binary's range.
func Supported() Range {
	switch {
	case fault.On("version.next"):
		return Range{Oldest, Newest + 1}
	case fault.On("version.last"):
		return Range{Oldest, Newest - 1}
	}
	return Range{Oldest, Newest}
}

// Overlaps reports whether some version is in both ranges.
func (r Range) Overlaps(other Range) bool {
	return r.Oldest <= other.Newest && other.Oldest <= r.Newest
}

// Check returns an error for the operator unless the range includes v, which
// is the version of the thing that what names.
func (r Range) Check(what string, v Version) error {
	switch {
	case v > r.Newest:
		return fmt.Errorf("%s is too new: it has version %d, and this binary supports versions %d to %d; run a newer binary", what, v, r.Oldest, r.Newest)
	case v < r.Oldest:
		return fmt.Errorf("%s is too old: it has version %d, and this binary supports versions %d to %d; run the binary that wrote it", what, v, r.Oldest, r.Newest)
	}
	return nil
}

// Since reports whether to visit a field that version v added. The argument
// used says whether the field differs from its zero value, and matters only when
// encoding. A field that is not visited decodes as zero.
func (c *Codec) Since(v Version, used bool) bool {
	switch {
	case v <= c.version:
		return true
	case c.decoding:
		return false
	case used:
		c.version = v
		return true
	}
	if c.omitted == 0 || v < c.omitted {
		c.omitted = v
	}
	return false
}
