# A replaced catalog node is believed once the new one is silent

**Found by** a tester. Script: `e2e/bugs/pins/replaced-node-outlasts-a-contest.sh`.

A site's only catalog node is replaced by one at another address, and the stores list both. The old one boots, and lets the pins lapse. The source keeps their holds
[while both call](returned-catalog-node-releases-live-holds.md). Once the new one hangs for 7 s, it believes the old one, and a running job's changed files give `EIO`.
`e2e/bugs/catalog/cut-off-catalog-node-releases-live-holds.sh` shows the same with an old node that reaches no store, and a source that has restarted and so knows of no contest.

**Promise.** A live pin stays readable (PIN1), and the source holds what a pin needs (HOLD1).

**Cause.** A leader took the lack of renewals for proof, though it couldn't tell that agents still called it. And a store that listed both nodes took records from each in turn, so both led.

**Fix.** The stores decide which nodes are the site's (`internal/meta/control/replaced.go`).

- A pin ends for want of renewals only once most stores have since taken a record from that leader. That covers `unpin --unrenewed` too.
- A copy names the catalog nodes that wrote it. A store that lists both sets follows the one that was set up last, empty or from a backup.
- A node that knows it was replaced refuses calls about pins, and marks its list of nodes as unconfirmed. So agents and stores that list both go on to the new one.

An old node so keeps every pin that it had, and its word counts at the source only while it has the newest head, on which any later pin is. No timer or memory of the source's enters that.
The source's contest stays, for `status` and for a site whose disks were all cloned.

**Later,** CI showed an old node that got an offer before the stores had answered, and made it its head afterwards. That failed `TestACatalogNodeThatWasReplacedDoesNotSpeakForTheSite` now and then.
The test was right, and a replaced node's head now stays.

**Tried first.** A leader that heard no store called its list incomplete. It still let the pins lapse, and one store's answer made it complete again. This fix replaces that.
Then the set that wrote the newest copy kept the store. The script failed: the old node boots before the new one has written anything, and won.

**Cost.** While most stores are down, no pin lapses and `unpin --unrenewed` waits.

**Not covered.** A worker that lists an old node which reaches no store could stay with it, until [a later fix](worker-stays-with-a-replaced-node.md).
An old node that returns with an empty disk counts as the latest, if stores that list it turn to it. Workers that list only the other are then cut off, so their pins lapse after a lifetime, and `status` there says why.

**Tests.** `TestStoresThatListBothStayWithTheNewerNodes` and `TestNoPinLapsesAtALeaderThatMostStoresDoNotFollow`. Each fails without its part of the fix.
