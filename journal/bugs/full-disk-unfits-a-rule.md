# A full file system unfits a rule

**Found by** the tester of the core. Something else filled one store's file system, and a job's pass then evicted a rule's files from the sound store too.

**Cause.** That store's room left the sum at once, so the rule lost its promise everywhere.

**Fix.** Stores say how much room their file systems cost them. What one lacks beyond all others counts like [a failed disk's](failed-disk-unfits-a-rule.md): for old promises, and not for new ones.
What several lack is still taken off, or a site whose disks are all smaller than their capacity could never end a promise.

**Tests.** `TestAFullFileSystemEndsAPromiseOnlyOnSeveralStores`, and the script.

**Cost.** A field of `MarkState`.
