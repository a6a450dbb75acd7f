# Cancel requests through another node were dropped

Status: current.
Subject: Sessions, the wire protocol and COPY (bug).

An independent check sent 300 cancel requests at once through a node that did not have their sessions. About 185 statements went on, and committed.

A node passed on 100 requests a second, since they need no login. Now only those that find no session use that allowance up. When it is used up, a request waits for its turn.
One is still dropped if a flood of stray requests would make it wait over 5 s.

Test: `TestNoCancelRequestThroughAnotherNodeIsDropped`.
