# The exceptions that the documents admitted

A reader of ca881442's documents listed 68. These admit a loss, a wrong answer or a leak under default settings. The others admit waits, costs, gaps in testing, or harm that takes a setting or an operator's order.

| Id | What | Result |
|---|---|---|
| XA1, XB1 | A restore that nothing shows | Open: [disk images](bugs/disk-images-give-an-older-snapshot.md) |
| XB2 | A stale witness hides a restore | Fixed [for files](bugs/stale-witness-hides-a-restore.md), [in place](bugs/stale-witness-hides-a-restore-in-place.md) and [for two stores](bugs/stale-witness-of-two-hides-a-restore.md). Images are as above |
| XA2, XB4 | A short read that no agent hears of | Open, with no script: [Linux's own](failed-reads.md) |
| XA3, XB3 | An agent hands back an ended pin | [Fixed](bugs/agent-hands-back-a-just-ended-pin.md) |
| XA5 | An upgrade strands evacuated blocks | [Fixed](bugs/stripes-strand-evacuated-blocks.md) |
| XA6 | A late `release` ends a later hold | [Fixed](bugs/late-release-ends-the-next-takers-hold.md) |
| XA7 | A layer loses writes on a full disk | [Fixed](bugs/full-disk-loses-a-layers-writes-silently.md): the job fails |
| XA8 | What `DIR` doesn't keep | ACLs are kept now, and [only changes are copied](bugs/idle-job-undoes-anothers-writes.md). Other xattrs and special files: no time |
| XA9 | Rules go with the catalog nodes | [Fixed](bugs/lost-catalogs-drop-kept-files.md) |
| XA10 | Hard links part under a layer | See [a write](bugs/write-parts-hard-links.md), fixed, and [a chmod](bugs/chmod-parts-hard-links.md) |
| XA11, XA28, XB32 | Joined pins, layers and excluded mounts show other trees | As asked for |
| XA12 | `--afresh` gives a second tree | [Open](bugs/afresh-gives-a-lost-name-a-second-tree.md). It [no longer ends a listed pin](bugs/afresh-ends-a-cut-off-jobs-pin.md) |
| XA19 | Identical contents confirm a guess | [Fixed](bugs/public-file-shows-a-private-copy.md) |
| XA20, XB34 | An old pin admits users | [Fixed](bugs/old-pin-keeps-a-closed-folder-open.md) for folders above the top. Inside it, a view keeps its snapshot's modes by design. A rule's old groups: no time |
| XA21, XA22 | Visible pin names, plain disks, trusted keys | By design |
| XA25 | A finished job that is requeued gets a new tree | No time |
| XA26 | A kept name turns into a glob | [Fixed](bugs/kept-name-turns-into-a-glob.md) |
| XA27 | Metadata that differs | See [long ACLs](bugs/long-acl-closes-its-file.md) and [owners](bugs/owners-show-as-nobody.md). The rest: no time |
| XA30, XB5 | An earlier release's wrong blocks | [Fixed](bugs/worker-cache-keeps-a-mended-block.md) for workers' caches. See also [a block that the source lacks](bugs/recheck-passes-an-unheld-wrong-block.md) |
| XB7 | Bad memory | No time |
| XB8 | A CephFS snapshot is no instant | [Tried and held](bugs/cephfs-view-is-its-snapshot.md) |
| XB9, XB10 | Every copy of evacuated data is lost | Nothing is left to serve. Reads give `EIO` |
| XB11 | `kept_for` runs out | [Fixed](bugs/pruned-head-loses-a-live-pins-files.md) where the stores have room. See also [a pin that doesn't fit](bugs/pruned-head-loses-a-large-pins-files.md) |
| XB20 | The second place fails too | [Fixed](bugs/failing-second-place-loses-an-evacuated-pin.md) for pins. See also [numbers](bugs/unrecorded-number-names-a-second-tree.md) |
| XB28 | A start on another btrfs without `source.dir` | Tried and held. A pause is lost with it, though |
| XB30 | An unreadable `revoked-kept.crl`, beside an outdated list | No time |
| XB31 | A damaged manifest puts a catalog back | Tried and held: with the only node's cut back by two snapshots, a job waited for the link, and then got the head |
| XB33 | Guards after a loss of both catalogs | Tried and held, by `relisted-pin-gets-todays-guards` and `unrecorded-guards-are-lost-with-both-catalogs` |
