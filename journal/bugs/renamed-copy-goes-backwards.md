# An old copy was published when it was renamed

Found by a tester of the source's answers. Without birth times, the rename's ctime counted as the copy's age. A copy's top no longer counts by its ctime, and a renamed directory is known by its file handle.

Test: `directory.TestARenamedCopyIsNoNewerWithoutBirthTimes`.

Script: `e2e/bugs/source-answers/renamed-copy-goes-backwards.sh`.
