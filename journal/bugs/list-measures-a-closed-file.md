# A reading list gives one user the size of another's closed file

**Found by** the tester of the read path's fixes. Alice's job read a common program, and then a file in a directory of mode 700. Bob's read only that program. In his `status --json`, the list's `fetched_bytes` less its `read_bytes` was the size of her file. ca881442 does the same.

**Promise.** Users learn only what the source allows.

**Cause.** `View.Restrict` covers fills, guesses and surveys. A view still fetches all blocks of a list that it follows, and counts them for its user.

**Script.** `e2e/bugs/reads/list-measures-a-closed-file.sh`.

**Fix.** In what an ordinary user is told, a list has brought only what the job has read of it.

**Test.** `TestAUsersCountersDoNotDependOnWhatAListHasBroughtInVain`.

**Cost.** Only root sees what lists waste.
