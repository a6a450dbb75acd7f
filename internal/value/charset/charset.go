// Package charset converts between UTF-8, in which all text is kept, and the encodings of clients and their files
// that have one byte for a character. Each of those has ASCII as its lower half.
package charset

import (
	"cmp"
	"io"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"

	"ledgerline/internal/base/pgerr"
)

// A Charset is one of those encodings. Where a pointer to one is nil, the text is UTF-8.
type Charset struct {
	Name  string // as PostgreSQL shows it
	table *charmap.Charmap
	alias string
}

var all = []Charset{
	{"LATIN1", charmap.ISO8859_1, "ISO88591"}, {"LATIN2", charmap.ISO8859_2, "ISO88592"}, {"LATIN3", charmap.ISO8859_3, "ISO88593"},
	{"LATIN4", charmap.ISO8859_4, "ISO88594"}, {"LATIN5", charmap.ISO8859_9, "ISO88599"}, {"LATIN6", charmap.ISO8859_10, "ISO885910"},
	{"LATIN7", charmap.ISO8859_13, "ISO885913"}, {"LATIN8", charmap.ISO8859_14, "ISO885914"}, {"LATIN9", charmap.ISO8859_15, "ISO885915"},
	{"LATIN10", charmap.ISO8859_16, "ISO885916"},

	{"ISO_8859_5", charmap.ISO8859_5, "ISO88595"}, {"ISO_8859_6", charmap.ISO8859_6, "ISO88596"},
	{"ISO_8859_7", charmap.ISO8859_7, "ISO88597"}, {"ISO_8859_8", charmap.ISO8859_8, "ISO88598"},

	{"WIN1250", charmap.Windows1250, ""}, {"WIN1251", charmap.Windows1251, ""}, {"WIN1252", charmap.Windows1252, ""},
	{"WIN1253", charmap.Windows1253, ""}, {"WIN1254", charmap.Windows1254, ""}, {"WIN1255", charmap.Windows1255, ""},
	{"WIN1256", charmap.Windows1256, ""}, {"WIN1257", charmap.Windows1257, ""}, {"WIN1258", charmap.Windows1258, ""},
	{"WIN866", charmap.CodePage866, ""}, {"WIN874", charmap.Windows874, ""}, {"KOI8R", charmap.KOI8R, "KOI8"}, {"KOI8U", charmap.KOI8U, ""},
}

var spelling = strings.NewReplacer("-", "", "_", "", "'", "", "WINDOWS", "WIN")

// Named finds an encoding by any of its spellings.
func Named(name string) (_ *Charset, known bool) {
	name = spelling.Replace(strings.ToUpper(name))
	for i := range all {
		if name == all[i].Name || name == all[i].alias && name != "" {
			return &all[i], true
		}
	}
	return nil, name == "UTF8" || name == "UNICODE"
}

// The library's KOI8-U has two Belarusian letters where the standard, and PostgreSQL, have parts of a box.
var exchangedInKOI8U = map[rune]rune{'ў': '╝', '╝': 'ў', 'Ў': '╬', '╬': 'Ў'}

func (c *Charset) corrected(r rune) rune {
	if c.table == charmap.KOI8U {
		return cmp.Or(exchangedInKOI8U[r], r)
	}
	return r
}

// Reader decodes a stream. A byte that is no character becomes utf8.RuneError.
func (c *Charset) Reader(source io.Reader) io.Reader {
	return transform.NewReader(source, transform.Chain(c.table.NewDecoder(), runes.Map(c.corrected)))
}

// Decode returns text as UTF-8.
func (c *Charset) Decode(text string) (string, error) {
	if c == nil {
		return text, nil
	}
	decoded := make([]byte, 0, len(text))
	for i := range len(text) {
		r := c.corrected(c.table.DecodeByte(text[i]))
		if r == utf8.RuneError {
			return "", pgerr.New(pgerr.UntranslatableCharacter, `character with byte sequence 0x%02x in encoding %q has no equivalent in encoding "UTF8"`, text[i], c.Name)
		}
		decoded = utf8.AppendRune(decoded, r)
	}
	return string(decoded), nil
}

// Encode converts UTF-8 in place, since it can only shrink. If it fails, the result has ? for each character that c lacks.
func (c *Charset) Encode(text []byte) (_ []byte, err error) {
	if c == nil {
		return text, nil
	}
	encoded := text[:0]
	for len(text) > 0 {
		r, size := utf8.DecodeRune(text)
		b, ok := c.table.EncodeRune(c.corrected(r))
		if !ok {
			b = '?'
			if err == nil {
				err = pgerr.New(pgerr.UntranslatableCharacter, `character with byte sequence % #x in encoding "UTF8" has no equivalent in encoding %q`, text[:size], c.Name)
			}
		}
		encoded, text = append(encoded, b), text[size:]
	}
	return encoded, err
}

// Approximate encodes a message, which is of more use with a few characters missing than an error about them.
func (c *Charset) Approximate(message string) string {
	if c == nil {
		return message
	}
	encoded, _ := c.Encode([]byte(message))
	return string(encoded)
}
