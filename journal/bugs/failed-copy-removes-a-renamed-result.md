# A failed copy removed a renamed result

- **Found by** the tester of the fixes to writable layers. It was never released.
- **How it showed.** In a full `DIR`, the new name failed and the old one went.
- **Cause.** A failed path no longer stopped the removals.
- **Fix.** It does.
- **Test.** `TestAFailedCopyRemovesNothing` and `e2e/bugs/layers/failed-copy-removes-a-renamed-result.sh`.
- **Cost.** A job's removals make no room for its own files.
