# An outgrown rule keeps the files of removed rules

Found by the tester of the fixes to pins. Script: `e2e/bugs/keep/outgrown-rule-keeps-removed-rules-files.sh`.

A user's rule on a data set is unfit, so they keep one part at a time under one name. With room for 97 MiB, 229 MiB of theirs end up protected, and the store drops nearly all files of root's rule. ca881442 doesn't do that.

**The promise.** Rules fill at most 40% of the stores, and kept files aren't evicted.

**The cause.** An outgrown rule stays in the index, and so covers every marked block that it matches, not only those that it had. Nothing bounds that by its promise.

Open.
