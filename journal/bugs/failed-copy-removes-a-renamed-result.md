# A failed copy removes an earlier job's result

- **Found by** the tester of the fixes to writable layers.
- **How it shows.** A job renames a kept file, and `DIR` has no room for the new name. The old name is removed all the same, so after `layers discard` the file is nowhere. ca881442 kept it.
- **Promise.** `discard` gives up only that job's writes (docs/writable.md).
- **Cause.** The receiver goes on after a failed path, and so applies the removals too.
- **Test.** `e2e/bugs/layers/failed-copy-removes-a-renamed-result.sh`.

Open.
