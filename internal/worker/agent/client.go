package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/abspath"
	"farsnap/internal/base/config"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/worker/local"
	"farsnap/internal/worker/mounts"
)

// ErrUnanswered is a failure of the agent or the destination, and no refusal.
var ErrUnanswered = errors.New("the agent or the destination stopped answering")

// ErrOtherRelease comes from an agent that hasn't been restarted since an upgrade. It has done nothing.
var ErrOtherRelease = errors.New("this worker's agent runs another release than this program; root can restart `farsnap agent`")

// Client talks to this machine's agent. It makes one call at a time.
type Client struct {
	conn  *grpc.ClientConn
	agent pb.AgentClient
	// socket is the first connection, on which files travel.
	socket *local.Conn
}

// Dial connects to the agent that cfg describes.
func Dial(cfg *config.Config) (*Client, error) {
	if cfg.Agent == nil {
		return nil, errNoSection
	}
	socket, err := local.Dial("unix", cfg.Agent.Socket)
	if errors.Is(err, fs.ErrPermission) {
		return nil, fmt.Errorf("can't reach the agent: %w; users need search permission on the directories above it", err)
	} else if err != nil {
		return nil, fmt.Errorf("the agent isn't running: %w; start `farsnap agent` as root", err)
	}
	var used atomic.Bool
	conn, err := grpc.NewClient("passthrough:///agent", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(wire.MaxMessageSize)), wire.NoReplay,
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
			if used.Swap(true) {
				return local.Dial("unix", cfg.Agent.Socket)
			}
			return socket, nil
		}))
	if err != nil {
		socket.Close()
		return nil, err
	}
	return &Client{conn: conn, agent: pb.NewAgentClient(conn), socket: socket}, nil
}

// Close ends the connection.
func (c *Client) Close() {
	c.conn.Close()
	c.socket.Close()
}

// Mount puts a view at r.Path, and returns its pin.
func (c *Client) Mount(ctx context.Context, r *pb.ViewRequest) (*pb.Pin, error) {
	path, err := c.giveDir(string(r.Path))
	if err != nil {
		return nil, fmt.Errorf("%w; give a directory that exists", err)
	}
	r.Path = []byte(path)
	grant, err := c.agent.Mount(ctx, r)
	printWarnings(grant)
	return grant.GetView().GetPin(), Plain(err)
}

// printWarnings tells the user on standard error what their view lacks.
func printWarnings(grant *pb.ViewGrant) {
	for _, warning := range grant.GetWarnings() {
		fmt.Fprintln(os.Stderr, "farsnap:", warning)
	}
}

// notMounted is the error of an Unmount that found no view.
type notMounted struct{ error }

// Unmount takes away the view at path. With the view's last mount, calls on its
// open files start to fail.
func (c *Client) Unmount(ctx context.Context, path string) error {
	if _, err := c.giveDir(path); err != nil {
		return err
	}
	if _, err := c.agent.Unmount(ctx, &pb.Empty{}); status.Code(err) == codes.NotFound {
		return notMounted{fmt.Errorf("unmount %q: %w", path, Plain(err))}
	} else if err != nil {
		return fmt.Errorf("unmount %q: %w", path, Plain(err))
	}
	return nil
}

// giveDir opens a directory with this user's own rights, for the next call.
func (c *Client) giveDir(path string) (absolute string, err error) {
	dir, err := mounts.OpenDir(path)
	if err != nil {
		return "", err
	}
	c.socket.Give(dir)
	return abspath.Of(path)
}

// Borrow returns a view's mount, attached nowhere. It works until Return, or until
// this process ends.
func (c *Client) Borrow(ctx context.Context, r *pb.ViewRequest) (*pb.ViewGrant, *os.File, error) {
	grant, err := c.agent.Borrow(ctx, r)
	if err != nil {
		return nil, nil, Plain(err)
	}
	tree := c.socket.Take()
	if tree == nil {
		return nil, nil, fmt.Errorf("%w before the view's mount arrived; try again", ErrUnanswered)
	}
	printWarnings(grant)
	return grant, tree, nil
}

