# The image had no root certificates, and the unit stopped with its worker

Status: current.
Subject: Security and operations (bug).

A reading of the files found both. The slim base image has no certificates, so a backup could reach no bucket by HTTPS. They are now copied from the build's image.
A build's worker asks to be killed first when memory runs out, and by default systemd then stops the whole unit. It now has `OOMPolicy=continue`.

`TestTheUnitAndTheDockerfileFitTheBinary` checks the text of both, and has systemd verify the unit. The image was not built.
