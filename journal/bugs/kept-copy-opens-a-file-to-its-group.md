# A kept copy opened a file to its group

- **Found by** the tester of jobs that write.
- **How it showed.** Mode 600 with an ACL became 660.
- **Cause.** The ACL was dropped, and its mask became the group's bits.
- **Fix.** ACLs are kept, and inherited ones removed. Where a group or an ACL can't be kept, the mode is narrowed. `DIR` is closed if the view's top, or a directory above it, is.
- **Test.** `TestALayerAnswersAsTheSourceWould` and `e2e/bugs/layers/kept-copy-opens-a-file-to-its-group.sh`.
- **Cost.** Colleagues can't read the `DIR` of a closed tree.
