# Destroying the newest followed snapshot published the one before

**Found by** a tester of the ZFS driver. The site's newest snapshot was released and destroyed. A job had read Tuesday's tree, and a later one read Monday's.

**Cause.** The driver compared a candidate only with the holds that were left.

**Fix.** The source now remembers the age of what it published last, for all drivers. The ZFS driver gives each hold an age, and holds nothing that is older than that.
For a snapshot that was taken in this pool the transaction decides. For a received one, both its `creation` and its order of arrival must be no earlier. Going back takes `farsnap snapshot --allow-older`.

**Test.** `TestFollowingNeverGoesBackUnasked`, and `e2e/bugs/zfs/follow-goes-backwards.sh`.
