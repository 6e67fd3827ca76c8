# The names beside the holds can be a minute late

**Found by** a fixer, by reading. After a failed write, as on an encrypted ZFS dataset that may get no child yet, `keepNames` tried again only after a minute. It could rest as long after a write that had waited for the catalog's copy.
Having no place also counted as having warned, so a real failure that followed wasn't logged.

**Fix.** It tries again after 2 s, rests for at most 10 s, and counts only real failures as logged.

**Cost.** A source whose place keeps failing spends up to a fifth of one thread on trying.

**Tests.** `TestNamesAreKeptSoonAfterThereIsAPlace` and `TestAFailureToKeepNamesIsLoggedOnceThoughThereWasNoPlaceBefore`.
