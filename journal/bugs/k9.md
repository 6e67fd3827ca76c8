# K9: a wrong record of an inode's names

Tried by a tester of the remaining bugs, and not shown. It takes a stored record that is wrong under a right checksum, which only another bug could write, so the attempt looked for one.

A btrfs tree of about 140 entries had 30 snapshots, with 400 random tries at links, renames, deletions and appends before each. A catalog node was killed before every fifth. After each
snapshot, a view had the source's names, link counts, sizes and bytes, and `verify` passed. At the end it called all three nodes sound, and `verify --listing` found no difference. No record was forged.
