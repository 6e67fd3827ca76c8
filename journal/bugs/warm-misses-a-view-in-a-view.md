# `warm` misses a view in a view

**Found by** the tester of the clients. A nested `run` had its view inside the outer one. `warm` of a file there fetched the outer snapshot's version, and exited 0.

**Cause.** The first view on a path's way got all the rest of it.

**Fix.** The path goes on to any view that is mounted further along it.

**Tests.** `TestAPathMeansTheInnermostViewOnItsWay`, and the script.

**Cost.** None. A glob, a link or a whole directory of the outer view [still meant that view's files](warm-follows-a-link-past-an-inner-view.md).
