# A closed top sends linked copies again

Found by the tester of the source's machines. In a tree whose top has mode 0750, no file with several hard links matches any other, so each conda or uv environment crosses whole. ca881442 spares them.

**Promise.** Copies match if everybody who can enter the tree may read both.

**Cause.** `Reach.Audience` fears a less guarded name whenever the reach differs from the zero value. The top now counts in the reach, but every name lies below it.

**Test.** `e2e/bugs/source/closed-top-sends-linked-copies-again.sh`.

Open.
