# A stray site turned the real one's `EIO` into a hang

Found by a tester of the fixes to the source and the catalog nodes. Script: `e2e/bugs/sites/stray-site-hangs-a-lost-file.sh`.

A destination of another source called this one under the default name, and was refused. Meanwhile a job of the real site that read a file of a broken hold waited without
limit. That broke HOLD12 and CAT17.

**The cause.** A store hears "gone" only [once its destination is in step](late-site-loses-its-pin.md). Stores give only their site's name, so any caller of that name that was out of step withheld it.

**The fix.** The stub tells the two apart. It is gone if it is in a tree of a site that is in step, and no site that is out of step has a held snapshot that the catalog lacks.
The stray's own stores still wait. Having stores send their site's id would have needed it in each store's copy of the site, and an answer for those that lack it.

Test: `TestAStrayUnderOneNameDelaysNoError`. Cost: a look-up in each pinned tree for a lost block, only while such a stray calls.
