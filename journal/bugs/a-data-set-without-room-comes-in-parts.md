# A data set without room comes in parts

**Found by** a job that read 500 of 3,000 pictures of 100 KB, in 30 directories, with look-ahead. Its one store had 500 MB, and 336 MiB had just been warmed for a live pin.

**Cause.** The set's plan ended for lack of room, as it should. But each wait still brought a guess of 4 MiB, which asks for no room: 244 MB in all.
And a job that hadn't yet read 64 MiB got each directory as a small plan of a start, which needs none either.

**Fix.** A plan tells its views that it lacked room (`PlanState.cramped`). A view remembers the last such subtree, makes no guesses in it, and has the plans for its parts yield.

| Warmed MiB that had to cross again, in single runs | Before | After |
|---|---|---|
| The job had read 72 MiB elsewhere. Without look-ahead: 11 | 223 to 242 | 32 |
| It began with the pictures | 175, 178 | 18 |

A whole epoch in a store that was empty, or full of an ended job's files, took 4.0 to 4.2 s, against 3.5 to 3.8 s before and 3.4 to 3.7 s with b2be9bfb. Round trips alone would take 49 s.

**A wrong guess.** Stopping only the guesses, below the latest such plan, changed nothing. One directory's plan soon replaced the whole set's, and small plans brought what guesses didn't.

**What is left.** Guesses and small plans come until the first plan lacks room. A set with one program or library in it is exempt as a whole, as the manual says.

**Tests.** `view.TestWhatAPlanHadNoRoomForDoesNotComeInParts` and `plans.TestOnlyAProgramTakesRoomThatTheStoresCannotSpare`.
