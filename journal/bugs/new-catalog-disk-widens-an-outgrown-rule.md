# A new catalog disk lets an outgrown rule protect any amount

- **Found by** the tester of the stores' fixes. Script: `e2e/bugs/keep/new-catalog-disk-widens-an-outgrown-rule.sh`.
- **How it shows:** over 32 old files are moved into a user's rule, which outgrows its room. The leading catalog node then gets an empty disk. The user keeps one part of those files at a time, under one name. Every earlier part stays protected: 230 MiB where all rules have room for 97, and root's older rule loses all of its files. Breaks KEEP1 and KEEP4.
- **Cause:** `leavesOut` (`internal/meta/keep/arrivals.go`) now covers every name of the catalog's first tree, and `fitOne` counts only the room that was promised. That relies on the arrivals being unmarked, but any other rule's marks outlast that rule.
- **Since:** 286f51c0. cbeea918 holds.

**Fixed.** [new-catalog-disk-unkeeps-an-outgrown-rule](new-catalog-disk-unkeeps-an-outgrown-rule.md) has the fix, its test and its cost.
