# Increments went on across an accepted loss

Status: current.
Subject: Backups, restores and undo (bug).

An independent check backed writes up, made the cluster lose them, and accepted that with `--trust-disk`. The next increment continued the chain, so every later restore mixed the lost writes with those that followed: a debit without its credit.

A manifest now has the catalog's count of losses, and a run that finds another count takes a full backup. A loss that no node can notice, as when a lone node starts on an old copy of itself, is not counted and still spoils the chain.

Test: `TestTheBackupAfterAnAcceptedLossIsFull`.