// BorrowFor is Borrow by root for r.Borrower. The mount works until the process of a
// pidfd ends. It closes that.
func (c *Client) BorrowFor(ctx context.Context, pidfd *os.File, r *pb.ViewRequest) (*pb.ViewGrant, *os.File, error) {
	c.socket.Give(pidfd)
	return c.Borrow(ctx, r)
}

// Return ends a use that Borrow began, and reports on the view.
func (c *Client) Return(ctx context.Context, use string, deserted bool) (View, error) {
	report, err := c.agent.Return(ctx, &pb.ReturnRequest{Use: use, Deserted: deserted})
	return ViewOf(report), Plain(err)
}

// WhyWaiting says why a call through the agent has no answer yet, and what would help. It
// asks no other machine, since a whole burst may be waiting too.
func WhyWaiting(ctx context.Context, cfg *config.Config) string {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var reply *pb.AgentStatus
	c, err := Dial(cfg)
	if err == nil {
		defer c.Close()
		reply, err = c.agent.Status(ctx, &pb.Empty{})
	}
	switch {
	case err != nil:
		return "this worker's agent doesn't answer; root can restart `farsnap agent`"
	case reply.Disk != nil || reply.SlowDisk:
		return "this worker's agent waits for its own disk; " + diskRemedy
	case reply.NoCatalog:
		return "no catalog node answers; the wait ends when the operator has started them, or mended the network"
	case reply.Waiting != nil:
		return reply.Waiting.What + "; the operator can " + reply.Waiting.Remedy
	}
	return "it is busy, or lacks most of its stores, most of its catalog nodes or a new enough snapshot; `farsnap status` says which"
}

// Views lists the agent's views.
func (c *Client) Views(ctx context.Context) ([]View, error) {
	reply, err := c.agent.Status(ctx, &pb.Empty{})
	views := []View{}
	for _, report := range reply.GetViews() {
		views = append(views, ViewOf(report))
	}
	return views, Plain(err)
}

// View reports on one FUSE mount.
type View struct {
	Pin         PinReport     `json:"pin"`
	ReadTimeout time.Duration `json:"read_timeout_nanos"`
	Stats       view.Stats    `json:"stats"` // since the agent started
	Uses        []Use         `json:"uses"`
}

// Use reports on one `mount`, `run` or `shell`.
type Use struct {
	UID   uint32    `json:"uid"`
	User  string    `json:"user"`
	Path  string    `json:"path"`
	PID   int       `json:"pid,omitzero"` // of `run` or `shell`
	Since time.Time `json:"since"`
}

// ViewOf converts a report, which may be nil.
func ViewOf(report *pb.AgentView) View {
	v := View{Pin: ReportPin(report.GetPin()), ReadTimeout: time.Duration(report.GetReadTimeoutNanos())}
	_ = json.Unmarshal(report.GetStats(), &v.Stats) // Without them, the counters are zero.
	for _, u := range report.GetUses() {
		v.Uses = append(v.Uses, Use{
			UID: u.Owner.GetUid(), User: u.Owner.GetUser(), Path: string(u.Path), PID: int(u.Pid), Since: time.Unix(u.SinceUnix, 0),
		})
	}
	return v
}

// Ping returns nil if the agent serves.
func Ping(ctx context.Context, cfg *config.Config) error {
	c, err := Dial(cfg)
	if err != nil {
		return err
	}
	defer c.Close()
	_, err = c.Views(ctx)
	return err
}

// Plain leaves of a call's error the part that is for the user.
func Plain(err error) error {
	switch s := status.Convert(err); s.Code() {
	case codes.OK:
		return nil
	case codes.Unavailable:
		return fmt.Errorf("%w (%s); try again", ErrUnanswered, s.Message())
	case codes.PermissionDenied:
		if strings.HasPrefix(s.Message(), unknownCall) {
			return ErrOtherRelease
		}
		fallthrough
	default:
		return errors.New(s.Message())
	}
}
