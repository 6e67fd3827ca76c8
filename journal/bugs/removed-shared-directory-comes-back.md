# A colleague's removed directory came back

- **Found by** the tester of jobs that write.
- **How it showed.** The third job of a chain had it again, empty.
- **Cause.** It was in `DIR` but never in `upper`, so its removal wasn't sent.
- **Fix.** As for [a later removal](later-removal-loses-to-an-earlier-write.md).
- **Test.** `TestOnlyChangesAreKept` and `e2e/bugs/layers/removed-shared-directory-comes-back.sh`.
- **Cost.** None.
