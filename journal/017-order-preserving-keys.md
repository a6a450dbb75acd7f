# Encode keys so that bytes sort as values do, and equal values have equal bytes

Status: current.

## The problem

An index entry is several values in a row, then a primary key, then a version. The store compares
bytes. So keys must sort as values do, in either direction and with NULLs at either end. No key may
be a prefix of another.

Uniqueness and routing ask for more: equal values must have equal bytes. If 1.0 and 1.00 differed,
they would hash to two shards and a unique index would take both. The same goes for 0 and -0, for
`char(n)` with and without padding, and for one month and thirty days.

## Choices

Sizes follow from the formats. They were not measured on a store, where compression narrows them.

| | Not taken | Taken | Why |
|---|---|---|---|
| Integers | A tag and 8 bytes | A tag that gives the length, then 0 to 8 bytes | An id under 16 million takes 4 bytes, not 9. All widths share one encoding, so a `bigint` parameter bounds an `integer` index as it is. |
| Strings | Groups of 8 bytes and a count | One zero at the end, with 0x00 and 0x01 escaped | Text has no zeros, so it costs 2 bytes. The end is found by one `IndexByte`, and most strings decode without a copy. |
| Descending | Tags of its own | Every bit inverted | One encoder and one decoder. |
| What equality ignores | Extra bits after the key | Left out | Equal values stay equal bytes, with no second rule. |

The last has a cost. A key does not give back the scale of a bare `numeric` or the sign of a zero.
`Type.KeyIsExact` says which types come back whole. An index stores the others in its value too.
`numeric(p,s)` and `char(n)` are exact, since the modifier restores what was left out.

Each key starts with a tag that says where it ends. That costs a byte on strings. In return a key
can be split into its columns without their types.

Measured in one run on a busy machine: a `bigint` key takes 9 ns, a small numeric 44 ns, and a
40-byte text 54 ns. None allocates.

## How it is checked

One property covers order, prefixes, skipping and decoding, for pairs of values of every type in all
four orders. Its values are close to each other on purpose. It is a fuzz target as well. It found nothing.
A second test pins the bytes, since they are on disk.
