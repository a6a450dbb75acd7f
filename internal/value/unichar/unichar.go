// Package unichar classifies characters and maps their case, as the GNU C library does in the locale C.UTF-8.
//
// Indexes hold the values of lower() and of regular expressions, so those may not change with the toolchain.
// This package therefore has its own tables (tables.go), of one version of Unicode. To adopt another
// is to correct those functions: see expr.Func.Former.
package unichar

import (
	"slices"
	"sort"
	"strings"
	"sync"
	"unicode/utf8"
)

// A set lists, in order, the characters at which it begins and those before which it ends.
type set []rune

func (s set) has(r rune) bool {
	after, _ := slices.BinarySearch(s, r+1)
	return after%2 == 1
}

// IsAlpha reports whether r is alphabetic, or a digit other than those of ASCII.
func IsAlpha(r rune) bool { return alpha.has(r) }

// IsDigit reports whether r is one of ASCII's digits.
func IsDigit(r rune) bool { return '0' <= r && r <= '9' }

// IsAlnum reports whether r is a letter or a digit.
func IsAlnum(r rune) bool { return IsDigit(r) || IsAlpha(r) }

// IsWord reports whether r is a letter, a digit or an underscore.
func IsWord(r rune) bool { return r == '_' || IsAlnum(r) }

// IsUpper reports whether r is a capital.
func IsUpper(r rune) bool { return upper.has(r) }

// IsLower reports whether r is a small letter.
func IsLower(r rune) bool { return lower.has(r) }

// IsSpace reports whether r is white space at which a line may break.
func IsSpace(r rune) bool { return space.has(r) }

// IsPrint reports whether r is assigned, and neither controls a device nor ends a line.
func IsPrint(r rune) bool { return printable.has(r) }

// IsGraph reports whether r is printable and no space.
func IsGraph(r rune) bool { return IsPrint(r) && !IsSpace(r) }

// IsPunct reports whether r is printable, and neither a space, a letter nor a digit.
func IsPunct(r rune) bool { return IsGraph(r) && !IsAlnum(r) }

// A run adds delta to every stride-th character from first to last.
type run struct{ first, last, stride, delta rune }

// A mapping has its runs in order.
type mapping []run

func (m mapping) of(r rune) rune {
	i := sort.Search(len(m), func(i int) bool { return m[i].last >= r })
	if i < len(m) && r >= m[i].first && (r-m[i].first)%m[i].stride == 0 {
		return r + m[i].delta
	}
	return r
}

// ToLower returns the small form of r, or r if it has none.
func ToLower(r rune) rune { return toLower.of(r) }

// ToUpper returns the capital form of r, or r if it has none.
func ToUpper(r rune) rune { return toUpper.of(r) }

// Lower applies ToLower to each character.
func Lower(s string) string {
	if IsASCII(s) {
		return strings.ToLower(s)
	}
	return strings.Map(ToLower, s)
}

// Upper applies ToUpper to each character.
func Upper(s string) string {
	if IsASCII(s) {
		return strings.ToUpper(s)
	}
	return strings.Map(ToUpper, s)
}

// MappedTo returns the other characters that ToLower or ToUpper turns into r.
func MappedTo(r rune) []rune { return mappedTo()[r] }

var mappedTo = sync.OnceValue(func() map[rune][]rune {
	all := map[rune][]rune{}
	for _, run := range slices.Concat(toLower, toUpper) {
		for r := run.first; r <= run.last; r += run.stride {
			all[r+run.delta] = append(all[r+run.delta], r)
		}
	}
	return all
})

// IsASCII reports whether s has no other characters.
func IsASCII(s string) bool {
	for i := range len(s) {
		if s[i] >= utf8.RuneSelf {
			return false
		}
	}
	return true
}
