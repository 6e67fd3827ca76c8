# A glob skips links that it can't follow, in silence

**Found by** a tester of the workers' fixes. `train/2026` was a link to an absolute path, at which jobs see the tree. `warm 'train/**/*.tar'` left its shards cold, counted nothing and exited 0, while `'train/*/*.tar'` warns of the link. So it goes with a link that leaves the pin's subtree, or passes a closed directory. That breaks WARM11 and WARM2.

**Cause.** When names follow the `**`, `matchBelow` (`internal/worker/warm/match.go`) drops every link's `deadEnd`, and not only that of a missing target.

**Script.** `e2e/bugs/clients/glob-skips-links-that-it-cant-follow.sh`.

**Fix.** Every such link is counted, since it may have led to a directory.

**Test.** `warm.TestGlobsGoThroughALinkAndBracesMayHaveSlashes`.
