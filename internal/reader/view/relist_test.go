package view

import (
	"bytes"
	"context"
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

// listedAgain is a site with one file, and a lease of it. It refuses any other stub, or lets it wait.
type listedAgain struct {
	hydrated
	pb.CatalogClient
	file  tree.Entry
	waits bool
}

func (s *listedAgain) Read(ctx context.Context, ask site.Ask, ids []block.ID, deliver func(block.Frame)) (site.Outcome, error) {
	if ids[0].Stub == s.file.Stub() {
		return s.hydrated.Read(ctx, ask, ids, deliver)
	} else if s.waits {
		<-ctx.Done()
	}
	return site.Outcome{Gone: ids}, ctx.Err()
}

func (s *listedAgain) Stat(context.Context, *pb.StatRequest, ...grpc.CallOption) (*pb.EntryReply, error) {
	return pb.FromEntry(&s.file), nil
}

func (hydrated) Stretch(d time.Duration) time.Duration { return d }

func (s *listedAgain) HomeLists() pb.ListsClient            { return noLists{} }
func (s *listedAgain) Catalog() pb.CatalogClient            { return s }
func (s *listedAgain) Answering() (_, _ bool)               { return true, true }
func (s *listedAgain) Latest() *pb.Site                     { return nil }
func (s *listedAgain) Pin() *pb.Pin                         { return &pb.Pin{} }
func (s *listedAgain) Ended() <-chan struct{}               { return nil }
func (s *listedAgain) Waiting(lease.Wait) func()            { return func() {} }
func (s *listedAgain) Wrong() *lease.Wrong                  { return nil }
func (s *listedAgain) LookIn(tree.Ino, string) *lease.Wrong { return nil }
func (s *listedAgain) Over(context.Context) bool            { return false }

type noLists struct{ pb.ListsClient }

func (noLists) Report(context.Context, *pb.PathReport, ...grpc.CallOption) (*pb.ListPlace, error) {
	return nil, errors.ErrUnsupported
}

func TestAKnownFileReadsAfterItsTreeWasListedAgain(t *testing.T) {
	known := tree.Entry{
		Link: tree.Link{Parent: tree.Root, Name: "file"},
		Attr: tree.Attr{FileID: tree.FileID{Ino: 5, Gen: 1}, Mode: syscall.S_IFREG, Size: 10, Version: tree.Version{Number: 1}},
	}
	for name, differ := range map[string]func(*tree.Entry){
		"the same file": nil,
		"another file":  func(e *tree.Entry) { e.Gen++ },
		"an edited one": func(e *tree.Entry) { e.Ctime.Nsec++ },
	} {
		for waits, failure := range map[bool]error{false: ErrGone, true: ErrTimeout} {
			synctest.Test(t, func(t *testing.T) {
				s := &listedAgain{file: known, waits: waits}
				if s.file.Version.Number++; differ != nil {
					differ(&s.file)
				}
				v := NewHostOn(s, nil, 64<<20).Reopen(s, Options{ReadTimeout: time.Minute}, tree.Entry{})
				defer v.Close()
				p := make([]byte, known.Size)
				_, err := v.ReadAt(t.Context(), &known, p, 0)
				if differ != nil {
					require.ErrorIs(t, err, failure, name)
					return
				}
				require.NoError(t, err)
				require.Equal(t, bytes.Repeat([]byte{7}, 10), p)
			})
		}
	}
}
