# A list in UTF-16 without a mark meant the whole tree

**Found by** a tester of the operator's tools, as a lead. `estimate --from` took such a file for NUL-separated one-letter names, of which `/` selected everything.

**Fix.** A list that is a third NULs, and has a lone `/`, `.` or line end among its names, is refused with the cause. Its kind is now judged from its first 8 KiB, or its end.

**Test.** `TestUTF16WithoutAMarkIsNotTakenForTheWholeTree`.
