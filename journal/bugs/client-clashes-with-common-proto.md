# The client clashed with a program's own common.proto

**Found by** a tester who read farsnap beside its libraries. A program with a `common.proto` of its own panicked before `main` once it imported the client.

**Cause.** The protocol's files were compiled under bare names, and protobuf allows each path once in a process.

**Fix.** They are compiled as `farsnap/v2/NAME.proto`. Nothing changes on the wire or on disk, so it cost nothing.

**Test.** `TestFilesLeaveBareNamesToOtherPrograms`, and `e2e/bugs/clients/client-clashes-with-common-proto.sh`.
