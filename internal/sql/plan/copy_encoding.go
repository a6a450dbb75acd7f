package plan

import (
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/charset"
)

// setEncoding takes the option ENCODING, which replaces the client's.
func (c *Copy) setEncoding(name string) error {
	encoding, known := charset.Named(name)
	if !known {
		return errCopyEncoding(name)
	}
	if c.Format != CopyBinary || encoding != nil { // the texts in binary data are always in the client's encoding
		c.Encoding = encoding
	}
	return nil
}

func errCopyEncoding(name string) error {
	return pgerr.Unsupported("COPY in the encoding %q", name).WithHint("Text and CSV can be in UTF8, or in an encoding with one byte for a character, such as WIN1252.")
}
