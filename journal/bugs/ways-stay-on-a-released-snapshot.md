# `farsnap:ways-UUID` stays on the site's ZFS snapshots

**Found by** a fixer of the source, from a tester's lead.

With `follow`, a hold's ways are a property of the site's own snapshot. The release removed only the tags, so each snapshot that the site kept had the property for good.

**Fix.** The release also removes the property (`dropWays`, in `zfs/ways.go`). That comes second: a crash in between leaves a property, where the other order would leave a hold that admits everyone.

**Cost.** One `zfs get` for each release of a site's snapshot, and a `zfs inherit` if it has the property.

**Test.** `zfs.TestAReleaseLeavesNoPropertyOnTheSitesSnapshot`.
