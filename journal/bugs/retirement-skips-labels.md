# A retirement can skip labels

**Found by** a tester of the stores, from the code. It was shown in tests, and not on the built program.

**Promise.** Evacuated data has two synced copies while its pin lives.

**Cause.** A store emptied its list of labels whenever it replaced its index, and filled it again in another order. A retirement that read the list meanwhile handed over one unlabelled copy, which could be evicted.
A repair skips the labels that it has seen by their count, and so could skip others. A retirement also missed a label that couldn't be read when it began, and could by its end.

**Fix.** The list outlasts the index, and loses only the labels that the new one lacks. Every new index raises `Doubts`. A hand-over begins again if the list has gained a label.

**Tests.** `disk.TestLabelsStayListedInOrderWhileTheIndexMovesToTheDisk` and `store.TestALabelThatBecomesReadableDuringAHandOverIsHandedOverToo`. `disk.TestARebuildForgetsALabelWhoseFileIsDamaged` guards the other side.

**Cost.** A store reads its evacuated data again after its index has moved from memory to the disk.
