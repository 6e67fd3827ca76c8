# A damaged manifest

Pebble takes any record of its manifest that fails its checksum for a torn end, and opens the tables that the records before it
name. It then replays the logs that still exist, without noticing that some between are gone. Reclaiming unlists a snapshot in
one log and deletes its versions in the next. So the snapshot could come back listed, without some of its names.

This was found by reading. The bit-flip test never reclaimed, and a first test with one reclaim showed nothing either: the log
with the unlisting was still there, waiting to be recycled. With two, `TestADamagedManifestShowsOnlyWholeSnapshots` got a wrong
listing. The older tables must still exist, which they do until they are compacted and deleted.

| Way | Verdict |
|---|---|
| Take every bad end of the manifest for damage | A power loss could then wipe all catalogs at once |
| Tell damage from a torn write by what follows it | Misses the last record, which is enough, and needs our own reader of Pebble's format |
| Check each snapshot's digest at start | Reads the whole tree |
| Turn the log off | Chosen, and the only one built |

Without the log, each beginning of the manifest is a state that a crash could have left, and `TestPowerLossAtEveryStep` checks
those. Snapshots arrive by ingest and never used the log, and reclaiming already flushed between its steps. The price is that a
restart forgets the deletions since the last flush, and repeats that sweep.

The catalog can still go back without saying so. That is an old disk: a node catches up from its neighbours, and the source from
the destination (`TestTheSourceRecoversItsPlace`, "old catalog").

## A manifest that replaces another

"Each beginning of the manifest is a state that a crash could have left" was true only of the first manifest. Pebble begins a later one with a record
that lists the tables and has no sequence number, and relies on the second record for that. With the second damaged, it counts from the start, and shows
only the keys whose numbers a compaction has zeroed. No test had reached the 128 MiB at which Pebble replaces a manifest.

I saw it in `createManifest` while lowering that limit. `TestADamagedLaterManifestShowsOnlyWholeSnapshots` then got a listed snapshot with the wrong number of names, and no error.
Opening now compares the tables' highest sequence number with the database's, and reports damage. The power-loss test also runs with a new manifest every few edits.

The store's index keeps Pebble's limit and has no such check. It adds an edit for each flush or compaction, not for each snapshot, and each frame is checked when it is read.
