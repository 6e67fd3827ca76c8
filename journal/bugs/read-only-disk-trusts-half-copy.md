# A disk that went read-only made a half-made copy a snapshot

Found by a tester of the source's answers. Any directory of a read-only superblock was trusted. The fix and the test are those of [read-only-mount-trusts-half-copy](read-only-mount-trusts-half-copy.md).

Script: `e2e/bugs/source-answers/read-only-disk-trusts-half-copy.sh`.
