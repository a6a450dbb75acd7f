# `status` was healthy while a removed node still voted

Status: current.
Subject: Security and operations (bug).

An independent check removed a dead node of three, as `status` advised. `status` then exited with 0. One crash of another node stopped the cluster, whose member of etcd waited for the removed one.

Three voters never become two, because the removed one and one other would be a quorum until the change is applied. So the wait is the protection against old disks, and it stays.
What was wrong is the report. `status` now says degraded until a new node has taken the vote.

Test: `TestStatusIsNotHealthyWhileARemovedNodeVotes`.
