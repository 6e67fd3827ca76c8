package view

import (
	"context"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// Links returns an inode's names in the whole snapshot, also those that the view leaves out. If it reports more, they are only some.
func (v *View) Links(ctx context.Context, ino tree.Ino) (links []tree.Link, more bool, err error) {
	var reply *pb.EntryReply
	_, err = v.entry(ctx, func(ctx context.Context) (_ *pb.EntryReply, err error) {
		reply, err = v.host.site.Catalog().Stat(ctx, &pb.StatRequest{Snapshot: pb.FromVersion(v.version), Ino: uint64(ino), Links: true})
		return reply, err
	})
	for _, link := range reply.GetLinks() {
		links = append(links, tree.Link{Parent: tree.Ino(link.Parent), Name: string(link.Name)})
	}
	return links, reply.GetMoreLinks(), err
}
