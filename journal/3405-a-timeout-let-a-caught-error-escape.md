# A timeout let a caught error escape

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check. A loop that catches its own 22012 reported that error at its `statement_timeout`, and not 57014, in 47 of 60 runs.

**The cause.** No handler runs once the statement's context has ended. The error in hand was then passed on in place of the reason.

**The fix.** The block returns why the context has ended. A fault of the cluster is still reported as itself.

**The test** is `TestACancellationOutranksAnErrorThatAHandlerWouldTake`. Its first form cancelled itself within the failing expression, and passed without the fix. It now lets that loop time out 20 times.
