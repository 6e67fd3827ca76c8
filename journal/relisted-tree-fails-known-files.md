# A tree that is listed again fails the files that a worker knows

Found while mending [the loss of both catalogs](source-and-catalogs-lost.md). Script: `remaining/relisted-tree-fails-known-files.sh`.

A running view keeps its old stubs, whose versions the source no longer knows. It says that they are gone. After a wipe the stores doubt that they are all listed, so such a read first waits, and `status` says so.
Matching them by inode number and size would
give wrong bytes to a reader of any snapshot that wasn't listed again. A fix might have the view look a file up again when its pin's digest has changed. That wasn't tried.

Open.
