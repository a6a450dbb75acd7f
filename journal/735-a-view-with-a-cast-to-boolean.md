# Accept a view with `'t'::boolean` again

Status: current.

**How it showed.** Such a view got 0A000, once printed queries were parsed again and compared.

**The cause.** The library prints that cast as `true`, which is another tree.

**The fix.** The second attempt to print a query also puts the operand of a cast to `boolean` in parentheses.

**Test.** The last case of `test/sql/testdata/portable/views`.

**The cost.** None.
