# An index may use only expressions that every node computes alike

Status: current; [588](588-do-not-read-an-irreproducible-index.md) covers the indexes that were made before it.

A write finds the index entry to delete by computing it again. Entry [18](018-expressions.md) left three ways for two nodes to disagree, and so
for an index to lie. We found them by reading, and have not seen one happen. Each also applies to one node before and after an upgrade.

| Source of difference | Rule |
|---|---|
| Time zone rules came from the machine | They come only from a file in the source tree. An index may not use a zone from that file. |
| The last bit of `exp`, `ln`, `power`, `cbrt` and the trigonometric functions | An index may not use them. |
| Unicode's tables come with the Go toolchain | The cluster records their version when it is founded, and a binary with another refuses to start. |

**Zones.** Embedding alone makes equal binaries agree. But the tz database is revised several times a year, and a cluster that had to keep its
first edition would give wrong local times. Refusing named zones in indexes leaves the file free to be updated. Constant offsets remain, UTC among them.

**Floats.** Go's `exp` uses fused multiply-add where the processor has it, and the compiler fuses plain Go code on arm64. Bit-exact results would mean keeping our own
mathematics library. The `numeric` forms are refused too, because they pick their scale from an estimate in floating point. Scaling an interval had products
that could be fused; explicit conversions now forbid that. No test shows this, as we ran only on amd64.

**Unicode.** `lower(email)` is the commonest expression index, so it cannot be refused. A private copy of the case table would not cover `initcap` or regular
expressions. The price of the check is that a cluster cannot move to a Go release with newer tables, until there is a way to rebuild such indexes first.

## What this does not cover

A query's own use of these functions can still differ in the last bit between unlike processors, or by zone rules in the middle of a rolling upgrade. Nothing stored goes wrong by that.
An index that was made with a refused function before this change is kept. Check it with `ledgerline.check_index`.
