package datum

import (
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"pgregory.net/rapid"

	"ledgerline/internal/base/pgerr"
)

// What PostgreSQL itself accepts and prints is in the testdata of package bind.

func TestFormatsReadBack(t *testing.T) {
	zone := must(LoadZone("Australia/Lord_Howe"))
	for _, typ := range testTypes {
		rapid.Check(t, func(t *rapid.T) {
			d := drawValue(t, typ)
			if d.IsNull() {
				return
			}
			text, data := AppendText(nil, typ, d, zone), AppendBinary(nil, typ, d)
			fromText, textErr := ParseText(typ, asString(text), nil)
			fromBinary, binaryErr := ParseBinary(typ, data)
			clear(text) // neither value may alias its input
			clear(data)
			if textErr != nil || binaryErr != nil || !identical(typ, fromText, d) || !identical(typ, fromBinary, d) {
				t.Fatalf("%s came back as %v, %v and as %v, %v", describe(typ, d), fromText, textErr, fromBinary, binaryErr)
			}
		})
	}
}

// The driver is an independent implementation of the binary formats.
func TestDriverAgreesOnBinaryFormats(t *testing.T) {
	driver := pgtype.NewMap()
	for _, typ := range testTypes {
		if typ.Kind == JSONB || typ.Kind == Enum {
			continue // the driver decodes JSON into Go's values, which lose detail, and knows no enum
		}
		rapid.Check(t, func(t *rapid.T) {
			d := drawValue(t, typ)
			if d.IsNull() {
				return
			}
			var value any
			if err := driver.Scan(typ.OID(), pgtype.BinaryFormatCode, AppendBinary([]byte{}, typ, d), &value); err != nil {
				t.Fatalf("%s: %v", describe(typ, d), err)
			}
			data := must(driver.Encode(typ.OID(), pgtype.BinaryFormatCode, value, []byte{}))
			if back, err := ParseBinary(typ, data); err != nil || Compare(back, d) != 0 {
				t.Fatalf("%s came back as %s, %v", describe(typ, d), describe(typ, back), err)
			}
		})
	}
}

func TestBadBinaryInputIsRefused(t *testing.T) {
	for _, c := range []struct {
		typ  Type
		data string
		code pgerr.Code
	}{
		{Int4.Type(), "\x00\x00\x01", pgerr.InvalidBinaryRepresentation},
		{UUID.Type(), "", pgerr.InvalidBinaryRepresentation},
		{Text.Type(), "a\xff", pgerr.CharacterNotInRepertoire},
		{Text.Type(), "a\x00", pgerr.CharacterNotInRepertoire},
		{must(Varchar.Type().WithModifier(2)), "abc", pgerr.StringDataRightTruncation},
		{Date.Type(), "\x7f\xff\xff\xfe", pgerr.DatetimeFieldOverflow},
		{Timestamp.Type(), "\x80\x00\x00\x00\x00\x00\x00\x01", pgerr.DatetimeFieldOverflow},
		{Numeric.Type(), "\x00\x01\x00\x00\x00\x00\x00\x00\x27\x10", pgerr.InvalidBinaryRepresentation},
		{Int8.ArrayType(), string(AppendBinary(nil, Int4.ArrayType(), NewArray(nil))), pgerr.DatatypeMismatch},
	} {
		if _, err := ParseBinary(c.typ, []byte(c.data)); !pgerr.Is(err, c.code) {
			t.Errorf("%s %q: got %v, want %s", c.typ, c.data, err, c.code)
		}
	}
}

// FuzzParse checks that any input is either refused with a client's error, or
// gives a value that survives being printed.
func FuzzParse(f *testing.F) {
	for i := range testTypes {
		for _, seed := range []string{"1", "-1.5e3", `{1,"2",NULL}`, "Jan 8, 1999 04:05:06.7 pm PST", "2024-01-02T03:04+05:30", "1 day -2:03 ago", `\x00`} {
			f.Add(seed, uint8(i))
		}
	}
	f.Fuzz(func(t *testing.T, input string, typeIndex uint8) {
		typ := testTypes[int(typeIndex)%len(testTypes)]
		check := func(d Datum, err error) {
			if err != nil {
				if pgerr.From(err).Code == pgerr.InternalError {
					t.Fatalf("%s %q: %v", typ, input, err)
				}
				return
			}
			if again, err := ParseText(typ, Format(typ, d), nil); err != nil || !identical(typ, again, d) {
				t.Fatalf("%q gave %s, which was read as %v, %v", input, describe(typ, d), again, err)
			}
		}
		check(ParseText(typ, input, nil))
		check(ParseBinary(typ, []byte(input)))
	})
}
