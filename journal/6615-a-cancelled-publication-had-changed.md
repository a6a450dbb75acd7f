# A cancelled change of a publication had taken effect

Status: current.
Subject: The change feed (bug).

An independent check cancelled `ALTER PUBLICATION`, and the making of a slot, during their write to etcd. They got 57014, which says that nothing was done.
A write whose outcome is unknown now gives 40003, and such a slot is removed if it can be. The test is `TestACancelledChangeOfAPublicationDoesNotClaimToHaveDoneNothing`.
