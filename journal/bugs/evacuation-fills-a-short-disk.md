# An evacuation fills a short disk

**Found by** a tester of the core. Script: `e2e/bugs/stores/evacuation-fills-a-short-disk.sh`.

Other files had left each store 100 MB of its `capacity` of 500 MB. A pin's evacuation of 120 MiB took all of that room, and kept it while the source kept the hold.
Another pin's 8 MiB were never evacuated. Of 16 MiB that a job then read, no file was still hydrated. `status` said that too few stores could be reached.
With `capacity` set to the room that there was, all went well.

**The promise.** Evacuated data may fill 40% of a store, and an evacuation that doesn't fit gives its room back ([stores](../../docs/stores.md#evacuated-data)).

**Cause.** `keptLimit` in `internal/store/disk/keep.go` is 40% of `capacity`, and not of what the file system leaves. So the write fails first, with `errNoRoom`.
`placer.call` takes that for a silent store, so `Keeper.Keep` tries for ever, and the move is never abandoned.

**Fix.** A new evacuation's share is 40% of the room that the store has. A store that can't write, and has spent that share, says that it lacks room, so the move is abandoned.
Copies of what is kept already may still fill 40% of `capacity`, since they can't be fetched again.

**Cost.** On a short disk, an evacuation that would only just have fitted is refused, and its hold stays.

**Tests.** `store.TestAnEvacuationsShareIsOfTheRoomThatThereIs` and `store.TestASecondCopyMayPassAShortDisksShare`.
