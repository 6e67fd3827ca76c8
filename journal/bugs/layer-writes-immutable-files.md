# A layer writes immutable files

Found by the tester of real programs. A snapshot carries no inode flags, so a layer doesn't know of `chattr +i`. No fix was tried.

Open.
