# A tool does not go on with a default where its user has said something else

Status: current.
Subject: Security and operations.

Two tools reported success for something that their user had not asked for. Both were found by reading.

**A backup went to Amazon.** With `AWS_PROFILE`, the keys came from the profile, but its `endpoint_url` was not read. The S3 client reads only keys from those files.
To parse the file ourselves would have missed `[services]` sections and the order of precedence. AWS's own loader of a whole configuration also sets up a search for a machine's role,
which we promise not to make. So we call only its two readers of the environment and of the shared files, at the price of 14 small modules. A profile that is named and missing is an error.
The test reads the configuration and opens no connection.

**An import compared rows, and not their order.** A source with `en_US.UTF-8` has `'a' < 'B'`, and we have the reverse, so equal rows give other ranges and other first rows.
It is now refused unless `--byte-order` is given. The name of the locale is not enough. A database that uses ICU can have `datcollate = 'C'`, and under `C` an encoding such as WIN1252
sorts by its own bytes. `C.UTF-8` is accepted, since code points sort as UTF-8's bytes do. Only the first run asks, so that the switch, when writes have stopped, cannot be refused for it.
