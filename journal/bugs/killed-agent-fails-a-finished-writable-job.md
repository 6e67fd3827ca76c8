# A killed agent fails a writable job that has finished

**Found by** `e2e/record`, with CI's options and seed 7. A `--writable` job without a `DIR` ended well, and exited with 1: "open …/disk: input/output error". Its layer stayed as unsaved, and kept its room.

**Cause.** Removing a layer shuts its ext4 down, and then unmounts it. The agent was killed in between, as the kernel's log showed. The next agent began again, and had to open a file in that ext4 to shut it down, which gives `EIO`.

**Fix.** That error counts as a shutdown that has been made. A kill after any later step leaves no mount, which the next agent already took as done.

**Test.** `layer.TestALayerEndsThoughAnAgentDiedWhileRemovingIt`.
