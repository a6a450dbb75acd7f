# The nodes of some unit tests shared one scratch directory

Status: current.
Subject: Fault tests and the checker.

CI failed `TestAReceiptOutlastsAPowerCut` with "mkdir /scratch: file exists".

A node of those tests whose disk is in memory has the directory `/`. Its scratch directory was made from that path on the real file system, so all such nodes emptied and made the same one. Two did so at once.

Each now has a temporary directory, as in the other packages. No fault or assertion has changed.
