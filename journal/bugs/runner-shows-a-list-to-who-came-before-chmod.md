# A runner showed a list to a user who came before a `chmod`

**Found by** a tester of the read path's fixes. Bob watched Alice's open `mount`. She then closed its directory, and her runner told him 198 of her 200 names.

**Cause.** Only the present was checked, and a watch outlasts the right to make it.

**Fix.** The agent records whether a `mount` was private when it was made. One that it has ever seen open gets no list's names again.

**Tests.** The script, and `TestAMountThatWasMadeInTheOpenStaysWithoutItsListsNames`.

**Cost.** A `mount` from before this release has no runner along its list.

**Later.** That check and its Go test are gone, since [no `mount` gets a list's names](runner-shows-a-list-to-who-was-inside.md).
