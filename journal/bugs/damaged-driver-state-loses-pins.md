# A damaged state file lost the driver's pins

Found by a tester of the source's answers. The driver started without its holds and counted on a recovery, which an intact catalog never began. The source now gives the driver again each snapshot that is needed and not held.
The rest is in [damaged-manifest-gives-eio](damaged-manifest-gives-eio.md).

Test: `directory.TestLostStateIsMadeAgain`.

Script: `e2e/bugs/source-answers/damaged-driver-state-loses-pins.sh`.
