# A layer writes immutable files

Found by the tester of real programs. A snapshot carries no inode flags, so a layer doesn't know of `chattr +i`. Even with them, the view could refuse only a copy-up, since it hears nothing of a removal. No fix was tried.

Open.
