# A list with a file named `*` passed for UTF-16

**Found by** the tester of the clients. `--from` refused the output of `find -print0`.

**Cause.** A lone `*` beside other paths [counted as a sign of UTF-16](utf-16-list-evicts-the-whole-tree.md), since as a glob it matches everything.

**Fix.** Among several NUL-separated paths, it matches only a file of that name.

**Tests.** `e2e/bugs/clients/file-named-star-passes-for-utf-16.sh`, and `TestAStarAmongNULSeparatedPathsIsOnlyAName`.

**Cost.** None, since such a list was refused.
