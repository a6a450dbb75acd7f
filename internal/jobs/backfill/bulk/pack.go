package bulk

import "github.com/minio/minlz"

const (
	// uncompressed is the first byte of a block that is sent as it is. That of any other is 0.
	uncompressed = 1
	// After a block that shrinks by less than half, as entries of numbers do, so many are sent as they are.
	skippedBlocks = 31
)

// A packer compresses blocks of entries, where that is worth its cost.
type packer struct{ skip int }

func (p *packer) append(dst, records []byte) ([]byte, error) {
	if p.skip > 0 || len(records) > minlz.MaxBlockSize { // one entry can be that large
		p.skip--
		return append(append(dst, uncompressed), records...), nil
	}
	packed, err := minlz.AppendEncoded(dst, records, minlz.LevelFastest)
	if len(packed)-len(dst) > len(records)/2 {
		p.skip = skippedBlocks
	}
	return packed, err
}

// unpack returns the records of a block. If they are compressed, it decodes them into *buffer.
func unpack(block []byte, buffer *[]byte) (_ []byte, err error) {
	if len(block) > 0 && block[0] == uncompressed {
		return block[1:], nil
	}
	*buffer, err = minlz.Decode((*buffer)[:cap(*buffer)], block)
	return *buffer, err
}
