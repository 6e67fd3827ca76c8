# A view of CephFS is no instant

**Found by** the tester of suspected bugs. A program wrote through two CephFS clients, and a view had a later write without an earlier one.

**Cause.** CephFS's own snapshot is like that. In two runs on Ceph 16, all 32 views equalled their snapshots, read again two seconds later. Seven of those were of no one instant.

**Not farsnap's.** A view is promised to be one source snapshot, and it is. `e2e/bugs/source/cephfs-view-is-its-snapshot.sh` replaces the script, and checks that with the same load.
Its control stops the writer, and still requires one instant. It needs Ceph's daemons and `ceph-fuse`.
