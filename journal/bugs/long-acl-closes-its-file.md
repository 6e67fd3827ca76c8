# An ACL of over 511 entries closes its file

Part of K39, and a limit that the manual states. All but the file's owner get `E2BIG`. Script: `mounts/long-acl-closes-its-file.sh`.

**Cause.** `fuse_get_acl` (`fs/fuse/acl.c`) asks for the ACL with a buffer of one page, and turns `ERANGE` into `E2BIG`.

Its source has `kmalloc(PAGE_SIZE)` and no second try, so no reply can be longer, and an entry always takes 8 bytes.

**Why it stays.** The agent could answer with only the entries of the users who have lately come. But the kernel keeps one ACL for each inode, and since Linux 6.2 `getfacl` and `cp -a` get that one too. They would silently show and copy a
part of the ACL, and a wrong answer is worse than an error. Hiding the ACL, or the group's bits, is as wrong. Only a mount on which the agent checks every permission itself avoids the kernel's buffer, at a request for each name of each path.

Open.
