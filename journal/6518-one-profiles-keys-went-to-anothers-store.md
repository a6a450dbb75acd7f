# One profile's keys went to another profile's store

Status: current.
Subject: Backups, restores and undo (bug).

An independent check set `AWS_DEFAULT_PROFILE`. One library chose the endpoint by it, and the other, which knows only `AWS_PROFILE`, took the keys of the profile `default`. The second is now told the profile's name.

Test: `TestTheKeysAreOfTheProfileWhoseStoreGetsThem`.
