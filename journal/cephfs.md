# The directory driver on CephFS

All on Ceph 18 with two ceph-fuse clients, the taker on one and a reader on the other, and 670 files of 220 MB. The kernel client is untested.

| Problem | Change | After |
|---|---|---|
| ceph-fuse puts in an inode number's top 16 bits the order in which it met the snapshot. Two clients gave two snapshots each other's numbers, so another machine, or the same after a remount, would take a held snapshot for deleted | Those bits are dropped, and `ceph.snap.btime` is part of the identity | The reader served alone, and became the taker with no walk of its holds |
| For the same reason a renamed file crossed again | The same | Moving 20 MB and reading the tree cost 0.2 MB |
| A directory's size is that of all below it, and goes on changing in a snapshot, so nothing was adopted beside a busy writer | It shows as 0 | 5 of 5 were adopted, and each view equalled its snapshot |
| Each round read every byte | A file keeps its checksums if its ctime is the same, and was ten minutes old when the last snapshot was taken | 219 MB became under 1 MB |

Comparing ctimes alone had missed 12 of 348 changes in a study, since a future mtime carries the ctime with it, and later writes leave it there. Such a ctime is never ten minutes old.
Writes to such a file, through a hard link, and with the mtime put back all reached the view. `stx_version` would be exact, but needs libcephfs.

An open file of a removed snapshot read as zeros 9 s after the removal. Its path was gone on the other client at once, so the look after each read comes first, and the checksum is a second guard.

A snapshot isn't one instant, and farsnap can't make it one. It shows each file as it first read it, or gives an error.

A hold of c593eaaa's on ceph-fuse has the whole numbers in its UUID. It should still read, but can't be proved again if `source.dir` is then lost. Neither was tried.
