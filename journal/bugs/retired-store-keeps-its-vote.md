# A retired store keeps its vote in an old state

Found by reading, by a tester of the fixes to pins; no run showed it. A store that had handed its data over left the voters at once, without the joint change of
[the scheme](../head-without-witnesses.md). Its copy stays intact, so after two quick retirements a restored state could be vouched for by stores that knew nothing of
later changes. A retiring store's last word now waits until the voters have gone on without it. The test is
`control.TestAStoreRetiresOnlyOnceTheOthersKnowThatItHasNoVote`.
