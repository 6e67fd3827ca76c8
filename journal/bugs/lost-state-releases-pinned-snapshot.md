# A source that had lost its directory released what it adopted again

Found by a tester of the source's holds. Script: `source-holds/lost-state-releases-pinned-snapshot.sh`.

With the link down, a wiped `directory` source adopted the pinned head as if it were new, and ran `release` on it when the next copy came. Only holds that were
found at a start counted as unconfirmed, and this one wasn't found but made.

Until every destination has called, the first adoption of a run is now unconfirmed too, and so are up to two more that were last written before the start. My first
version let those count as "holds that the catalog doesn't know", and a new source then waited for a destination before its first scan.

Test: `TestWhatIsAdoptedAfterALossMayBePinned`. Cost: a restart in an outage can keep up to three more of the site's snapshots.
