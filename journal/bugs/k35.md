# K35: NFSv4 ACLs in a real tool's encoding

Tried by a tester of the operator's tools, at d25255d. It didn't show.

`nfs4_setfacl` 0.3.7 wrote 600 ACLs, all but three of them random, on files and directories of mode 755. They had up to six entries: allow, deny and audit, inherited or not, for `OWNER@`, `GROUP@`,
`EVERYONE@`, a named user, a numeric one and a named group. A FUSE loopback kept them as `system.nfs4_acl`, and the `directory` driver replicated it.

Eight kinds of user asked a mount for read and search permission on each, 9,600 times in all. The answers were compared with RFC 8881's rule, with the owner allowed unless denied. None was wider,
and 835 were narrower, as the manual allows. The three ACLs that only restate the mode lost nothing.

No real NFS server, TrueNAS or Storage Scale was at hand, so `system.nfs4_dacl` and `system.nfs4_acl_xdr` weren't run. Nor was a sum forged for `verify --contents`.

The same file system gave a symbolic link a size of 0. On Linux 7.3 the view's link had its whole target. Kernels before 6.14, which may cut a cached target to its size, weren't tried.
