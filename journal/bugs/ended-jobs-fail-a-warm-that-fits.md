# Ended jobs fail a warm that fits

**Found by** the tester of the stores' fixes. Nine small jobs had filled the stores, and ended. A `warm` of 65% of the capacity failed three times in a row. Release ca881442 passes at 65%, and fails narrowly at 70%.

**Promise.** A full store drops its oldest contents.

**Cause.** `sparedJobs` spares jobs for a day after their last fetch, ended or not, and now does so as soon as the new job has a quarter of probation, where it took a half.

**Test.** `e2e/bugs/stores/ended-jobs-fail-a-warm-that-fits.sh`.

Open.
