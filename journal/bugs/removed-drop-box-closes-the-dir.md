# A removed drop box closes the `DIR`

- **Found by** the tester of clients and connectors.
- **How it shows.** A job removes another user's directory that it may write but not list. Every later job is refused that `DIR`.
- **Cause.** The manifest has only the topmost removed path, and the copy in must list what is below that, with the user's rights.
- **Test.** `e2e/bugs/layers/removed-drop-box-closes-the-dir.sh`.

Open, and no fix was built. The copy out would have to walk the view below each removed directory, as root, and list the names that its user can't. That would make results wait for the view.
