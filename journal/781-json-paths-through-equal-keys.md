# A JSON path tries each of an object's equal keys

Status: current.

**How it showed.** `'{"a":{"b":1},"a":{"c":2}}'::json #> '{a,b}'` was NULL. In PostgreSQL it is 1.

**The cause.** Each step took the last member with its key. PostgreSQL takes the last match of the whole path.

**The fix.** The path is followed through every such member. That costs nothing for a value without equal keys.

**The test.** The last case of `test/sql/testdata/portable/json`.
