# A container's overlay couldn't write a hard link

- **Found by** the tester of clients and connectors.
- **How it showed.** A container laid an overlay of its own over a layer. A write to a hard-linked file there got "Too many links".
- **Cause.** Its copy-up was taken for the layer's, which [refuses such files](hard-linked-file-cant-be-written.md).
- **Fix.** A copy-up that lists the xattrs through another overlay is let pass, as over a view without a layer.
- **Test.** `e2e/bugs/layers/containers-overlay-cant-write-a-hard-link.sh`.
- **Cost.** None.
