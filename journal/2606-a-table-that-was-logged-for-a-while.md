# A late consumer missed a table that was logged only for a while

Status: current.
Subject: The change feed (bug).

An independent check made a table logged, inserted a row, and made it unlogged again. A consumer that was behind got nothing.

A period of the feed passes over changes to unpublished tables, and looked only at its end for one that had become published. It now ends at any change to a table that would be published if it were logged.
The cost is a shorter period, and so perhaps a scan, for each change to such a table.

Test: `TestALateConsumerGetsATableThatWasLoggedForAWhile`.
