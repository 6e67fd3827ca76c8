# Changing `Sys().Xattrs` changed the Go client's cache

A tester of the operator's tools read that in the code. `Sys` now returns a copy. `TestChangingAnAttrChangesNoOther` shows it.
