# A drop box in a closed directory closed the `DIR`

- **Found by** the tester of the layers' last fixes.
- **How it showed.** A job removed a drop box, its user's own directory of mode 0 in that, and a second drop box in that. Every later job was refused that `DIR`.
- **Cause.** [The copy in](removed-drop-box-closes-the-dir.md) began with the deepest names, before anything had opened the user's directory.
- **Fix.** It goes down the names first, and then up.
- **Test.** `e2e/bugs/layers/drop-box-in-a-closed-directory-closes-the-dir.sh`.
- **Cost.** None.
