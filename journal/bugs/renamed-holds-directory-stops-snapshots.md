# The files beside the btrfs holds don't follow their directory

**Found by** a fixer of the source, from a tester's lead.

The holds are reached through an open directory, but the ways and the copy of the catalog were reached by its path. If it was renamed under a running source, neither could be written. Evacuated pins then had no copy of the catalog,
and no snapshot was published if a directory above the top keeps users out. After any move, the next start left both files in the earlier directory: the source didn't look for them there, and never deleted them.

**Fix.** `Shelter` (`btrfs/shelter.go`) goes through the open directory. A start in a new directory clones the files from the last, and an earlier directory loses them with its last hold.

**What is left.** A directory that is [found only when a destination calls](new-state-path-forgets-moved-holds.md) gives no files. The source makes them again from that destination's catalog.

**Test.** `btrfs.TestTheShelterFollowsItsDirectory`.
