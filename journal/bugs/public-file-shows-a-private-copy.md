# A public file shows a private copy

Found by the tester of suspected bugs. A public file read faster if its owner had a copy in a closed directory.

**Cause.** Any two files of one owner matched, unless others could write them.

**Fix.** Two files match only if the same users can read both.

**Test.** `TestAudiences` and `TestPrivateAndPublicFilesNeverMatch`. They and `TestACopyCrossesOnlyIfItIsAnothersSecret` used to require this match, the second as `TestOnlyTheOwnersPrivateAndPublicFilesMatch`.

**Cost.** A private copy of a public file crosses again. Below a closed directory, so does each copy that has several hard links, as in a conda environment.
