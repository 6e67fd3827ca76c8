# A glob climbs out through a link

**Found by** a tester of the workers' fixes. With a link from `data/train/root` to `../..`, `warm 'data/train/**/*.tar'` walked the whole tree and fetched each `*.tar` in it: 23 files, where Bash's `globstar` finds 3. That breaks WARM1. It came with [following links there](glob-skips-linked-directories.md).

**Cause.** `matchBelow` (`internal/worker/warm/match.go`) goes all the way down from a link's end, even if that lies above the glob's start. Bash matches only in the linked directory itself.

**Script.** `e2e/bugs/clients/glob-climbs-out-through-a-link.sh`.

**Fix.** `matchLinked` matches only there too, and counts the link if that directory has others in it.

**Test.** `warm.TestGlobsGoThroughALinkAndBracesMayHaveSlashes`.
