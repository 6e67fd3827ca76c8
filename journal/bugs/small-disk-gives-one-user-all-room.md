# A small disk gives one user all the room

**Found by** the tester of the fixes to evacuation and `keep`, as a regression of [a fix](full-disk-unfits-a-rule.md). One user's rule took 103 of 108 MiB.

**Cause.** A user's share was three quarters of a sum that included room which only backs old promises. A failed disk did the same.

**Fix.** The share, and the figure that `keep --list` shows, are of the room that is there.

**Tests.** `TestAUsersShareIsOfTheRoomThatIsThere`, and the script.

**Cost.** None.
