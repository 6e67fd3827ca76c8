package site

import "farsnap/internal/rpc/pb"

// Plans returns the plans of whichever catalog node answers. Give each call its directory as an Affinity.
func (s *Site) Plans() pb.PlansClient { return pb.NewPlansClient(s) }
