# Many moved files cost a rule all of its files

**Found by** the tester of the stores' fixes, with `mv incoming/* env/`.

**Cause.** [The fix for moves](moved-files-unkeep-a-rule.md) notes 1,024 names, and records 32.

**Open.** Larger bounds would only move the limit. Telling moved files by their ctimes wasn't tried.
