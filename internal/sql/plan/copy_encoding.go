package plan

import (
	"strings"

	"golang.org/x/text/encoding/charmap"

	"ledgerline/internal/base/pgerr"
)

// encodings has those with one byte for a character, under PostgreSQL's names. UTF-8 needs no conversion.
var encodings = map[string]*charmap.Charmap{
	"utf8": nil, "unicode": nil,

	"latin1": charmap.ISO8859_1, "latin2": charmap.ISO8859_2, "latin3": charmap.ISO8859_3, "latin4": charmap.ISO8859_4, "latin5": charmap.ISO8859_9,
	"latin6": charmap.ISO8859_10, "latin7": charmap.ISO8859_13, "latin8": charmap.ISO8859_14, "latin9": charmap.ISO8859_15, "latin10": charmap.ISO8859_16,

	"iso88591": charmap.ISO8859_1, "iso88592": charmap.ISO8859_2, "iso88593": charmap.ISO8859_3, "iso88594": charmap.ISO8859_4, "iso88595": charmap.ISO8859_5,
	"iso88596": charmap.ISO8859_6, "iso88597": charmap.ISO8859_7, "iso88598": charmap.ISO8859_8, "iso88599": charmap.ISO8859_9, "iso885910": charmap.ISO8859_10,
	"iso885913": charmap.ISO8859_13, "iso885914": charmap.ISO8859_14, "iso885915": charmap.ISO8859_15, "iso885916": charmap.ISO8859_16,

	"win1250": charmap.Windows1250, "win1251": charmap.Windows1251, "win1252": charmap.Windows1252, "win1253": charmap.Windows1253, "win1254": charmap.Windows1254,
	"win1255": charmap.Windows1255, "win1256": charmap.Windows1256, "win1257": charmap.Windows1257, "win1258": charmap.Windows1258,
	"win866": charmap.CodePage866, "win874": charmap.Windows874, "koi8r": charmap.KOI8R, "koi8u": charmap.KOI8U,
}

var encodingName = strings.NewReplacer("-", "", "_", "", "windows", "win")

func (c *Copy) setEncoding(name string) error {
	encoding, known := encodings[encodingName.Replace(strings.ToLower(name))]
	if !known || encoding != nil && c.Format == CopyBinary {
		return pgerr.Unsupported("COPY in the encoding %q", name).WithHint("Text and CSV can be in UTF8, or in an encoding with one byte for a character, such as WIN1252.")
	}
	c.Encoding = encoding
	return nil
}
