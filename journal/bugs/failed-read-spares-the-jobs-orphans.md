# A failed read spared the job's orphans

The tester of the read path found it. A reader that a launcher had put in the background outlived `run`, and wrote a result from no data.

**Cause.** `run` killed the command's descendants, but orphans are its own children.

**Fix.** It also kills its own descendants that are in another mount namespace, unless they are older than the job. It does so too if the command ends first, or the view's path is lost.

**Test.** `TestNoJobSucceedsAfterAFailedRead`.

**Cost.** Nothing.
