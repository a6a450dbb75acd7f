# Retry lease renewals at once when an etcd member stops

Status: current.

## Symptom

In three runs of three, at 14 nodes and a lease of 2 s, a clean stop of a member of etcd made other nodes log failed renewals for 1-2 s. On a starved
machine, seed 16026 gave a 57P03 on a node that was not being restarted.

## Cause

We logged every failed or slow call, and the end of every session, while five members restarted in turn. We had expected calls that hung for a timeout. In that run none took
even 150 ms. There were three ways to fail at once:

1. The member stopped with the write under way. The client never repeats a write whose outcome is unknown, though a renewal is built to be applied twice.
2. The leader was handing over, and refused the proposal. That was taken for an unknown outcome, and it is a certain one.
3. The client saw a new term at its next routine check, up to a second later, and ended the session for the sake of lost writes. The write that it aborted was 2 ms old, and sound.
   A restart can change the term twice, once at the stop and once at the return. That would spread failures over 1-2 s.

A fourth is from reading: a leader that is handing over drops what is forwarded to it, and the client noticed only after 200 ms.

Each failure cost a pause of 50 ms, and the first starts the 2 s after which a node without a lease refuses statements.
The test of [126](126-transfer-locks-with-the-leadership.md) looks only at requests, and with a lease of 10 s none noticed.

## Fix

- Renewals, releases and disk epochs are marked as repeatable, and are made again like reads: after 2 ms at first, not 50.
- A refused proposal is made again, whatever it is.
- A new term ends a session only when a call has become slow.
- A member ends the repeatable writes that it has under way as soon as its leader changes. It leaves the others, which may yet commit. An operator's own etcd does not, and there it takes the 200 ms.

We did not make a stopping member drain its calls. That would help only clean stops, and only with the embedded etcd.

The cost: a renewal that is under way when etcd is lost for good now fails after 5 s, as one that begins later always did.

## Measured

`TestRestartingEtcdsMembersFailsNoRenewalElsewhere` restarts five members while versions follow each other. Before the fix it failed, with three failed renewals.
After it, it passed five times of five, and three of three when changed to 14 nodes and a lease of 2 s. The plan of seed 16026 passed later, on a less busy machine ([168](168-stop-serving-before-etcd-closes.md)).
