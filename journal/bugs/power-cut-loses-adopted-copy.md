# A power cut took a copy that had been published

Found by a tester of the source's holds. The copy was offered while it was only in the page cache. The driver now calls `syncfs` before it walks a plain copy, and `status` says so if that takes a minute.

Test: `directory.TestAnAdoptedCopyOutlivesAPowerCut`. Cost: the wait for all of that file system's dirty pages, once for each copy.

Script: `e2e/bugs/source-holds/power-cut-loses-adopted-copy.sh`.
