# A reboot before late stores waited for a copy

**Found by** the tester of suspected bugs. Script: `e2e/bugs/source/reboot-before-late-stores-waits-for-a-copy.sh`.

Both catalogs and the second place are lost, and the source reboots before the stores are up. No job started until the site made another copy. A reboot can't be told from a restored image, so this is
[restore-with-a-lost-place-waits-for-a-copy](restore-with-a-lost-place-waits-for-a-copy.md), with the same fix and test.
