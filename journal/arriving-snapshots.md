# A snapshot that is still arriving

## The problem

We took Pebble's ingest for one step. In its source (2.1.7, `commitPipeline.AllocateSeqNum`) it is two: the tables are
installed, and then their sequence numbers are made visible. In between, `SSTables` lists tables that an iterator hides.

That did no harm until bulk work began to read the tables themselves. A sweep then took the list of snapshots from an
iterator and the versions from the tables, and deleted the new snapshot's versions because no listed snapshot showed them.
Names went missing, and deleted ones came back. `TestReadersRaceFoldAndReclaim` showed it on a shared, overloaded machine.

The source shows a second way, which we never saw happen. Nothing keeps a compaction out of that gap, and one into the bottom
level zeroes sequence numbers. So an iterator could see a snapshot's `s` key without its versions.

## Options

Only the last was built.

1. **Hold a Pebble snapshot during the ingest.** It stops the zeroing but not the sweep's mistake, and bulk reads rely on
   there being no Pebble snapshots.
2. **A lock between ingests and new views.** Every listing would wait for an ingest, which may wait for a flush.
3. **Trust only ingests that have returned.** The list in memory grows after the ingest. A view notes its newest number
   first and refuses anything later, and a sweep leaves later versions alone unless it is finishing a rollback.

## Evidence

On the shared machine, with four or five copies of the test running at once, 11 of 40 runs failed before the change and
none of 54 after it. (The commit's message says six of 23, which was an estimate; this is the count.)
`TestAnArrivingSnapshotIsNeitherShownNorSwept` holds the gap open.
