# A prepared statement kept all of a name that had been cut

Status: current.
Subject: Sessions, the wire protocol and COPY (bug).

An independent check, which had passed at 32c6bd69, took a node of 512MB to 1.5 GB. It prepared statements with names of 10 MB.

We had made that bug. A name is now cut to 63 bytes, as in SQL, and the session is charged for what is left. But the cut was a slice of the decoded string, which kept all of it alive.
It went unseen through two landings, because we ran the scripts of the bugs that we were fixing, and not those of the old ones.

Parse now copies what it keeps. The other messages have no such fault: Bind copies its portal's name from the frame, and the rest only look a name up.

Test: `TestAPreparedStatementKeepsOnlyTheStartOfItsName`. Its first draft failed for another reason: the driver adds a Describe, which may not be that long.
