# A job that was once large is never spared

**Found by** the tester of the stores' fixes. A named pin had read much, and a pass had evicted that. It then read 4 MB, and the next pass evicted all of that too. Release ca881442 spares it.

**Promise.** One job's large pass displaces its own data first.

**Cause.** A job's size is `space.peak`, which never falls while the job fetches something each day.

**Test.** `e2e/bugs/stores/once-large-job-is-never-spared.sh`.

Open.
