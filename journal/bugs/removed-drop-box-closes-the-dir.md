# A removed drop box closed the `DIR`

- **Found by** the tester of clients and connectors. ca881442 has it too.
- **How it showed.** A job removed another user's directory that it may write but not list. Every later job was refused that `DIR`.
- **Cause.** The manifest had only the topmost removed path, and the copy in must list what is below that, with the user's rights. `os.RemoveAll` also lists the directory above the one that it empties.
- **Fix.** The copy out lists the view below each newly removed directory, as root, and adds the names that its user can't list to the manifest. They are no secret, since the job has removed each. The copy in removes those first.
- **Test.** `TestOnlyChangesAreKept` and `e2e/bugs/layers/removed-drop-box-closes-the-dir.sh`.
- **Cost.** A copy lists each removed tree once more. If no copy has a view that answers in 10 s, as after a reboot or `agent --stop`, the results are copied without those names, and that `DIR` is refused as before.
