# A diff searched a wide directory thousands of times

**Found by** a tester of the ZFS driver. One new file in each of 100 directories cost ten times the CPU if their parent had 20,000 names.

**Cause.** To open a directory by handle, Linux searches its parent for the name, unless that is cached.

**Fix.** The catalog's name is looked up first, from the nearest directory that already was. A directory that has moved isn't found so; once four have gone to the same parent, all the new names there are looked up.
In the test, on 2.3, a diff of 400 directories in a parent of 6,000 looks up 4,800 of ZFS's blocks and not 32,900. Moving 400 there adds 6,600, and not 32,400.

**Test.** `TestAWideParentIsNotSearchedForEachDirectory`, and `e2e/bugs/zfs/wide-directory-slows-diffs.sh`.
