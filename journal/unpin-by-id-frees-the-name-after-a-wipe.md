# `unpin --id` after a wipe frees the pin's name

A tester of the promises found it while tracing [another failure of `unpin`](unpin-succeeds-and-ends-nothing.md). Script: `e2e/bugs/record/unpin-by-id-frees-the-name-after-a-wipe.sh`.

All catalog nodes are wiped, and `unpin --id` reaches them before any store or the source has answered. It exits 0. A late worker that asks for the pin's name then gets a newer tree, and no error.
That breaks `one-tree-a-job`. d25255d has it too.

**The cause.** For an id, `Unpin` in `internal/meta/control` waits only while `unvouched`, which wiped nodes aren't until somebody answers. For a name it waits on `namesInDoubt`.
It so records an ended id without a name. Probably that record then keeps the stores' copy of the pin out, and its name with it.

Open.
