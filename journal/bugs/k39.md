# File handles under `--subtree`, and plain `df` (K39)

Both were limits in the manual, which the list of known bugs took up.

**Handles.** Under `--subtree`, the handle of a file that also had a name outside could give `ESTALE` once the kernel had forgotten the file. The agent must refuse handles of files outside
the view, and judged a file by the one name that the catalog gave. For a file with several names it now asks for one below the view's top (`StatRequest.within`).
`TestAHandleNeedsOneNameInTheSubtree` shows it. The cost, a look at each of the file's names, falls only on opening such a handle.

The other parts have files of their own: [plain `df`](plain-df-omits-a-mount.md), [long ACLs](long-acl-closes-its-file.md) and [`nobody`](owners-show-as-nobody.md).
