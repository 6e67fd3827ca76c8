package control

import "time"

// StuckFor is quorum.Member.StuckFor.
func (n *Node) StuckFor() time.Duration { return n.member.StuckFor() }
