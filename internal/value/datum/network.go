package datum

import (
	"net/netip"
	"strconv"
	"strings"

	"ledgerline/internal/base/pgerr"
)

// NewNetwork returns an inet or a cidr. Its bytes are in the order in which PostgreSQL compares
// them: the length of the address, the network's address, the length of the mask, and the whole address.
func NewNetwork(p netip.Prefix) Datum {
	address := p.Addr().AsSlice()
	data := append([]byte{byte(len(address))}, p.Masked().Addr().AsSlice()...)
	return TakeBytes(append(append(data, byte(p.Bits())), address...))
}

// Network is the inverse of NewNetwork.
func (d Datum) Network() netip.Prefix {
	bits := len(d.s) / 2
	address, _ := netip.AddrFromSlice(asBytes(d.s[bits+1:]))
	return netip.PrefixFrom(address, int(d.s[bits]))
}

func parseNetwork(k Kind, text string) (Datum, error) {
	written, mask, hasMask := strings.Cut(text, "/")
	address, known, ok := parseAddress(written)
	bits := uint64(known)
	if hasMask {
		var err error
		bits, err = strconv.ParseUint(mask, 10, 8)
		ok = ok && err == nil && (k == Cidr || int(bits)/8 <= known/8)
	} else if known < 32 {
		ok, bits = ok && k == Cidr, max(bits, classfulBits(address))
		if bits == 8 && address == multicast.Addr() {
			bits = uint64(multicast.Bits())
		}
	}
	p := netip.PrefixFrom(address, int(bits))
	switch {
	case !ok || !p.IsValid():
		return Null, syntaxError(k, text)
	case k == Cidr && p != p.Masked():
		return Null, pgerr.New(pgerr.InvalidTextRepresentation, `invalid cidr value: "%s"`, text).WithDetail("Value has bits set to right of mask.")
	}
	return NewNetwork(p), nil
}

var multicast = netip.MustParsePrefix("224.0.0.0/4")

// ParseFormerCidr reads a cidr as the releases before format 6 did.
func ParseFormerCidr(text string) (Datum, error) {
	d, err := ParseText(Cidr.Type(), text, nil)
	if err == nil && d.Network() == multicast && !strings.Contains(text, "/") {
		return NewNetwork(netip.PrefixFrom(multicast.Addr(), 8)), nil
	}
	return d, err
}

// parseAddress allows an IPv4 address to have leading zeros and to lack its last bytes. It returns how many bits were given.
func parseAddress(text string) (address netip.Addr, known int, ok bool) {
	if len(text) > len("ffff:ffff:ffff:ffff:ffff:ffff:255.255.255.255") {
		return address, 0, false
	}
	if strings.Contains(text, ":") {
		address, err := netip.ParseAddr(text)
		return address, 128, err == nil && address.Zone() == ""
	}
	var octets [4]byte
	parts := strings.Split(text, ".")
	for i, part := range parts {
		n, err := strconv.ParseUint(part, 10, 8)
		if err != nil || i == len(octets) {
			return address, 0, false
		}
		octets[i] = byte(n)
	}
	return netip.AddrFrom4(octets), 8 * len(parts), true
}

// classfulBits returns the mask of a network that is written without one.
func classfulBits(address netip.Addr) uint64 {
	switch {
	case !address.Is4() || address.As4()[0] < 128 || address.IsMulticast():
		return 8
	case address.As4()[0] < 192:
		return 16
	case address.As4()[0] < 224:
		return 24
	}
	return 32
}

func appendNetwork(dst []byte, k Kind, p netip.Prefix) []byte {
	dst = AppendAddress(dst, p.Addr())
	if k == Inet && p.IsSingleIP() {
		return dst
	}
	return strconv.AppendInt(append(dst, '/'), int64(p.Bits()), 10)
}

// AppendAddress prints an address as PostgreSQL does. After exactly six groups of zeros, the rest is written as in IPv4.
func AppendAddress(dst []byte, address netip.Addr) []byte {
	if octets := address.As16(); [12]byte(octets[:]) == [12]byte{} && octets[12]|octets[13] != 0 {
		return netip.AddrFrom4([4]byte(octets[12:])).AppendTo(append(dst, "::"...))
	}
	return address.AppendTo(dst)
}

// The binary format is four bytes and then the address: its family, the length of the mask, whether it is a cidr, and its length.
const familyIPv4, familyIPv6 = 2, 3

func familyOf(address netip.Addr) byte {
	if address.Is4() {
		return familyIPv4
	}
	return familyIPv6
}

func parseBinaryNetwork(k Kind, data []byte) (Datum, error) {
	address, ok := netip.AddrFromSlice(data[min(4, len(data)):])
	if ok && data[0] == familyOf(address) && int(data[3]) == len(data)-4 {
		if p := netip.PrefixFrom(address, int(data[1])); p.IsValid() && (k == Inet || p == p.Masked()) {
			return NewNetwork(p), nil
		}
	}
	return Null, binaryError(k.Type())
}

func appendBinaryNetwork(dst []byte, k Kind, p netip.Prefix) []byte {
	address := p.Addr().AsSlice()
	return append(append(dst, familyOf(p.Addr()), byte(p.Bits()), byte(NewBool(k == Cidr).n), byte(len(address))), address...)
}
