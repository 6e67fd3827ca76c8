# Look-ahead measured a closed directory

The tester of the read path found it. A user's counters gave the size of another's closed file.

**Cause.** Fills and guesses checked no permissions.

**Fix.** The agent gives each view the rights of the user who asked for it, and its record keeps their groups. Fills, guesses and a runner's survey leave out what that user can't list or read.

**Test.** `TestLookAheadHasItsUsersRights`.

**Cost.** On a `mount`, look-ahead has the mounter's rights, whoever reads.
