# A mapping missed its job's own write

- **Found by** the tester who worked as a researcher.
- **How it showed.** It kept the snapshot's bytes while `read` gave the new ones.
- **Cause.** overlayfs leaves a mapping on the view's file.
- **Fix.** The view refuses the copy-up with `ETXTBSY` while a process of that layer has a shared mapping. The search of `/proc` waits like any slow request, so it holds up no page fault. Private mappings, and later ones from an earlier descriptor, are still stale: refusing those would refuse correct programs.
- **Test.** `TestALayerAnswersAsTheSourceWould` and `e2e/bugs/layers/mapping-misses-the-jobs-own-write.sh`.
- **Cost.** Each copy-up looks at the worker's processes. `mv` and `chmod` of a mapped file are refused too.
