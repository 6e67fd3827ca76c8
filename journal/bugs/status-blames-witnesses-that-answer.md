# `status` blamed witnesses that had answered

Found by a second reader of the witnesses, with 40,000 pins.

While the leader took in a large copy, `status` said that the stores didn't answer, and advised `retire --dead`.

**The cause.** A store counted as heard only once its copy was in the state.

**The fix.** The leader also notes that it has answered, and says what it is doing.

**The test.** `TestAStoreWhoseCopyIsBeingTakenInIsNotCalledSilent`.

**The cost.** None.
