# A field of a function's row could not be grouped by

Status: current.
Subject: SQL, values and keys (bug).

**Found by** an independent check. `SELECT (f(u)).a ... GROUP BY (f(u)).a` gave 42803, and so did `to_json(f(u))::text`. It showed under an outer join, which turned out to have no part in it.

**The cause.** The binder made a new function each time that it took a record apart, and calls of different functions are never equal.

**The fix.** It keeps the last such function of each name, and uses it again if it would compute the same from a record of the same width.

**What is left.** Keeping only the last bounds the work. So the error stays if the query takes a namesake from another kind of row in between. `GROUP BY` a position always works.

**Test.** `TestAPartOfAFunctionsRowCanBeGroupedBy`.
