# Let no text hide its depth from the guard on the parser's stack

Status: current.

**How it showed.** An independent check ended a node with one statement of 200 KB, `SELECT 0xe+0xe+0xe+...`: the C parser overflowed its stack.

**Cause.** The lexer that measures depth took `e+0` for an exponent, so the whole sum was one token. Reading the guard for other ways past it found a second: `CASE` and `END` are also legal labels of a column, and the count of `UNION`s began anew at each.

**Fix.** Only a decimal number has an exponent, and only one. The count of set operations and joins carries through `CASE` and `END`.

**Test.** `TestDepth`, `TestLabelsDoNotHideDepth`, and `FuzzLexer`, which now also requires the lexer to see every `+` and `-` that PostgreSQL's does.

**Cost.** None.
