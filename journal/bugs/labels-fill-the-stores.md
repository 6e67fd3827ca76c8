# Labels filled the stores

Found by a tester of the stores. Script: `e2e/bugs/stores/labels-fill-the-stores.sh`.

41 pins reached 12,000 small files. Their labels took two stores past their capacity, and no cold file could be read.

**Cause.** Each pin wrote its own labels, and no share counted them.

**Fix.** Labels count towards the shares, at three times their size. A round also divides the files by which of a user's pins would lose them, and labels each once for all of those.

**What failed.** Counting alone kept the stores well, but then the 41 moves crowded each other out and none ended. That led to the shared labels, and to holds that lacked room trying again one at a time.

**Shown by** `store.TestLabelsCountTowardsTheShare`, `evacuate.TestAFileIsLabelledOnceForAllOfAUsersPins`, `replica.TestHoldsThatLackedRoomTryAgainOneAtATime`.
