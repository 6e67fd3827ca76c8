# After both catalogs are lost, a `directory` source's site waits for a new copy

**Found** while writing the script for [the pins that end then](pin-ends-with-both-catalogs-off-btrfs.md). `e2e/bugs/remaining/both-catalogs-lost-waits-for-a-new-copy.sh` shows it.
New jobs wait until the site's tool makes its next snapshot. `status` says that the destination is back at snapshot 1.

**Cause.** With this driver nothing at the source shows that there was a site, so it offers the newest copy as snapshot 1 at once. The stores then show a higher number, and the source has nothing new to give that to.

No fix was tried. The source could adopt its newest snapshot again under a new number.

Open.
