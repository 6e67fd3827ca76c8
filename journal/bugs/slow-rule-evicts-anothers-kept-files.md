# A slow rule evicts another's kept files

**Found by** the tester of the pins. While one user's rule was counted, a pass evicted root's kept files.

**Cause.** The leader then calls every mark covered, [old ones included](leaderless-store-evicts-kept-files.md).

**Fix.** The same.

**Tests.** `TestOldMarksCrowdOutNoneWhileTheLeaderIsSilent`, and the script.

**Cost.** None.
