package lists

import (
	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
)

// read is a block, and how a program came to it.
type read struct {
	block.ID
	list.Step
}

// unpack takes what block.PackIDs and list.PackSteps wrote.
func unpack(blocks, names []byte) ([]read, error) {
	ids, err := block.UnpackIDs(blocks)
	if err != nil {
		return nil, err
	}
	return withNames(ids, names)
}

func withNames(ids []block.ID, names []byte) ([]read, error) {
	steps, err := list.UnpackSteps(names, len(ids))
	reads := make([]read, len(steps))
	for i, step := range steps {
		reads[i] = read{ID: ids[i], Step: step}
	}
	return reads, err
}

func packNames(reads []read) []byte {
	steps := make([]list.Step, len(reads))
	for i, r := range reads {
		steps[i] = r.Step
	}
	return list.PackSteps(steps)
}

// contents is what a list has. It only grows, so a copy may be read without the lock.
type contents struct {
	blocks []block.ID
	ends   []int    // of the segments
	names  [][]byte // of each segment, packed as followers get them
	newest uint64   // as in pb.FollowReply
	named  bool     // some of its blocks are, unlike those of format 1

	allowance list.Allowance
}

// add appends reads as new segments.
func (c *contents) add(reads []read) {
	var steps []list.Step
	bytes := 0
	for i, r := range reads {
		c.blocks, steps, bytes = append(c.blocks, r.ID), append(steps, c.allowance.Fit(r.Step)), bytes+r.Len()
		c.newest, c.named = max(c.newest, r.Stub.Version.Number), c.named || r.Path != ""
		if bytes >= list.SegmentBytes || len(steps) == list.SegmentBlocks || i+1 == len(reads) {
			c.ends, c.names = append(c.ends, len(c.blocks)), append(c.names, list.PackSteps(steps))
			steps, bytes = steps[:0], 0
		}
	}
}

func (c *contents) reads() (all []read) {
	for i, end := range c.ends {
		reads, _ := withNames(c.blocks[len(all):end], c.names[i]) // add packed them.
		all = append(all, reads...)
	}
	return all
}
