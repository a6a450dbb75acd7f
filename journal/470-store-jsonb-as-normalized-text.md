# Store jsonb as its normalized text

Status: current.

An ORM mostly writes a document whole and reads it whole, as text. Nothing here was timed.

| Option | Why not |
|---|---|
| A tree of datums | Each row that is read or sent would be decoded and printed, with an allocation for each node, and the meter would have to count them. |
| A binary form with offsets, as in PostgreSQL | It finds a key in logarithmic time, but is one more stored format, must be printed for every client, and `json` would still need accessors of its own. |

So a `jsonb` value is the text that PostgreSQL would print for it: keys sorted and distinct, numbers and escapes in one form. Sending it is a copy, a part of it is a substring, and one set of accessors serves both types
([`jsontext`](../internal/value/datum/jsontext/jsontext.go)). Two equal values can still differ in their text, as `1.0` and `1.00` do, so keys and hashes have an encoding of their own, in PostgreSQL's order.

The price is that `->` takes time in proportion to the text before its key, and that a walk of a nested document passes over a byte once for each level above it. The limit of 256 levels bounds that, and the stack.
A query that picks one field from large documents should have an index on that expression.
