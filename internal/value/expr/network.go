package expr

import (
	"net/netip"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
)

var networkFunctions = []builtin{
	{">>=(inet, inet) bool", containsNetwork(0)},
	{">>(inet, inet) bool", containsNetwork(1)},
	{"<<=(inet, inet) bool", swapped(containsNetwork(0))},
	{"<<(inet, inet) bool", swapped(containsNetwork(1))},
	{"&&(inet, inet) bool", func(_ *Env, a Args) (datum.Datum, error) {
		return datum.NewBool(a.At(0).Network().Overlaps(a.At(1).Network())), nil
	}},
	{"inet_same_family(inet, inet) bool", func(_ *Env, a Args) (datum.Datum, error) {
		return datum.NewBool(a.At(0).Network().Addr().Is4() == a.At(1).Network().Addr().Is4()), nil
	}},
	{"host(inet) text network", func(env *Env, a Args) (datum.Datum, error) {
		if env.precedes(wire.V6) {
			return datum.NewText(a.At(0).Network().Addr().String()), nil
		}
		return datum.TakeBytes(datum.AppendAddress(nil, a.At(0).Network().Addr())), nil
	}},
	{"masklen(inet) int4", ofNetwork(func(p netip.Prefix) datum.Datum { return datum.NewInt(int64(p.Bits())) })},
	{"family(inet) int4", ofNetwork(func(p netip.Prefix) datum.Datum {
		if p.Addr().Is4() {
			return datum.NewInt(4)
		}
		return datum.NewInt(6)
	})},
	{"network(inet) cidr", ofNetwork(func(p netip.Prefix) datum.Datum { return datum.NewNetwork(p.Masked()) })},
	{"netmask(inet) inet", byMask(false, func(_, mask byte) byte { return mask })},
	{"hostmask(inet) inet", byMask(false, func(_, mask byte) byte { return ^mask })},
	{"broadcast(inet) inet", byMask(true, func(octet, mask byte) byte { return octet | ^mask })},
	{"set_masklen(inet, int4) inet", setMaskLength},
	{"set_masklen(cidr, int4) cidr", setMaskLength},
}

// containsNetwork asks that the second network's mask be longer by at least so many bits.
func containsNetwork(longerBy int) evalFunc {
	return func(_ *Env, a Args) (datum.Datum, error) {
		outer, inner := a.At(0).Network(), a.At(1).Network()
		return datum.NewBool(inner.Bits() >= outer.Bits()+longerBy && outer.Overlaps(inner)), nil
	}
}

func ofNetwork(f func(netip.Prefix) datum.Datum) evalFunc {
	return func(_ *Env, a Args) (datum.Datum, error) { return f(a.At(0).Network()), nil }
}

// byMask computes each byte of an address from those of another address and of its mask.
func byMask(keepsMask bool, f func(octet, mask byte) byte) evalFunc {
	return ofNetwork(func(p netip.Prefix) datum.Datum {
		octets := p.Addr().AsSlice()
		for i := range octets {
			octets[i] = f(octets[i], ^byte(0xFF>>min(max(p.Bits()-8*i, 0), 8)))
		}
		address, _ := netip.AddrFromSlice(octets)
		if keepsMask {
			return datum.NewNetwork(netip.PrefixFrom(address, p.Bits()))
		}
		return datum.NewNetwork(netip.PrefixFrom(address, address.BitLen()))
	})
}

func setMaskLength(_ *Env, a Args) (datum.Datum, error) {
	address, bits := a.At(0).Network().Addr(), int(a.At(1).Int())
	if bits == -1 {
		bits = address.BitLen()
	}
	p := netip.PrefixFrom(address, bits)
	switch {
	case !p.IsValid():
		return datum.Null, pgerr.New(pgerr.InvalidParameterValue, "invalid mask length: %d", bits)
	case a.call.Type.Is(datum.Cidr):
		p = p.Masked()
	}
	return datum.NewNetwork(p), nil
}
