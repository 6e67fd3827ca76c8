# Kept paths that overlap count twice

**Found by** the tester of `keep`. A rule on a directory and a file in it needed room for that file twice.

**Cause.** Each path of a rule was counted by itself.

**Fix.** A rule counts by directory, and one that it takes whole stands for all other matches there. It remembers the files that it has looked up by name, and up to 65,536 that patterns
match if it has several paths.

**Tests.** `TestFollowingDiffsMatchesWhatAWarmWould`, which now has rules that overlap, and the script.

**Cost.** Up to 10 MiB of the index for a rule with a pattern among several paths.
