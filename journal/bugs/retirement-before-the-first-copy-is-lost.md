# A retirement before the first copy of the catalog is lost with `source.dir`

**Found by** a fixer, when the control of `e2e/bugs/recovery/retirement-is-lost-without-a-place-for-a-copy.sh` failed. A `directory` source had just been given `catalog_copy`. A site that was away was retired, `source.dir` was lost, and the site was served again, against HOLD14.

**Cause.** `keepRoll` (`source/keptroll.go`) wrote only into a directory that a round had made for the copy of the catalog, and took its absence for no error.

**Fix.** A new decision makes that directory.

**Test.** `TestADirectorySourceRemembersARetirementThatNobodyHeardOf`.
