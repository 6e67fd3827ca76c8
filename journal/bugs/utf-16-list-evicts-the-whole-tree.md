# A list in UTF-16 evicted the whole tree

**Found by** a tester of the workers' fixes. A list with one Cyrillic path, in UTF-16 without a byte-order mark, made `evict` drop every file. `warm` reads lists in the same way.

**Promise.** A bad line is reported and left out, and only the named files are touched.

**Cause.** `internal/worker/warm/list.go:70` wants a third of the bytes to be NULs, which holds only for Latin names. The list passes for one from `find -print0`, and its first slash for a path.

**Script.** `e2e/bugs/jobs/utf-16-list-evicts-the-whole-tree.sh`. d25255d has it too.

**Fix.** In a NUL-separated list, a lone `/`, `.` or `*` may only come first, and the next path must start with it, as `find` prints them. Anything else is refused as UTF-16.

**Test.** `TestUTF16WithoutAMarkIsNotTakenForTheWholeTree`.
