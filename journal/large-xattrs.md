# One file's xattrs

Any user at the source could stop replication for all, in three ways: over 3 MiB of xattrs failed the fold; over 64 KiB of names failed the `directory`
driver's `listxattr`; and 60 KB on a file with 65,000 links put 4 GB into one sort buffer, because each name's entry has all of the attributes.

| Option | |
|---|---|
| Store xattrs once for each inode | Carries the links, but every listing and permission check gains a second look-up, and btrfs's xattrs still have no bound. Not built |
| Leave the file out of the tree | A wrong ENOENT |
| Drop the xattrs in silence | A wrong answer, and a lost ACL can open a file to those it denied |
| Omit them, say so in the entry, and answer EIO | Chosen. The contents and `stat` still work |

ACLs, capabilities and the SELinux label are kept when they fit by themselves, so the file stays usable. When they don't, asking for the ACL is an error, and the kernel refuses access.

The limit is 4 KiB for each name plus 3 MiB shared among them. A link target can already cost 4 KiB a name, and ext4 allows a file no more, so ordinary files never meet it. A fixed cap
on the product, such as 64 MiB, would still let a thousand files of 160 KB fill 60 GB of every catalog.

Reading the sorter showed a fourth way. A merge holds one block of each run, and a block ends with the record that fills it. So 2,000 files with 3 MiB each would
have taken 2 GB in each of a dozen merges. Values of over 16 KiB are now written aside and read one at a time, and a buffer spills within one file.

The `directory` driver meets a file once for each name, so my first fix would still have read 3 MB for each of 65,000 links, and held 1,024 of those at once. A walk now remembers
the files whose xattrs it omitted. With that file and the others in one tree, the source peaked at 277 MB on btrfs and 395 MB under `directory`.

`status` must name such files after a restart too, when no diff mentions them. So the catalog keeps an index of their names, written in the same ingest as the snapshot.
