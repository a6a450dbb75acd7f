# A regclass carries its name in its value, and a vector is an array with a modifier

Status: current.

A `regclass` compares as a number and prints as a name. Printing happens in many places that have no catalog: the protocol, COPY, casts, `format`, arrays, JSON and errors.

- **An integer, named on output.** Each of those places would need the session, or would silently print a number.
- **A new form of datum with both.** That changes the row and key encodings, for a value that is never stored.
- **A string of four bytes of OID and then the name (chosen).** It sorts by OID, spills and nests in arrays as any string does, and prints without help. The cast to it does the lookup.
  Comparisons cast both sides to `oid`.

The lookup is a stable function, and runs at each execution. Doing it in the binder would be simpler, but sessions share plans, and the answer depends on the user.
Literals become parameters before planning anyway, so the binder seldom sees the name.

`int2vector` and `oidvector` count from 0, and clients rely on that in `indkey[0]` and `generate_subscripts`. Our arrays have no lower bound, and adding one would touch every array function.
A negative modifier on `int2[]` or `oid[]` marks the type instead, so all array functions take vectors as they are, and only the few that deal in subscripts ask for the first index.

No column of a table may have one of these types. So none of this is part of a stored format.
