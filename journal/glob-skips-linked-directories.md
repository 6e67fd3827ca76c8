# A glob skips linked directories in silence

**Found by** a tester of the clients. The manual's `warm 'data/train/**/*.tar'` left out the shards in a linked directory, counted no link, and exited 0. Bash's `globstar` finds them, and `'data/train/**'` follows the link. That breaks WARM11.

**Cause.** When names follow the `**`, `matchBelow` passes over every entry but a directory.

**Script.** `e2e/bugs/clients/glob-skips-linked-directories.sh`.

Open.
