# A glob skips linked directories in silence

**Found by** a tester of the clients. The manual's `warm 'data/train/**/*.tar'` left out the shards in a linked directory, counted no link, and exited 0. Bash's `globstar` finds them, and `'data/train/**'` follows the link. That breaks WARM11.

**Cause.** When names follow the `**`, `matchBelow` passes over every entry but a directory.

**Script.** `e2e/bugs/clients/glob-skips-linked-directories.sh`.

**Fix.** It matches in a linked directory too. A first fix [went too deep](glob-climbs-out-through-a-link.md), and [left some links uncounted](glob-skips-links-that-it-cant-follow.md).

**Cost.** Such a glob looks up where each link leads.

**Test.** `warm.TestGlobsGoThroughALinkAndBracesMayHaveSlashes`.
