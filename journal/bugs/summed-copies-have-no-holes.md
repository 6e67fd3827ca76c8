# A sparse file in a summed copy had no holes

A lead, shown by the fixer of the drivers. The map of a 1 TB file with two blocks of data, in a plain copy, said that all of it was data. Evacuating it would ask for every block.

**Cause.** The reader that checks sums gave no holes, since one punched later would get past the check.

**Fix.** It answers from the manifest, which has a checksum for each block that isn't all zeros.

**Test.** `directory.TestACopysChecksumsShowItsHoles`.
