package expr

import (
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
)

var bytesFunctions = []builtin{
	{"||(bytea, bytea) bytea copies=0", metered2(concatenate)},
	{"length octet_length(bytea) int4", total1(octets)},
	{"substr substring(bytea, int4, ?int4) bytea copies=0", substring(skipOctets)},
	{"position(bytea, bytea) int4", total2(func(s, part string) int64 { return int64(strings.Index(s, part) + 1) })},
	{"md5(text) text copies=1", total1(hexMD5)},
	{"md5(bytea) text copies=1", total1(hexMD5)},
	{"crc32c(text) int8 copies=1", total1(checksum)},
	{"crc32c(bytea) int8 copies=1", total1(checksum)},
	{"sha256(bytea) bytea copies=1", total1(func(s string) string { return fmt.Sprintf("%s", sha256.Sum256([]byte(s))) })},
	{"sha224(bytea) bytea copies=1", total1(func(s string) string { return fmt.Sprintf("%s", sha256.Sum224([]byte(s))) })},
	{"sha384(bytea) bytea copies=1", total1(func(s string) string { return fmt.Sprintf("%s", sha512.Sum384([]byte(s))) })},
	{"get_byte(bytea, int4) int4", partial2(func(s string, i int64) (int64, error) { return getBits(s, i, 8) })},
	{"get_bit(bytea, int8) int4 v6", partial2(func(s string, i int64) (int64, error) { return getBits(s, i, 1) })},
	{"set_byte(bytea, int4, int4) bytea copies=1 v6", partial3(func(s string, i, to int64) (string, error) { return setBits(s, i, 8, to&0xff) })},
	{"set_bit(bytea, int8, int4) bytea copies=1 v6", partial3(func(s string, i, to int64) (string, error) { return setBits(s, i, 1, to) })},
	{"overlay(bytea, bytea, int4, ?int4) bytea copies=1 v6", overlay(octets, skipOctets)},
	{"uuid_send(uuid) bytea v6", total1(func(s string) string { return s })},
	{"int4send(int4) bytea v6", total1(func(n int64) string { return string(binary.BigEndian.AppendUint32(nil, uint32(n))) })},
	{"int8send(int8) bytea v6", total1(func(n int64) string { return string(binary.BigEndian.AppendUint64(nil, uint64(n))) })},
	{"sha512(bytea) bytea copies=1", total1(func(s string) string { return fmt.Sprintf("%s", sha512.Sum512([]byte(s))) })},
	{"encode(bytea, text) text copies=9", partial2(encode)},
	{"decode(text, text) bytea copies=4", partial2(decode)},
	{"convert_to(text, name) bytea stable", recode},
	{"convert_from(bytea, name) text stable", recode},
	{"gen_random_uuid() uuid volatile", total0(randomUUID)},
}

func hexMD5(s string) string {
	sum := md5.Sum([]byte(s))
	return hex.EncodeToString(sum[:])
}

func checksum(s string) int64 {
	return int64(crc32.Checksum([]byte(s), crc32.MakeTable(crc32.Castagnoli)))
}

// base64LineLength is where PostgreSQL breaks its output.
const base64LineLength = 76

func encode(data, encoding string) (string, error) {
	var out []byte
	switch strings.ToLower(encoding) {
	case "hex":
		out = hex.AppendEncode(nil, []byte(data))
	case "base64":
		for line := range slices.Chunk([]byte(data), base64LineLength/4*3) {
			out = base64.StdEncoding.AppendEncode(out, line)
			if len(line) == base64LineLength/4*3 {
				out = append(out, '\n')
			}
		}
	case "escape":
		for _, b := range []byte(strings.ReplaceAll(data, `\`, `\\`)) {
			if b == 0 || b >= 0x80 {
				out = append(out, '\\', '0'+b>>6, '0'+b>>3&7, '0'+b&7)
			} else {
				out = append(out, b)
			}
		}
	default:
		return "", unknownEncoding(encoding)
	}
	return string(out), nil
}

func decode(text, encoding string) (string, error) {
	switch strings.ToLower(encoding) {
	case "hex":
		text = `\x` + text
	case "base64":
		var digits []byte
		for run := range strings.FieldsSeq(text) {
			digits = append(digits, run...)
		}
		data, err := base64.StdEncoding.AppendDecode(nil, digits)
		if err != nil {
			return "", pgerr.New(pgerr.InvalidParameterValue, "invalid base64 sequence")
		}
		return string(data), nil
	case "escape":
	default:
		return "", unknownEncoding(encoding)
	}
	d, err := datum.ParseText(datum.Bytea.Type(), text, nil)
	return d.Text(), err
}

func unknownEncoding(name string) error {
	return pgerr.New(pgerr.InvalidParameterValue, `unrecognized encoding: "%s"`, name)
}

// PostgreSQL knows these encodings, and ignores all but the letters and digits of a name.
var (
	postgresEncoding = regexp.MustCompile(`^(abc|alt|big5|euc(cn|jis2004|jp|kr|tw)|gb18030|gbk|iso8859([1-9]|1[03-6])|johab|koi8[ru]?|latin([1-9]|10)|` +
		`mskanji|muleinternal|shiftjis(2004)?|sjis|sqlascii|tcvn(5712)?|uhc|unicode|utf8|vscii|win|win(dows)?(125[0-8]|866|874|932|936|949|950))$`)
	notInEncodingName = regexp.MustCompile(`[^a-z0-9]`)
)

// recode only checks the bytes, since UTF-8 is the one encoding here.
func recode(_ *Env, a Args) (datum.Datum, error) {
	if name := a.At(1).Text(); !strings.EqualFold(strings.ReplaceAll(name, "-", ""), "UTF8") {
		if !postgresEncoding.MatchString(notInEncodingName.ReplaceAllString(strings.ToLower(name), "")) {
			return datum.Null, pgerr.New(pgerr.InvalidParameterValue, "invalid encoding name %q", name)
		}
		return datum.Null, pgerr.Unsupported("the encoding %s", name)
	}
	return datum.ParseText(datum.Text.Type(), a.At(0).Text(), nil)
}

func randomUUID() string {
	var id [16]byte
	rand.Read(id[:])
	id[6], id[8] = id[6]&0x0F|0x40, id[8]&0x3F|0x80 // version 4 of RFC 4122
	return string(id[:])
}

func skipOctets(s string, n int64) int { return int(min(max(n, 0), octets(s))) }

// getBits returns one of the fields of s, which are 1 or 8 bits wide. A byte's lowest bit is its first.
func getBits(s string, i, width int64) (int64, error) {
	if count := octets(s) * 8 / width; i < 0 || i >= count {
		return 0, pgerr.New(pgerr.ArraySubscriptError, "index %d out of valid range, 0..%d", i, count-1)
	}
	return int64(s[i*width/8]) >> (i * width % 8) & (1<<width - 1), nil
}

func setBits(s string, i, width, to int64) (string, error) {
	old, err := getBits(s, i, width)
	if err != nil {
		return "", err
	} else if to>>width != 0 {
		return "", errNotABit
	}
	at := i * width / 8
	return s[:at] + string([]byte{s[at] ^ byte(old^to)<<(i*width%8)}) + s[at+1:], nil
}
